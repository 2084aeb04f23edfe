# A restarted subscription confirmed a commit that the data nodes had not stored

- **Found by:** The review of the fix for `old_disk_after_node_outage`.
- **Symptom:** A subscription's worker was terminated while its commit waited for lost data nodes. The
  next worker confirmed that commit to the publisher, which never sends it again. An old disk of the
  coordinator could then be accepted without it.
- **Cause:** A worker confirms at its start what its replication origin shows. It waited for the standby
  before that, but not for the nodes.
- **Fix:** It first lets half of the nodes store a later position. That costs one flush at each start
  of a worker, and no worker starts to apply changes while most nodes are down.
- **Test:** `test_restarted_worker_confirms_no_commit_that_the_nodes_lack` in
  `tests/clients/test_subscription_workers.py`.
