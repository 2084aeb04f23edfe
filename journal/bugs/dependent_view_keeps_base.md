# A view that can store no rows keeps its base from 0.3.0

- **Found by:** The independent test of the fixes for access rules and the upgrade.
- **Symptom:** After the upgrade, a view with an expression that depends on a setting stays invalid, and retains old row
  versions.
- **Cause:** Its reason did not ask for a build, so no worker reset it.
- **Fix:** While it has a base, it needs a build, which releases the base and stores nothing.
- **Test:** `test_view_that_can_store_no_rows_releases_its_base` in `tests/operations/test_upgrade_catalogs.py`.
- **Cost:** None.
