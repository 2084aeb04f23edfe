# Loads skipped a trigger that only the partition enabled

- **Found by:** The independent test of writes, constraints and DDL. Also reported as
  `partition_triggers_skipped`.
- **Symptom:** COPY and bulk writes committed rows that violate a foreign key.
- **Cause:** An enabled copy of a trigger was assumed to have an enabled parent.
- **Fix:** The nodes write partitions only if the table's row triggers have the default mode too.
- **Test:** `tests/queries/sql_cases/partition_trigger_enabled_separately.sql`, `tests/writes/test_writes_on_nodes.py`.
