# A long array took 400 bytes per element on every node

- **Found by:** The independent test of memory, crashes and hangs.
- **Symptom:** `id = ANY($1)` with 3 million elements took 1,144 MB on each node.
- **Cause:** Each element was an expression of the plan.
- **Fix:** A list of over 100,000 elements is one encoded batch. Each scanning thread still builds its
  own hash set, outside `mpp.memory_limit`, and such a list prunes no row groups.
- **Test:** `tests/queries/test_long_lists.py`.
