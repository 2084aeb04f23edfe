# A PL/pgSQL assignment could write under mpp.read_as_of

**Found by.** The independent test of time travel. Cases: `past_read_allows_assignment_writes`.

**Symptom.** `nextval()` and `mpp.drop_snapshot()` ran before the transaction's first query.

**Cause.** Only the executor's start made the transaction read-only, and a simple expression has none.

**Fix.** So do `DO`, `CALL`, the planner, and the preparation of any function call.

**Test.** `tests/transactions/test_past_access.py`: `assignment_before_the_first_query_cannot_write`.

**Cost.** A `DO` block cannot reset the setting and then write.
