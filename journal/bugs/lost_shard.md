# A lost disk beside a stopped node left a shard unusable

**Symptom.** With two copies, one node was stopped and a neighbor lost its disk. The stopped node had every
row, but `SELECT`, `DROP TABLE` and loads failed with 08006 for good. The controller never removed a last
replica, and nothing recorded whether a removed replica had missed a commit.

## The proof that a removed replica is current

| Option | Result |
|---|---|
| Compare the lost node's vote number with that at the removal | Rejected: the number is per node, and also rises with copies, reports and activations |
| Log the last commit of each shard | Rejected: a WAL record in every commit, and a second file that the controller and its simulation do not see |
| Keep the replica listed until a commit needs its removal | Rejected: reads, quorums and repairs all rely on prompt removals |
| Record removed replicas in the map; the first commit marks them as stale | Chosen. A healthy cluster pays nothing, and the first commit of a shard after a removal waits for one more layout flush |

The mark is requested only after all votes, so most transactions that abort leave the proof intact. Its time is
the start of a possible loss, which is later than the time of the removal.

## The recovery

Listing the removed replica under its old id was the first idea. A delayed last round of a copy could then
replace it by a higher id, so the node renames the replica instead, in a job like a copy.

An accepted loss has two steps, because a node with an old or empty disk is activated only when no map lists it,
and that node may have the only copy, or be the only node. The first step fences the shard, and the second is the same job.

`pg_xact` was truncated without regard to removed replicas. A current one now holds it, but only for 100 million
transactions: with two nodes, a node that never returns would otherwise hold it until wraparound.

A split of the last replica would have left the removed replica without a shard to recover, so such a split now waits.

**Wrong guess.** The job first sent its request in the building round and again in the last round. The second
request named an id that the first had replaced, so no recovery ever ended.

**Found by the independent test.** A stale replica always beat an old disk, and of two old disks the first node's
won, so a newer copy could be overwritten. The operator now chooses with `--from` unless the map orders the copies.
The output also did not say that a missed rewrite loses a table's older rows.
