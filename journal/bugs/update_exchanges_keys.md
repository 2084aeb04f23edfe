# An UPDATE can exchange two keys (open)

- **Found by:** A review of the other fixes of this kind.
- **Symptom:** `UPDATE t SET id = 3 - id` succeeds, where PostgreSQL raises 23505. No duplicate is
  stored.
- **Cause:** A batch of changes removes its old versions before its keys are checked.
- **Fix:** None. Checking in the order of the rows would refuse `SET id = id - 1`, which works in a
  heap's physical order, because the shards have another order. Only a search for cycles among the keys
  of all nodes could refuse just the statements that fail in every order.
- **Test:** `tests/test_writes_on_nodes.py`, expected to fail.
