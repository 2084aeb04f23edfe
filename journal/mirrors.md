# Mirrors and failover

## Problem

An acknowledged commit had one copy. It must survive the loss of a machine, with work resuming within
10 s. The engine's main thread makes all host calls, so it must not block on a mirror.

## Decisions

Except where numbers are given, the alternatives were rejected by reasoning and were not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Waiting for the mirror | Hold the replies, and put the engine into the host's queue of synchronous waiters without sleeping; the WAL sender sets its latch | A synchronous commit blocks the main thread, and returns without the mirror's flush after a cancel. Polling the position every 1 ms took 2 ms per wait in an earlier prototype. The price is a private header, which `test_vote_waits_for_mirror` covers |
| Who promotes | The engine's worker starts during recovery and listens on the engine's port | `pg_promote` over libpq needs a password and a second client in the dispatcher |
| When a failover is recorded | After the mirror has left recovery and passed the disk check, before it gets any request | Recording first fences the only good copy if the mirror turns out to be down or to have an old disk |
| Fencing | One connection per pair at the coordinator; a hash of all terms in the handshake between nodes | Leases need clocks. Sending only the own term lets one end accept a connection that the other rejects, which loses messages |
| Diverged disks | Vote numbers jump at each term | A term in the node's record changes the format for the same effect |
| Former primary | Follows the new timeline if it was shut down cleanly, else a base backup | `pg_rewind` copies all files that are not relations, so it would copy every segment anyway |
| Rebalancing | Shut the promoted mirror down and let the ordinary failover run | A switchover protocol would save the 2 s delay, but is a second path to prove |
| Replication credentials | Certificates under an authority whose key is derived from the secret | The superuser's password can change on one server only. The key is P-256, because SCRAM's channel binding has no digest for Ed25519 |

Three hazards appeared only while writing the argument:

- A coordinator that is itself cut off alternates between the servers of every pair. When the network
  returned, it would promote whichever mirrors it was trying. It now gives the primary another attempt
  if the mirror did not answer at once. No test cuts the network, so this path is reasoned only.
- `mppctl start` could see a mirror stall, which was in fact being promoted, and overwrite it with the
  former primary. It now asks the coordinator again after it has stopped the server.
- A former primary's disk can have a higher vote number than the new primary's, from votes that were
  never answered, and would have passed the disk check later.

One fault was found by a test: when every base backup failed, `mppctl` retried ten times a second, and
each attempt forced a checkpoint on the primary. It now waits a second.

## Measurements

All on one 32-core machine that other jobs kept at a load average of 45 to 170, with one disk for all
servers, and with default timeouts. Mirrors on their own machines would not share cores or the disk.

Longest gap in seconds, 4 pairs, the workload of `tests/harness/transfers.py`. None of 3,803 reports
failed, and all 4,172 acknowledged transfers were present.

| Fault | Commits | Reports | `mppctl start --node` afterwards |
|---|---|---|---|
| Primary killed | 2.03, 2.05, 2.01 | 2.04, 2.06, 2.11 | 1.4, 1.2, 6.1 |
| Primary paused | 5.30, 5.20, 5.32 | 5.40, 5.27, 5.51 | 3.0, 2.3, 8.6 |
| Mirror killed | 2.03, 2.28, 2.18 | 0.03 | 0.8, 0.7, 2.4 |
| Mirror paused | 2.15, 2.06, 2.08 | 0.03 | 0.2, 0.3, 0.3 |
| Rebalance | 1.90 to 2.13 (6 runs) | | |

The host's startup process notices a promotion only after `wal_retrieve_retry_interval` (1 s), so the
engine now wakes it. That gained nothing measurable: at a load average of 125, the gaps in commits were
2.06, 2.05 and 1.99 s after a kill, and 5.44, 5.83 and 5.11 s after a pause. After a kill, the 2 s delay
probably ends just before a retry anyway.

Nearly all of the gap is the timeout. A kill during a load of 30 to 38 MB/s of segments on 2 pairs,
with up to 14 MB of WAL not yet replayed, delayed a read by 2.2 to 2.3 s. Replay is not throttled, so a
mirror with a slower disk can lag further.

| Cost, alternating runs | Without mirrors | With mirrors |
|---|---|---|
| COMMIT of a transfer, median ms of 600 | 2.46, 1.84, 2.07 | 3.99, 3.08, 3.27 |
| The same, 99th percentile | 33.4, 12.0, 7.4 | 42.4, 15.6, 10.6 |
| Transfers/s, 16 clients, load average 58 | 2199, 2196, 2182 | 1290, 1732, 1990 |
| The same, load average 170 | 1862, 1397, 1230 | 1233, 1568, 752 |
| CREATE TABLE AS of 54 MB, s | 0.37, 0.40, 0.49, 0.60, 0.31, 0.34 | 0.54, 1.01, 0.50, 0.62, 0.38, 0.71 |

Only the medians, for which the two clusters alternated after every transaction, are steady.

`tests/test_mirror_history.py` with seeds 1 to 3 and 100 s each: 62 random faults, 50,568 commits, no
violation. The longest gap in reads, 6.7 s, followed a kill of both servers of a pair, which then
spent 5 s starting up on the busy disk.
