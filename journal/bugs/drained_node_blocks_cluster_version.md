# A node that was down kept an upgraded cluster at version 6

- **Found by:** The independent test of upgrades and recoveries. No release has this bug.
- **Symptom:** Beside a drained, stopped node, the version never rose. Copies and incremental views stayed `invalid`, a change feed spanned
  an accepted loss and gave wrong totals, and a damaged replica recovered a shard unverified and overwrote the intact one.
- **Cause:** The version waited for every data node, and those protections took version 6 for a brief state.
- **Fix:** A node that is down and has no listed replica does not count once it is drained or `mpp.repair_delay` has passed. A recovery
  verifies the files whenever its own node supports that. An acceptance of a loss first raises the version without the nodes that are down,
  and is refused while a running server has the old release.
- **Rejected:** Ignoring every node that is down. A brief outage of a node with the old release would then exclude it until its upgrade.
- **Still so:** A lossless recovery on a node that runs release 0.3.0 does not verify its files, as in that release.
- **Test:** `tests/operations/test_version_beside_absent_nodes.py`.
- **Cost:** A node that returns with the old release after that delay is refused until it is upgraded.
