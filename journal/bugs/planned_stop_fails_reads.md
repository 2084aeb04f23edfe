# A planned stop or a resize failed running reads

**Found by.** The independent tests of the data nodes and of the operator's tools (also
`shrink_fails_reads`), and the history check (`planned_stop_read`, `resize_fails_read`).

**Symptom.** `mppctl stop --node` and a resize to fewer nodes stopped a node at once. An export, a
cursor or a VACUUM that still used it failed with 08006.

**Cause.** Both waited only until the map listed no replica on the node. With one copy, no read was
repeated after a lost connection.

**Fix.** Sessions count their use of each node in shared memory. A stop waits for that count for its
30 s, and `mpp.set_data_nodes` refuses to remove a node that is in use, so a resize waits for its
`--timeout`. An idle cursor over a plain scan does not count while it can skip its returned rows;
its next fetch restarts it on the new replicas. A read with one copy is repeated if the map has
changed. Any other cursor that stays open for over 30 s makes `stop --node` fail, as a long writer
does.

**Test.** `test_stop_waits_for_a_read_that_cannot_be_repeated` and `test_shrinking_fails_no_cursor`
in `tests/replication/test_planned_changes.py`.

The review of the fix found that a write in the admission queue lost the replicas that it only reads
(`queued_write_fails_in_planned_change`). It now takes their shard locks too; see
`test_stop_waits_for_a_write_that_has_chosen_its_source_nodes`.

The failure recurred once at a load average of 120. `mppctl` took a connection that needed over 3 s
for a stopped coordinator, and skipped both the handover and the check for a last replica;
`pre_auth_delay` reproduces that. A stop of named nodes now repeats a connection that timed out, for its 30 s.
See `test_stop_waits_for_a_coordinator_that_accepts_sessions_slowly`.
