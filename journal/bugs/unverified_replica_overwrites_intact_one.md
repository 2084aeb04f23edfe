# A damaged replica overwrote an intact one

- **Found by:** The independent test of replication (`rejoin_overwrites_current_replica`, `damaged_replica_overwrites_intact_one`).
- **Symptom:** One disk lost its segment and row id files. A node that had every row returned, and its replicas were replaced by
  empty files: 58030 for good.
- **Cause:** A copy kept the source's damaged files even if the target's removed replica had missed no commit. An automatic
  recovery unlisted the intact replica without reading a file of the remaining one.
- **Fix:** A recovery first verifies its source, and a damaged one needs the operator's acceptance. A copy never gives damaged files
  to a current, intact replica; once all listed replicas are known to be damaged, that one takes over.
- **Limit:** If a commit makes the returning replica stale first, rows whose file and row id file are both lost cannot be matched
  with their deletions. The old files then stay in `mpp_segments/salvaged`, as before.
- **Tests:** `tests/replication/test_recovery_sources.py`, and the seeded `DamagedReplicaNeverOverwritesAnIntactOne`.
- **Cost:** A lost shard returns only after its files have been read once. With a damaged file it waits for the other node or for
  `recover-shard`. The verification is a new field of cluster version 7, so it does not run during a rolling upgrade.
