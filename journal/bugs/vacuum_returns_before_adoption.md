# Reports were slower for minutes after `VACUUM` had returned

**Found by** the benchmark at 1 TB

**Symptom.** For six minutes after `VACUUM`, the adoption and transfer threads of a sampled node took 43% of its processor.

**Cause.** Each replica runs the merges of a `VACUUM` itself, and the command waited only for those. The followers then replaced their results by the
leaders' files in the background, 16 files of a shard in each poll.

**Fix.** When all nodes have merged, a second request makes the followers adopt the table's files, batch after batch, and `VACUUM` waits for it. A follower
stops early if a batch leaves no fewer files missing, as beside a load or a failed leader, and during the 10 s after a split. The polls then do the rest.
The independent test of this fix found that a follower waits up to 30 s for a leader that it cannot reach. The request is therefore omitted while a node with
replicas is down or partitioned. A `VACUUM` in the seconds before the coordinator knows that still waits.

**Test.** `tests/replication/test_vacuum_awaits_mirrors.py`. The run at 1 TB was not repeated.

**Cost.** `VACUUM` of a table with mirrors holds its lock for the adoption too, and has one more round trip. The request needs cluster version 7.
