# A random filter on one table runs for each joined row

- **Found by:** Independent testing of 0.3.0, and the independent test of schema changes and staging queries
  (`volatile_conjunct_in_simplified_condition`).
- **Symptom:** `WHERE a.weight > random()` in a join keeps some of the joined rows of each row of `a`. PostgreSQL keeps all or
  none. A first fix missed a condition outside the view or subquery with the join, and one that becomes a conjunct only by
  simplification, such as `NOT (a.weight <= random() OR ...)`.
- **Cause:** The engine leaves a volatile predicate where it was written, and the first fix predicted from the text where
  PostgreSQL would put it.
- **Fix:** No prediction. PostgreSQL's planner places every volatile conjunct that reads a column and has a join below it, also
  in a subquery, CTE or function. The same holds for one with an outer column, and for any above a `UNION`. The splitter
  leaves those subqueries whole, so that PostgreSQL can merge them. `WHERE random() < 0.1` over a joined view keeps its plan.
- **Test:** `tests/queries/test_evaluation_order.py`, whose seeded generator nests the join and disguises the condition.
- **Cost:** Such a join runs on the coordinator, also for a user-defined function that is volatile only by default.
