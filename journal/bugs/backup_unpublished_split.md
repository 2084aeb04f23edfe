# A backup lacked shards of its own map

Found by the independent test of the operator's tools.

**Symptom.** `backup`, `verify-backup` and `restore` succeeded, and the table was unreadable. The same
happened during phase one of an upgrade (`backup_in_upgrade_phase_one`), and when an outdated `cluster.toml`
named a removed node (`backup_reads_removed_node`).

**Cause.** The sources came from the published map, but the copied WAL had a later one. Nothing compared the
parts with any map.

**Fix.** In the pause, the backup reads the stored map, and requires each shard's replica in its node's
snapshot. The manifest lists these replicas, and `verify-backup` and `restore` find each in the records. For a
backup of 0.2.0 they read the map from the coordinator's file, unless its WAL changes that file;
`verify-backup` then says that it cannot tell. A pending upgrade is refused.

**Test.** `tests/operations/test_backup_completeness.py`, `test_unfinished_upgrade_is_not_backed_up`.
