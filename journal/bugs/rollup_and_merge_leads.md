# Two differences that are PostgreSQL's own behavior

Both were run on heap and distributed tables with PostgreSQL 18.6. Nothing was changed.

- **ROLLUP with a constant key.** `SELECT current_date, current_date + 1 ... GROUP BY ROLLUP (current_date, x)` returns
  NULL and a date in PostgreSQL's total row, and two NULLs in the engine's. PostgreSQL also returns two NULLs if the
  key is a subquery's column with that value. The engine follows that rule for all keys.
- **MERGE's transition table.** If a partitioned table has a transition table for UPDATE and none for INSERT, and MERGE
  inserts a row before it updates one, the new transition table has the inserted row in place of the updated one.
  Heap tables give the same result for each order of the source. With a transition table for INSERT too, both are right.
