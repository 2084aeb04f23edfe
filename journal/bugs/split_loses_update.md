# After a split, an UPDATE took concurrently updated rows for deleted

**Found by.** The independent test of the data nodes, and the history check (`split_lost_update`).

**Symptom.** A READ COMMITTED UPDATE whose snapshot preceded another update and a split skipped 490
of 1,000 rows, and committed. The other update had changed the distribution key within a shard, or
the distribution column had been dropped.

**Cause.** The split put the old and the new version of a row into different parts. The row locker
found no newer version in the part, and reported the row as deleted.

**Fix.** A table whose newest segment has no distribution columns is divided by origin as a whole,
so all versions of a row stay together. In any other table, the split marks a deleted version
as moved [if its successor is in another part](split_reports_deleted_row_as_moved.md), and a writer
that meets it fails with 40001.

**Test.** `test_update_does_not_take_an_updated_row_for_deleted` in `tests/replication/test_split_races.py`.
