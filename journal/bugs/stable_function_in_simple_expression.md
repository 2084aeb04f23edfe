# Two calls of a stable function in one PL/pgSQL expression can differ

- **Found by:** A search for other cases of `stable_whole_result_order`.
- **Symptom:** In a volatile function, `find_first(1) = find_first(1)` can be false if that function has a
  LIMIT without a unique order.
- **Cause:** PL/pgSQL evaluates a simple expression without an executor, so each call looks like a
  statement of its own.
- **Fix:** Open. No hook tells such a call from a query of the volatile function itself, and sorting all
  of those would make each LIMIT read all rows.
- **Test:** The expected failure `test_stable_function_has_one_result_in_a_plpgsql_expression` in
  `tests/test_repeated_evaluation.py`.
