# The standby coordinator

## The problem

The coordinator's commit record is the decision of two-phase commit, so the loss of its disk loses the
cluster. Synchronous replication alone is not enough: a cancel ends the host's wait and the commit goes
on. Nodes would then commit, the standby would be promoted without the record, and its resolver would
abort the rest. The same holds for a commit that crash recovery makes visible, and for a gxid that the
standby would assign again.

## Decisions

**Nothing leaves the coordinator before the standby has the WAL behind it.** A promotion is then a
crash and restart, which was already handled, and fencing needs no lease and no clock.

| Way to wait | Result |
|---|---|
| `SyncRepWaitForLSN` | No timeout, and returns normally after a cancel |
| Polling the confirmed position | Adds the polling interval to every writing transaction; not built |
| Joining the host's wait queue ourselves | Chosen. The WAL sender sets our latch, and the wait can time out |

**A cancel is blocked, not repaired.** Waiting again in the commit callback is safe, but by then the
commit is visible, so every new snapshot has to wait too. While the standby is lost, clients time out
and cancel, and the first cancel would stop all reads. `SIGINT` is therefore blocked during the commit.
`SIGTERM` cannot be, or a shutdown would hang; only that case takes the callback's path.

**Commits stop while the standby is lost.** Dropping the standby automatically needs a third party
that `promote` consults, or an isolated coordinator and its promoted standby both commit. The data
nodes could be that party, with a quorum protocol. An operator's command was simpler. It restarts the
coordinator because a new epoch is the existing way to make the nodes refuse a copy that is behind.

**The old coordinator stops itself.** A node accepts the newest connection, so two coordinators would
displace each other for ever. A term in the connection handshake would avoid even the first
displacement, but a detached standby that was promoted by mistake would then lock out the right
coordinator. The timeline is stored with the epoch instead, which happens only after the disk check.

## What failed

- The resolver first withheld every commit while the standby was stalled. After a mirror took over,
  with a transaction still prepared on it, reads failed until the standby returned. It now sends the
  commits whose sessions have released their transaction lock, which they do after their own wait.
- A session that waited in the commit callback exited when the postmaster died, and the host's abort
  of a committed transaction is a PANIC.
- A promotion took 1.0 s more than its work: the startup process consumed the wakeup and slept for
  `wal_retrieve_retry_interval`. A second signal 50 ms later brought the whole command to 0.15 s.
- After a promotion, all mirrors were marked stale for about 200 ms, because nodes reported on them
  before they knew that they were required. A node lost in that time could not fail over.

## An old disk, copied during the last commit

Epochs compared only transaction ids. A copy taken between a transaction's votes and its commit record
has the same next id as the original, until the resolver uses another. Outcomes now carry the end of
their commit record, and an epoch records where recovery ended. The insert position at the start would
not do: the checkpoint record that ends recovery is longer than a commit record. The resolver's outcomes
carry no position, since the flushed position can lie inside a record that recovery discards.

A commit that no node has stored remains undetectable. Closing that would put a node's flush before
every acknowledgement.

## Measurements

Two data nodes and both coordinators on 8 cores and one disk, while other jobs loaded the machine (load
average above 100 on 32 cores). `pgbench`, one single-row `UPDATE` per transaction, 3 s, alternating.

| Clients | Without a standby | With one |
|---|---|---|
| 1 | 2.9, 2.3, 3.0 ms | 3.4, 5.8, 5.5 ms |
| 16 | 3,504, 3,471, 2,884 per s | 2,554, 2,451, 1,963 per s |

A writing transaction waits for the standby twice, for its gxid and for its commit. Reserving gxids in
batches would remove the first wait, but the host cannot skip ids cheaply at a promotion.

On the idle cluster, `promote` took 162, 151 and 148 ms until all nodes were up, `attach-standby` 0.94,
0.94 and 1.07 s, and `detach-standby` 0.38, 0.95 and 0.34 s.

## Promotion and detachment in one outage

In a partition, an operator on each side could run `promote` and `detach-standby`. Each data node
follows the first coordinator that activates it, so both sides could commit on their own nodes, and the
halves could never be joined. The manual only warned of it.

| Option | Result |
|---|---|
| The first data node as an arbiter | Its machine is often the one that was lost. With mirrors it is no arbiter either: one side can keep the primary while the other promotes the mirror |
| The dispatcher activates no node before a majority has accepted its epoch | The loser's epoch is already stored on a minority, which then refuses the winner |
| A vote before either command changes anything | Chosen |

Every data node and mirror votes once per attachment. A vote is a line in `postgresql.auto.conf`, written
under an advisory lock, because that works on a server in recovery and needs no new message in the
engine's protocol. The cost is that the loss of half of the servers needs `--force`.

A server that is rebuilt from a copy takes over its partner's votes. That could let both sides win only
if the rebuild falls between the two commands, and a rebuild needs a working coordinator, whose epoch
the nodes have stored by then.
