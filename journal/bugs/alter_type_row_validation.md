# ALTER TABLE could not validate its rewritten rows

- **Found by:** The independent review of the fix for `own_rewrite_changes_snapshot`, which had
  introduced it. No release has it.
- **Symptom:** A rewriting ALTER TABLE failed with 40001 if it validated a foreign key row by row.
- **Cause:** The guard against older snapshots also refused the statement's own one.
- **Fix:** The validation reads the rewritten rows.
- **Test:** `test_rewrite_validates_a_foreign_key_row_by_row` in `tests/ddl/test_implicit_rewrites.py`.
