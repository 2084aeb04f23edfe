# An upgrade did not repeat a failed repair of relpages

- **Found by:** A review of [that repair](attachment_keeps_low_relpages.md), and then a test.
- **Symptom:** If a table was locked or unavailable during the first start, `relpages` stayed below its ctids after every later start, without another warning.
- **Cause:** The marker of the pending steps was removed despite the failure.
- **Fix:** It stays until the repair has succeeded in every database, so each `mppctl start` beside the coordinator repeats it.
- **Test:** The end of `test_locked_table_does_not_prevent_the_repair_of_relpages` in `tests/operations/test_upgrade_repairs.py`.
- **Cost:** Each start takes 15 seconds more for a database whose table is still locked or unavailable.
