# A prepared statement locks all partitions

- **Found by:** The independent review of the query fixes, as a part of `parameter_locks_other_partitions`.
- **Symptom:** From its sixth execution on, `WHERE month = $1` waits for a TRUNCATE of another partition.
- **Cause:** A generic plan locks all partitions. PostgreSQL often keeps custom plans for heap tables, but
  all plans of the engine have the same cost.
- **Fix:** Open. A cost per partition would make such statements plan at each execution.
  `plan_cache_mode = force_custom_plan` does that on request.
- **Test:** The expected failure `test_prepared_statement_locks_only_its_partition` in
  `tests/test_statement_binding.py`.
