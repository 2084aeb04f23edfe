# A difference that is PostgreSQL's own behavior

It was run on heap and distributed tables with PostgreSQL 18.6. Nothing was changed.

- **MERGE's transition table.** If a partitioned table has a transition table for UPDATE and none for INSERT, and MERGE
  inserts a row before it updates one, the new transition table has the inserted row in place of the updated one.
  Heap tables give the same result for each order of the source. With a transition table for INSERT too, both are right.
