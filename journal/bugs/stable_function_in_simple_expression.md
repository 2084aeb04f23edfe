# Two calls of a stable function in one PL/pgSQL expression can differ

- **Found by:** A search for other cases of `stable_whole_result_order`.
- **Symptom:** In a volatile function, `find_first(1) = find_first(1)` can be false if that function has a
  LIMIT without a unique order. So can two arguments of CALL or EXECUTE.
- **Cause:** A query counted as part of a stable function only if a running executor had its snapshot.
  PL/pgSQL evaluates a simple expression without an executor.
- **Fix:** `fmgr_hook` records the active snapshot at each call of a non-volatile SQL or procedural function,
  whoever calls it. The planner does not inline a function for which `needs_fmgr_hook` holds, so that hook
  accepts only the lookup that follows `OAT_FUNCTION_EXECUTE`. Such calls now sort below a LIMIT, as calls
  from a query did already.
- **Rejected:** Making such expressions non-simple would slow them down, and miss CALL and EXECUTE.
- **Test:** `test_stable_function_has_one_result_outside_an_executor` in `tests/queries/test_repeated_evaluation.py`.
