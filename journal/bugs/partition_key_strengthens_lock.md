# One partition's unique index made a bulk modification take FOR UPDATE in all partitions

- **Found by:** The independent test of rechecks.
- **Symptom:** A bulk `UPDATE` assigned a column that only one partition has in a unique key. `FOR KEY SHARE` and foreign key checks then waited for the rows of the other partitions too.
- **Cause:** One plan serves all partitions, and chooses each lock's mode by the union of their key columns.
- **Fix:** If the partitions differ in the assigned key columns, PostgreSQL's executor runs the statement.
- **Test:** `tests/writes/test_partition_key_strengthens_lock.py`.
- **Cost:** The rows of such a statement pass through the coordinator, unless it names one partition. Not timed.
