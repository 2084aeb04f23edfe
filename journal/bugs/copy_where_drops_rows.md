# COPY WHERE dropped the rows that matched a stable expression

- **Found by:** The independent test of clients and connectors. Also reported as
  `copy_where_stable_expression`.
- **Symptom:** `WHERE day <= current_date` stored 1 of 50,000 rows.
- **Cause:** The predicate was bound without a plan state. That mode is for analysis, and replaces stable
  expressions by NULL.
- **Fix:** The coordinator evaluates them once, with an executor state. Predicates with a stable user
  function stay on the coordinator, since that may start a query during the load.
- **Test:** `tests/writes/test_writes_on_nodes.py`.
