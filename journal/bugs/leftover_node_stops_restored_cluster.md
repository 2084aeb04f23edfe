# A leftover data node stopped a restored cluster

- **Found by:** The independent test of the operator's tools.
- **Symptom:** A resize added a node that still had its directory from the original cluster. The
  restored coordinator stopped as replaced, and `mppctl start` skipped it.
- **Cause:** A restore keeps the cluster id and the timeline, and any node with a later timeline
  counted as proof of a promotion.
- **Fix:** Only a node that holds replicas does. Another one is refused.
- **Test:** `tests/operations/test_backup_completeness.py`,
  `test_leftover_node_of_the_original_does_not_stop_the_restored_cluster`.
