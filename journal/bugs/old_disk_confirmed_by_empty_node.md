# A data node with an empty disk confirmed an old coordinator disk

- **Found by:** The independent check of recorded histories.
- **Symptom:** A stale node and an empty one formed the majority, and half of the rows were missing.
- **Cause:** Each answer counted, also that of a node which had lost what it could have objected to.
- **Fix:** Only accepted disks count, unless all nodes have answered. A start with one node down and
  one empty, out of three, needs `--force`.
- **Test:** `tests/transactions/test_commit_quorum.py`, `test_node_with_an_empty_disk_does_not_confirm_an_old_disk`.
