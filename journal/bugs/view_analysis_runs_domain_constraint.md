# The analysis of a view ran a domain's constraint

- **Found by:** The independent test of the fixes to views and privileges.
- **Symptom:** If a view's select list casts to a domain, any query of its table ran the constraint's immutable function
  as the reader, even in `pg_dump`. Maintenance refused that function, so the view could not be advanced.
- **Cause:** `check_clauses` analyzed the constraints, and PostgreSQL's type cache simplifies them when it loads them.
- **Fix:** It skips casts to domains. Only the expressions above the aggregates can have one, and those are not stored.
- **Test:** `tests/derived/test_view_dependence.py`: `test_analysis_runs_no_constraint_of_a_domain`.
- **Cost:** None.
