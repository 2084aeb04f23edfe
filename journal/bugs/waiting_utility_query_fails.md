# Some statements fail with 40001 after they wait for a rewrite (open)

**Found by** the independent test of the fixes for foreign tables and snapshots.

**Symptom.** At READ COMMITTED, `CREATE TABLE AS`, `EXECUTE`, `DECLARE` and a query in a `STABLE` function fail, and so
do `COPY` and `REFRESH` of a table with children. PostgreSQL returns the rows.

**Cause.** They take their snapshot before they lock a relation, and it does not see the new storage.

**Fix.** None has been tried. The statement would have to be planned again with its new snapshot.

**Test.** `tests/ddl/test_waiting_utility_queries.py`, with expected failures.
