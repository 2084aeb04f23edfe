# A partition got its table's generated value

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** Bulk writes stored the value of the partitioned table's expression.
- **Cause:** Only the scanned partitions were compared with the table.
- **Fix:** Each partition is also compared when it is locked for its first row. A difference rolls the
  attempt back.
- **Test:** `tests/queries/sql_cases/partition_generation_expression.sql`.
