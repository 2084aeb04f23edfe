# A query with a parameter locked all partitions

- **Found by:** The independent review of the query fixes.
- **Symptom:** `WHERE month = $1` waited for a TRUNCATE of another partition, and two loaders that each
  replaced and counted their own partition deadlocked. Partitioned heap tables did so even with a literal.
- **Cause:** The analysis pruned without the parameters of a custom plan, and the search for a distributed
  member locked all members.
- **Fix:** It prunes by those parameters, and that search takes no lock. A generic plan locks all
  partitions, as in PostgreSQL, and so does a filter that matches none.
- **Test:** `test_parameter_locks_only_its_partition` in `tests/queries/test_statement_binding.py`.
