# After an upgrade, a walk up to relpages missed rows

- **Found by:** The independent test of the dense ctids.
- **Symptom:** A table of narrow rows that 0.3.0 had analyzed returned 29,240 of 100,000 rows below `relpages`.
- **Cause:** That `relpages` covered only the bytes, and autovacuum does not analyze an unchanged table again.
- **Fix:** The coordinator's first `mppctl start` raises each `relpages` to the table's block count. If a table stays locked or
  unavailable, it warns that `ANALYZE` is needed, and goes on.
- **Test:** `test_relpages_covers_the_new_ctids` in `tests/operations/test_upgrade_repairs.py`.
- **Cost:** One request for each analyzed table, and about 15 seconds for a database with a locked table.
