# A user's schema named mpp crashes the coordinator

- **Found by:** The independent test of access rules.
- **Symptom:** In a database without the extension, a view `mpp.derived_table_states` or `mpp.retired_storages` ends all
  sessions with SIGSEGV.
- **Cause:** Both tables were looked up by name, and scanned as catalogs.
- **Fix:** `find_extension_schema` returns the schema of the access method's handler, and replaces each lookup of `mpp` by
  name that does not follow a call of the extension.
- **Test:** `tests/clients/test_internal_tables.py`.
- **Cost:** None.
- **Cases:** `foreign_mpp_schema_crashes_coordinator`.
