# A query over the first rows of an unbounded recursive CTE does not end

- **Found by:** The independent test of clients.
- **Symptom:** EXISTS, ANY, ALL, an outer LIMIT or a loop over such a CTE runs until it is cancelled, if the query also
  reads a distributed table.
- **Cause:** The engine reads a PostgreSQL source to its end. The binder took a recursion with a join or a filter
  for bounded, unless it saw a LIMIT.
- **Fix:** If the plan may not need all rows, a source's recursion fails after 5 million rows, or after both 10,000
  iterations and one second, and PostgreSQL's executor repeats the query.
- **Rejected:** Leaving every recursive CTE in a subquery or cursor to PostgreSQL would move the joins of ordinary
  hierarchy reports to the coordinator. A limit on the iterations alone is not reached if they are slow or grow
  exponentially, and is reached by a series of the minutes of a year. With 100 iterations, a daily balance over two
  years reached the limit.
- **Cost:** That work is wasted. A bounded recursion of that size also moves such a query to the coordinator.
- **Test:** `tests/queries/test_unbounded_recursion.py`.
