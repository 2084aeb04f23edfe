# An INSERT lost the order of its source

- **Found by:** The independent test of writes, constraints and DDL. Also reported as
  `upsert_from_sorted_view`.
- **Symptom:** RETURNING lost a function's order, and DO NOTHING kept other rows of a sorted view than
  PostgreSQL.
- **Cause:** Two tests took every source for unordered unless they found a sort where they looked.
- **Fix:** `find_source_order` takes a source for ordered unless its FROM clause leads to a distributed
  table without a sort, a window or a function.
  With several arbiters, the coordinator also keeps the order of UNION ALL and of window partitions.
- **Test:** `tests/queries/sql_cases/insert_returning_function_order.sql`,
  `tests/queries/sql_cases/upsert_from_sorted_view.sql`.
