# A prepared statement locks all partitions

- **Found by:** The independent review of the query fixes, as a part of `parameter_locks_other_partitions`.
- **Symptom:** From its sixth execution on, `WHERE month = $1` waits for a TRUNCATE of another partition.
- **Cause:** A generic plan locks all partitions, in PostgreSQL 18 too. Its cost includes all of them, so the
  plan cache keeps the custom plans of a heap table. All plans of the engine had the cost 0.
- **Fix:** A plan of the engine has a cost for each table that it reads. A statement whose parameters prune
  partitions is therefore planned at each execution; others still get a generic plan.
- **Test:** `test_prepared_statement_locks_only_its_partition` in `tests/queries/test_statement_binding.py`.
