# A source that locks rows was evaluated twice

- **Found by:** The independent test of writes, constraints and DDL.
- **Symptom:** The row for which a bulk UPDATE had waited got a partial sum.
- **Cause:** The second evaluation of FOR UPDATE skipped the rows that the nodes had changed.
- **Fix:** A statement with a locking subquery does not qualify. Cost: such a statement runs on the
  coordinator.
- **Test:** `tests/writes/test_writes_on_nodes.py`.
