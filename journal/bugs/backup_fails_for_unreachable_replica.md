# A backup failed although other replicas could supply it

- **Found by:** The independent test of the operator's tools.
- **Symptom:** With mirrors, a node whose engine was up, but whose server accepted no session, failed the backup.
  Separately, root got "Permission denied" when it resumed a backup and added `--on-nodes`.
- **Cause:** Only a failure during the copy made the backup avoid a node. The first attempt's files belonged to root.
- **Fix:** A node is also avoided after three failed connections. A part that root has written is emptied before it
  is given to the node.
- **Test:** `test_backup_avoids_a_node_that_accepts_no_session` and `test_central_backup_is_resumed_on_the_nodes`.
