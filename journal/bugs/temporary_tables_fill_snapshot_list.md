# Temporary tables filled the list of snapshots for good

**Found by.** The independent test of access rules. Cases: `temporary_tables_fill_snapshot_list`.

**Symptom.** After a role had created and dropped 90,000 inheritance links, every snapshot, advance and new copy failed with 54000.

**Cause.** Each entry stored its difference from the previous one in `pg_inherits`, and the base that had the links passed them on to its
successor.

**Fix.** A base stores no links, and those of release 0.3.0 are dropped at the list's next update. Other snapshots omit the children of heap
tables and of other sessions' temporary tables.

**Test.** `tests/transactions/test_snapshot_retention.py`: `links_of_temporary_and_heap_tables_are_not_recorded`.

**Cost.** A temporary parent has no history in another session's snapshot.
