# A recheck ran a subquery again

- **Found by:** The independent test of SQL leads and plain use.
- **Symptom:** After waiting for an UPDATE, `DELETE ... WHERE id NOT IN (... LIMIT 3000)` kept up to
  5,042 rows.
- **Cause:** EvalPlanQual has its own copy of each subplan, whose scan ran the query again.
- **Fix:** The copy reads the stored rows of the original scan.
- **Test:** `test_recheck_reads_the_first_result_of_a_subquery` in `tests/queries/test_repeated_evaluation.py`.
