# A query over the first rows of an unbounded recursive CTE does not end (open)

- **Found by:** The independent test of clients.
- **Symptom:** EXISTS over such a CTE runs until it is cancelled, if the query also reads a distributed table.
- **Cause:** The engine reads a PostgreSQL source to its end. The binder takes a recursion with a join or a filter
  for bounded, unless it sees a LIMIT.
- **Fix:** Open.
- **Test:** `tests/test_unbounded_recursion.py` is an expected failure.
