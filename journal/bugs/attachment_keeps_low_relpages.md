# An upgrade left relpages low after a promotion or behind a locked table

- **Found by:** The independent test of the fix of [upgrade_keeps_low_relpages](upgrade_keeps_low_relpages.md).
- **Symptom:** After `attach-standby` had updated the extension of a promoted standby, a walk up to `relpages` returned 2,336 of 100,000 rows.
  One locked table also left the later tables of its database unrepaired, with a warning that quoted the whole statement.
- **Cause:** Only `mppctl start` ran the repair, and each of its retries stopped at the same table.
- **Fix:** `attach-standby` runs the repair too. The repair skips a locked table, and retries it for 15 seconds. The warning names the database
  and `ANALYZE`, which is still needed for a table that stays locked or unavailable.
- **Test:** `test_attachment_after_a_promotion_repairs_relpages` in `tests/operations/test_upgrade_with_standby.py`, and
  `test_locked_table_does_not_prevent_the_repair_of_relpages` in `test_upgrade_repairs.py`.
- **Cost:** That attachment sends one request for each analyzed table.
