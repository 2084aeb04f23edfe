# The check of a tid comparison broke FULL JOIN and the inference of ON CONFLICT

- **Found by:** The independent test of the fix of [stored_heap_ctid_refused](stored_heap_ctid_refused.md). No release has these bugs.
- **Symptom:** In a statement that reads a distributed table's ctid, `FULL JOIN ... ON address = address_text::tid` raised 0A000, and
  `ON CONFLICT (id) WHERE address > '(0,0)'` raised 42P10.
- **Cause:** The check of both values made one side of the equality depend on both tables. The check also changed the arbiter's predicate, which then no longer implied the index's.
- **Fix:** An operand of an equality that has a column is checked by itself, which also keeps hash joins. The arbiter's expressions get no check.
- **Test:** `tests/queries/test_tid_check_changes_plan_requirements.py`.
- **Cost:** Such a join key is refused if it has a heap's offset above 226.
