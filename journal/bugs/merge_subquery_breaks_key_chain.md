# A MERGE with a subquery in an action got 23505 for a chain of keys

- **Found by:** The review of the key order in `key_chain_cascades_twice`, which introduced it.
- **Symptom:** `WHEN MATCHED THEN UPDATE SET id = (SELECT s.id + 1)` failed where PostgreSQL succeeds. So did a plain
  new key beside a subquery in another assignment or in the condition.
- **Cause:** Any subquery prevented the prediction of the new keys, so the rows were sorted by their ascending old keys.
- **Fix:** The keys are predicted if a second evaluation is invisible: no subquery is volatile, locks or changes rows,
  and no trigger or function with an effect runs between two rows. Cost: a MERGE on the coordinator that assigns a key runs the
  correlated subqueries of its actions twice.
- **Test:** `test_descending_chain_of_a_merge` and `test_volatile_subquery_of_a_merge_runs_once_for_each_row` in
  `tests/writes/test_key_cycles.py`.
