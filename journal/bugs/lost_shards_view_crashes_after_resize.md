# A query of mpp.lost_shards crashed the coordinator after a resize

- **Found by:** A new test of the recovery from a disk from before a resize.
- **Symptom:** The query ended with a segmentation fault, so PostgreSQL ended all sessions. A node that the resize had added was down.
- **Cause:** A new session has the node list of the server's start until it first reads the shard map. The view indexed that list.
- **Fix:** The view takes the names from the current list, and checks each index.
- **Test:** `test_first_query_of_a_session_names_a_lost_node_that_a_resize_has_added` in
  `tests/replication/test_old_disk_fences_foreign_shards.py`.
- **Cost:** None.
