# A whole-row unique index accepted duplicates

- **Found by:** The independent follow-up of SQL leads.
- **Symptom:** With a virtual column, a unique index on the whole row accepted a duplicate.
- **Cause:** The search for conflicts is a query, whose whole row has the virtual value. The index's key
  has NULL there.
- **Fix:** Such an index is checked by loading the table, which evaluates the key as the index does.
  Cost: each transaction that writes the table reads all of it.
- **Test:** `tests/queries/sql_cases/whole_row_unique_index.sql`.
