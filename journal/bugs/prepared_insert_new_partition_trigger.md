# A cached plan outlived the partitions on which it relied

- **Found by:** The independent test of writes, constraints and DDL. Also reported as
  `cached_update_first_partition_placement`.
- **Symptom:** A prepared statement failed forever after a partition got a trigger (40001) or another
  placement (XX000).
- **Cause:** The plan did not depend on partitions that it did not scan.
- **Fix:** It depends on all of them, without locking them. A partition that changes during the statement
  rolls the attempt back.
- **Test:** `tests/queries/sql_cases/prepared_insert_new_partition_trigger.sql`,
  `tests/queries/sql_cases/cached_update_first_partition_placement.sql`.
