# The size functions ignored REVOKE

- **Found by:** The independent test of access guards.
- **Symptom:** `pg_table_size` and two others ran although EXECUTE was revoked.
- **Cause:** Their replacements checked only their own privilege.
- **Fix:** Each replacement checks that of the original.
- **Test:** `test_size_functions_ignore_revoke` in `tests/clients/test_information_leaks.py`.
