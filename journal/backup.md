# Online backup

## The problem

Copies of the servers that are taken at different moments tear transactions, and the disk checks refuse
them. Data nodes without mirrors run at `wal_level=minimal`, where the host takes no base backup.

## Options

| Option | Cost |
|---|---|
| `pg_dump` under one snapshot | Works already, but every row passes the coordinator as text, and a restore sorts and encodes it again |
| A base backup of each server, and a restore point on all while commits pause | Needs `wal_level=replica` at all times, and each node's WAL for the whole copy |
| A snapshot of each node's record table, plus its immutable files | Chosen. No setting changes, and loads pay nothing |

Loading 4 million shipments into four nodes took 3.3, 3.3 and 3.0 s at `minimal`, and 3.4, 3.3 and 3.8 s
at `replica`, where one node's WAL position reached 59 MB instead of 25 MB. The time is bound by the
CPU on this machine; the second option would matter where the disk is the limit.

**Order within the pause.** With the coordinator's point first, nodes could hold gxids and floors that
its copy would assign again. With it last, its vote numbers could exceed the nodes', since votes go on
during the pause. So its point is last, and the pause also stops the logging of vote numbers. Only the
last step of a commit waits; statements and votes do not.

**Keeping files.** Hard links would retain only the files of the snapshot, but a killed backup would
leave them behind, and a file could still vanish between the snapshot and its link. A lock that stops
the engine's removals ends with the session. Its cost is that files which are created and replaced
during the copy stay too.

**Ending the coordinator's recovery.** The WAL after the point is replaced by zeros, so the restored
server runs plain crash recovery, with no recovery target to configure and to remove afterwards.

## Measurements

Four nodes with 8 million shipments on one machine that other jobs loaded heavily (load average above
100 on 32 cores), under the main workload with 16 analysts, 50 corrections a second and 20 bulk
corrections a minute.

| Run | Size | Pause | Backup | Restore, until it answers | Writes in the backup |
|---|---|---|---|---|---|
| 1 | 367 MB | 46 ms | 5.3 s | 8.3 s | 305 |
| 2 | 384 MB | 33 ms | 4.0 s | 7.5 s | 580 |
| 3 | 385 MB | 11 ms | 4.3 s | 7.7 s | 831 |

In each restored cluster, the row count and three sums of money equaled the initial totals plus the
driver's record of exactly those writes that the restored `pg_xact` shows as committed. All 1,656
scheduled commits succeeded on the source. The nodes' files took 2.1 to 2.5 s of each backup.

## Scaling to many machines

All bytes passed the coordinator's link and disk, every backup was a full one, and a failure discarded
the work. With readable replicas, copying every node would also have doubled the size.

| Question | Choice | Rejected |
|---|---|---|
| Who writes a part | The node, through three SQL functions that share their code with `mppctl` | `mppctl` on every machine needs a rendezvous for the consistent point. `COPY TO PROGRAM` puts paths into a shell command |
| Incremental backups | Hard links to the base, since a segment's name is unique for its bytes | A chain of manifests makes old backups undeletable |
| Resuming | A new consistent point that keeps the intact files | Keeping the old point would retain files and WAL for a command that may never return |
| Replicas | One per shard. The records of the others are filtered out, and the restored coordinator copies them again | Storing all |
| Another node count | Restore, then resize | An offline merge of record tables would repeat the logic of copies and splits |

Reused files are read and verified again, so an incremental backup saves space and writes but not reads.
Trusting the base's manifest would let one damaged file spoil every later backup.

With 10 million rows on four mirrored nodes and a load average of 40, central backups took 2.4, 2.7 and
2.3 s, and those on the nodes 1.8, 1.6 and 1.9 s. One disk cannot show the gain of separate machines. An
incremental backup stored 77 MB beside a base of 391 MB; 72 MB of that were the coordinator's files and WAL, which do not
grow with the distributed tables.

Those 72 MB were a fifth of a small backup. The coordinator's files that equal the base's are now hard links, the
zeros after a WAL switch are holes, and a checkpoint precedes the slot, which had retained all WAL since the previous
one. The coordinator's part of an incremental backup fell to 2 MB.
