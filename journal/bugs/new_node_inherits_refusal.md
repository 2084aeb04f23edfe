# A resize refused a new node for the disk of its predecessor

- **Found by:** A repeated run of `test_node_that_was_added_after_the_restore_detects_a_rollback` on a loaded machine.
- **Symptom:** A resize refused a node with an unsuitable disk. The operator emptied that disk and repeated the resize, which sometimes failed at once in the same way.
- **Cause:** The state of a node outlived its removal. If `mppctl` read it before the new node's handshake, it saw the earlier refusal.
- **Fix:** A node outside the layout is down, and never refused.
- **Test:** `test_new_node_does_not_inherit_the_refusal_of_its_predecessor` in `tests/operations/test_restore_beside_added_node.py`.
