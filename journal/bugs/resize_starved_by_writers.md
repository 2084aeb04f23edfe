# Overlapping transactions kept a resize or a planned stop from moving any leader

**Found by.** The independent test of the data nodes (also `planned_stop_fails_short_writers`).

**Symptom.** Under overlapping transactions of 6 s, a resize split no shard in 120 s, and a planned
stop failed five of them after 30 s.

**Cause.** An attempt held back new writers for at most 4 s, so a shard's write lock was never free.

**Fix.** During a resize or rebalance, an attempt lasts 1.5 times as long as the longest transaction
that has ended within the last minute, of up to 60 s. An idle transaction thus lengthens no attempt.
For a stop, the second attempt lasts until the node stops. A waiting transaction that blocks another
session passes after 2 s, since the controller may be waiting for that session. The cost is that new
writers of the shard wait for the open transactions.

**Test.** `test_stop_under_overlapping_writers_fails_none`,
`test_resize_under_overlapping_writers_completes` and
`test_held_back_writer_passes_the_stop_if_it_blocks_an_earlier_one` in
`tests/replication/test_planned_changes.py`.
