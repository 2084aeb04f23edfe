# An upsert's locking subquery returned rows that the upsert had updated

- **Found by:** The independent test of the fix of [locking_subquery_misses_own_changes](locking_subquery_misses_own_changes.md). Release 0.3.0 has the bug.
- **Symptom:** An upsert with `FOR UPDATE` on its own target stored other values, or updated more rows, than in PostgreSQL.
- **Cause:** That fix did not match a partition with its table, and exempted a subquery that runs once. An upsert's source runs once, but between the changes of other rows.
- **Fix:** Partitions count, and so does every locking subquery on the target of `DO UPDATE`.
- **Test:** `tests/writes/test_locking_subquery_of_partitioned_upsert.py`.
- **Cost:** Such an upsert processes its rows one by one: 20,000 took 8 to 15 s instead of 2 to 3 s (single runs on a busy machine).
