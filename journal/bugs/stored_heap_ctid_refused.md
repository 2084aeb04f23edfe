# A heap's ctid was refused beside a distributed table's

- **Found by:** The independent test of the fix of [ctid_offset_check_scope](ctid_offset_check_scope.md).
- **Symptom:** A statement that reads a distributed table's ctid raised 0A000 if it also compared a heap's ctid with an offset above 226, and
  that value was a constant, a stored `tid`, or the outer column of a correlated subquery. No release has this bug.
- **Cause:** If `ctid_conditions.cc` found no heap's ctid column in a query, it checked each operand of every comparison of tids by itself.
- **Fix:** Unless one operand is a distributed table's ctid column, the check receives both values. It fails only if one is a heap's last offset and the other a
  distributed row of that block, which are the only rows that such a bound can miss.
- **Rejected, not built:** Tracing each operand to its table. A stored `tid` can have come from either kind.
- **Limits:** A value is still checked by itself in `unnest`, in a comparison of two subqueries or volatile expressions, in an equality with a computed column or a join key,
  and in a statement that looks up ctids in a stored column. There it cannot be told from [a heap's offsets](ctid_offsets_of_heap.md) for a distributed table.
- **Test:** `tests/queries/test_stored_heap_ctid_refused.py`.
- **Cost:** In a statement that reads a distributed table's ctid, the coordinator evaluates an equality of a stored `tid` with a constant or parameter, without an index.
