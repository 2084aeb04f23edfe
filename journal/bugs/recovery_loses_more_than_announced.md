# recover-shard lost more than it had announced

- **Found by:** The independent tests of procedures and of replication (`old_disk_before_split_loses_all_rows`,
  `recovery_ignores_chosen_node`, `recovery_waits_for_forgotten_transaction`).
- **Symptom:** With a disk from before a resize, the command announced `old disk`, and emptied the split shards. It ignored a `--from`
  that was down. With a prepared transaction whose status was gone, it never ended.
- **Cause:** An old disk is read only after the fence, and the job then recovered whatever the node had, even nothing.
  `choose_source` skipped unknown names. No outcome is ever sent for a forgotten transaction.
- **Fix:** The node repeats the splits on its old replica, so the rows are recovered. An acceptance covers only what was known; an
  absent or damaged source needs another, and the command prints the new plan. An unusable `--from` is an error before any change. Nodes report
  their prepared transactions; one without a status makes the replica stale since an unknown time, and the recovery omits it.
- **Limit:** Round-robin rows can be divided differently than in the surviving shards; see `repeated_split_divides_differently.md`.
- **Tests:** `tests/replication/test_recovery_sources.py`, `split_history_test.cc`, and the seeded `OldDisksSupplyAllTheirRows`.
- **Cost:** New fields of cluster version 7 in `RecoverReplica` and `ReplicaStatus`. The command may have to be repeated.
