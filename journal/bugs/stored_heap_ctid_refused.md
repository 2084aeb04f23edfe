# A heap's ctid can be refused beside a distributed table's (open)

- **Found by:** The independent test of the fix of [ctid_offset_check_scope](ctid_offset_check_scope.md).
- **Symptom:** A statement that reads a distributed table's ctid raises 0A000 if it also compares a heap's ctid with an offset above 226, and
  that value is a constant, a stored `tid`, or the outer column of a correlated subquery. It is a regression from 0.3.0.
- **Cause:** If `ctid_conditions.cc` finds no heap's ctid column in a query, it checks every comparison of tids. It does not trace an operand to its
  table, and in a subquery the outer column is already a parameter.
- **Fix:** None was built. Dropping those checks would turn the error into missing rows for a heap's offsets on views and functions, so a fix
  must trace each operand through subqueries, unions and inlined functions.
- **Workaround:** Compare the heap's ctids in a statement that reads no distributed table's ctid.
- **Test:** `tests/queries/test_stored_heap_ctid_refused.py`, an expected failure.
