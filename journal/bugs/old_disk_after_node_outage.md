# An old disk could lack a commit from an outage of most data nodes

- **Found by:** The analysis of the fix for `known_old_disk_undetected`, and the independent check
  of recorded histories (`old_disk_serves_heap_before_nodes_start`).
- **Symptom:** A heap table committed while most data nodes were down. An older disk of the
  coordinator was then accepted without that commit. Without a standby, such a disk also served
  heap tables until a node answered.
- **Cause:** Only the nodes that were up stored a commit's position, and an unconfirmed coordinator
  held back only the work that needs a node.
- **Fix:** A commit needs half of the nodes that hold replicas, and an unconfirmed coordinator
  answers only status queries. In such an outage, heap writes and DDL now fail, unless they set
  `synchronous_commit = local` or the operator runs `mppctl start --force`.
- **Rejected:** A stricter start cannot replace that cost. If no node was up, all disks equal those
  after a power cut without the commit. Otherwise every start would need all nodes.
- **Corrected after the review:** Closing the connection of a commit that lost its nodes after the
  decision broke a fault test, so it waits. Detaching a standby on the same machine counted as
  `--force` (`detachment_disables_quorum`); only `mppctl start --force` does. Statements that
  remove files before their commit, such as `DROP TABLESPACE`, are refused at their start.
- **Test:** `tests/transactions/test_commit_quorum.py`, its first four tests.
