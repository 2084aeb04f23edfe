# The check of ctid offsets refused heap rows and missed five forms

- **Found by:** The independent test of the dense ctids. No release has this check.
- **Symptom:** The ctid of a heap partition's row raised 0A000 in a parent that also has a distributed partition. The offset 291 raised
  nothing on a function with `UNION ALL` or `LIMIT`, in the argument of `unnest`, or in a list on a union.
- **Cause:** The check assumed that a heap's rows have offsets up to 226, but pruning lets any heap reach 291. It saw an inlined
  function only after PostgreSQL had pulled it up, and an equality only beside the column itself.
- **Fix:** The planner first determines which kinds of tables supply the ctids of the statement and of the functions that it would inline.
  With only distributed ones, it checks every comparison of tids and `unnest`. With heap tables too, it checks only an invented
  tid beside the column of a wholly distributed table.
- **Test:** `tests/queries/test_heap_row_ctid_refused.py` and `test_heap_offset_bound_not_refused.py`.
- **Cost:** A parent or union with both kinds of tables has no check; see [a heap's offsets](ctid_offsets_of_heap.md).
