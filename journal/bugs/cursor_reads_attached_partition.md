# A copy or view added a partition that its statement lacked

- **Found by:** The independent test of copies and the life cycle of derived tables.
- **Symptom:** A cursor returned a total that never existed, and two subqueries counted different rows of one table.
- **Cause:** The change scans listed the partitions again, from the current catalog.
- **Fix:** `StatementSources` inspects each source once. A derived table is read only if the snapshot has exactly those
  partitions, and each reference has scanned or pruned each of them. The view binder and the copies scan that list.
- **Also:** An advance scans one list too, so `record_base` raises 40001 unless the new base has only those partitions
  (`test_attachment_during_an_advance`).
- **Test:** `tests/derived/test_older_snapshots.py`: `test_cursor_omits_a_later_partition`,
  `test_attachment_between_the_plan_and_the_snapshot`.
- **Cost:** A statement that overlaps an attachment reads the tables. Others read `pg_inherits` once per source instead
  of once per change term.
- **Cases:** `cursor_reads_attached_partition`.
