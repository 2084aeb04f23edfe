# Some statements failed with 40001 after they waited for a rewrite

**Found by** the independent test of the fixes for foreign tables and snapshots.

**Symptom.** At READ COMMITTED, `CREATE TABLE AS`, `EXECUTE`, `DECLARE`, `EXPLAIN ANALYZE` and a query in a `STABLE` function failed, and so
did `COPY` and `REFRESH` of a table with children. PostgreSQL returns the rows.

**Cause.** They take their snapshot before they lock a relation, and it does not see the new storage.

**Fix.** These utility statements run with a copy of their snapshot. If the plan, which holds all locks, reads a newer storage, the planner
hook replaces that copy and plans again, unless any query has run since the statement started. The first version lacked that condition, and a tester got a
total from two snapshots through an argument of `EXECUTE` (`tests/ddl/test_execute_argument_reads_two_snapshots.py`), and another through
`EXPLAIN ANALYZE` of a rule (`tests/ddl/test_explain_rule_reads_two_snapshots.py`).
[A query in a `STABLE` function still fails](stable_function_waits_for_rewrite.md).

**Cost.** One copy of the query tree in each of these statements, and a second planning after such a wait.

**Test.** `tests/ddl/test_waiting_utility_queries.py`, `tests/ddl/test_renewed_snapshots.py`.
