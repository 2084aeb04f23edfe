# A crash emptied the referenced table, but not the referencing one

- **Found by:** The follow-up of cluster leads.
- **Symptom:** All rows of an unlogged distributed table violated their foreign key.
- **Cause:** PostgreSQL allows a key between unlogged tables because it empties both.
- **Fix:** A key from a distributed table to an unlogged heap table is refused, as PostgreSQL refuses one
  from a permanent table. Emptying the distributed table would lose commits.
- **Test:** `tests/test_hidden_rewrites.py`.
