# A removed and a cut-off node elected a standby with an old disk

- **Found by:** The independent test of the operator's tools.
- **Symptom:** After the repair of all links, the current coordinator stopped as superseded, and the third node rejected the
  promoted server. Nothing was lost, but no server could serve.
- **Cause:** A majority of the voters need not include any node that stores commits.
- **Fix:** A restarted standby asks for votes only after the nodes of its shard map have accepted its disk.
- **Rejected:** Checking only before the promotion would leave the votes cast, so that the current coordinator would lose its detachment.
- **Cost:** One more round trip in that election. Without those nodes, the promoted server could not have served either.
- **Test:** `test_nodes_that_store_no_commits_elect_no_old_disk` in `tests/standby/test_old_coordinator_disks.py`.
