# XX000 for a referenced row that moved into a partition as it was detached

- **Found by:** A comparison with plain PostgreSQL of writes beside `DETACH PARTITION ... CONCURRENTLY`.
- **Symptom:** A foreign key references a partitioned table. An `UPDATE` with an older snapshot routed a row to a partition, and waited for the end of its detachment.
  It then failed with "the ctid of a buffered row cannot be resolved".
- **Cause:** Only the new rows of a table with a trigger got resolvable ctids. The partition had lost its triggers, but that of the parent still fetched the row.
- **Fix:** All new rows of a statement get them if it assigns a partition key, and its table has an `AFTER UPDATE` row trigger.
- **Test:** `test_referenced_row_moves_into_a_detached_partition` in `tests/writes/test_moves_beside_detachment.py`.
- **Cost:** None: the attached partitions of such a table have the trigger too.
