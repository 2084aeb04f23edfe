# A damaged or old file of the coordinator was trusted

Found by the independent tests of disk faults in state files. Cases: `empty_layout_file_loses_rows`, `zeroed_page_drops_snapshot`,
`damaged_cluster_file_overwrites_standby`, `old_layout_file_serves_stale_replica`, `old_snapshot_file_corrupts_view`.

**Symptom.** With an empty `global/9880`, the nodes deleted three quarters of the rows. An earlier version listed a stale replica, which then
replaced the current ones. A zeroed page of `global/9876` overwrote the standby's copy. A zeroed or old `global/9882` dropped
snapshots, and gave a view an earlier base. A standby with such a file won an election, and could not serve.

**Cause.** PostgreSQL accepts a zeroed page and an old one. Reading created and initialized missing blocks, so absence meant a new
cluster or release 0.1.0. Nothing tied the files to each other.

**Fix.** Each record that changes a block also stores a lower bound of its LSN in `global/9884`, and each read compares the two. Reads
create nothing, and a start reads all files before it writes. A missing layout needs positive evidence of 0.1.0. A standby with a
damaged file requests no vote, even when forced.

A generation in each header was not built: it misses a lost write of one payload page, and 0.3.0 would not maintain it. Bounds only get weaker
while 0.3.0 runs. So a file that is an earlier version already at the upgrade is not detected, but empty and missing blocks are.

**Test.** `tests/storage/test_coordinator_files.py`: eight kinds of damage in each file, with and without the bounds.

**Cost.** A new file of 32 kB. A commit's record of vote numbers has a second block. Not timed.
