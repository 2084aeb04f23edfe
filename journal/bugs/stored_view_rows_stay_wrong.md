# Wrong rows of 0.3.0's views survive the upgrade

- **Found by:** The independent test of backup, restore and upgrade.
- **Symptom:** A lost maximum, and a day of the wrong time zone, answer queries in the upgraded cluster and in a restored
  backup.
- **Cause:** Nothing rebuilt the views, and no stored row shows whether a bug of 0.3.0 has affected it.
- **Fix:** A build under cluster version 7 sets a new field of the state row. Without it, a copy or view is unusable and
  needs a build. That needs no update script, so it precedes the first query. Under version 6, an old data node could store
  wrong rows, and an old coordinator could not read the field. A new cluster starts at version 7.
- **Test:** `tests/operations/test_upgrade_catalogs.py`.
- **Cost:** Each copy and view is built once more, and reports read the tables until then. That lasts until the last server
  of 0.3.0 is replaced.
- **Cases:** `stored_view_rows_stay_wrong`.
