# Partition DDL deadlocked because of a copy or view

- **Found by:** The independent test of derived tables (`detach_deadlocks_with_advance`,
  `truncations_of_two_partitions_deadlock`).
- **Symptom:** 40P01 for `DETACH PARTITION` beside `mpp.advance_view`, for `ATTACH PARTITION` beside `REINDEX INDEX`, and for two
  transactions that each locked and truncated their own partition.
- **Cause:** Maintenance held the source while it waited for the object, and the object while it waited for a partition. DDL needs
  them in other orders, and its transaction may hold any of them already.
- **Fix:** Maintenance takes all its locks together, and holds none while it waits. Within DDL it waits in slices of 100 ms, and
  leaves the objects to a rebuild once another process has waited for its transaction for 2 s. It releases the other partitions
  afterwards. Never waiting would have made each pair of concurrent partition jobs cause a rebuild.
- **Test:** The first four tests of `tests/derived/test_maintenance_locks.py`.
- **Cost:** A rebuild where the statement has not waited.
