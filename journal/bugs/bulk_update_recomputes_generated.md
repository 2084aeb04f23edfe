# A bulk UPDATE computed unaffected generated columns again

- **Found by:** The independent test of clients and SQL.
- **Symptom:** After `CREATE OR REPLACE` of a function in a generation expression, an UPDATE of another
  column changed the stored value, which PostgreSQL keeps.
- **Cause:** The change query evaluated every generation expression for every new version.
- **Fix:** It keeps the old value unless the statement assigns one of the expression's inputs, or a column
  of the partition key, for which PostgreSQL computes the values of the rows that move. The change query
  evaluates the values before the plan routes the rows, so it also computes those of the rows that stay. If a
  generation expression calls a user-defined function, such a statement therefore runs on the coordinator, at
  that path's speed.
- **Test:** `tests/writes/test_writes_on_nodes.py`.
