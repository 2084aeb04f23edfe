# A stable function pruned partitions by another row than it filtered by

- **Found by:** A search for other cases of `stable_whole_result_order`.
- **Symptom:** `WHERE partition_key = find_first(1)` had no rows if the function has a LIMIT.
- **Cause:** PostgreSQL prunes when the executor starts, and only calls during its run were recognized as
  part of a statement.
- **Fix:** The start and the end of the executor count too.
- **Test:** `test_partition_pruning_gets_the_result_of_the_filter` in `tests/queries/test_repeated_evaluation.py`.
