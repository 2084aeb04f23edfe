# A backup failed although every shard had an intact replica

- **Found by:** The independent test of procedures (`backup_avoids_whole_nodes`).
- **Symptom:** Two nodes with one damaged file each, in different shards, failed the backup.
- **Cause:** A retry avoided whole nodes, and returned to the leader once all of a shard's nodes had failed.
- **Fix:** The node's records give the shard of the failed file. A retry avoids that replica first, and its node second.
- **Test:** `test_each_node_may_have_a_damaged_file` in `tests/operations/test_backup_completeness.py`.
- **Cost:** Up to one retry for each damaged replica. Files that are already copied are reused.
