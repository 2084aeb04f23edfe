# Automatic promotion, and no stale reads

## The problem

After a two-site partition and `promote`, the old coordinator went on answering with old totals. It had
also failed over its data nodes without its standby, and `mppctl start` believed it and overwrote the
current primaries: 10,623 of 12,369 commits were lost. A heap row that crash recovery made visible could
be read and then lost. A `pg_basebackup` copy, started for a restore test, displaced the coordinator on
the nodes. And every loss of either server stopped commits until an operator acted.

## Confirming reads

A lease would cost nothing per statement, but trusts clocks, and a paused virtual machine breaks it. So
each statement needs a round trip to the standby. Two kinds were built.

| Round | Point reads a second, 1 client | 16 clients |
|---|---|---|
| None (0.1.0) | 12,300, 16,712, 12,426 | 10,257, 11,202, 10,126 |
| An empty WAL record, flushed on both servers (commit `fb4eb93`) | 199, 153, 117 | 1,569, 1,470, 1,503 |
| `SHOW` on a replication connection; chosen | 4,508, 5,337, 3,766 | 6,573, 7,184, 8,266 |

These are `pgbench` runs of 2 s, alternating, with all servers on one disk and a load average of 70 on 32
cores. The first two builds still had the direct sockets to the nodes, so the gap between the first and
last rows overstates the cost. The WAL record needs ten lines and covers unreplicated commits by itself,
but makes every read wait for two disks.

The check first seemed to belong in the executor. But row counts, notices, errors of parse analysis and
`COPY` all leave by other paths, so it is in the function that writes protocol messages. Queries of status
views are exempt for `pg_monitor`; otherwise nobody could see why a coordinator is waiting.

## Transport

| Option | Result |
|---|---|
| A new port on the standby | An upgrade behind a firewall would fail every read |
| A SQL function for the link | Does not exist before the extension is updated, and needs catalog locks and a free session |
| `SHOW` of a setting on a replication connection | Chosen for the link. The certificate rule and the port exist already |
| Votes in `postgresql.auto.conf`, as in 0.1.0 | The servers know neither the nodes' SQL ports nor their password |
| Votes on the engine's port | Chosen. The engine has the incarnation that the coordinator already knows |

Election records are in a plain file and not in the WAL: a standby would have to replay everything, with
its receiver stopped, before it knew its last record.

## Delays

A cut of 10 s should not replace the coordinator, and a lost one should be replaced within 15 s; hence
12 s. Reads wait for a silent standby, so that is detached after 2 s. So short a delay is harmless only
because detaching needs no restart, and a standby that catches up is attached again by itself. Three runs
with paused servers: commits resumed after 12.1 to 12.2 s and after 2.06 to 2.07 s.

That left the 15 s little margin, and a partition that the standby's site won took 22 s: the new dispatcher gave
the absent nodes the 10 s that a cluster needs after a power cut. An election shows that the nodes are running, so
a promoted coordinator now waits only for `mpp.failover_delay`. The link repeats its TCP handshake every 0.5 s
instead of 1 s, which allows a delay of 11 s.

A coordinator that answers its standby but reaches no node is replaced too. Starting the election on its report
alone was rejected: after a power cut of the data machines, the first nodes to return would elect the standby for
nothing. The standby first checks that it reaches the nodes itself.

## Copies

`backup_label` would identify only base backups. `mppctl` instead stores the host name, path and inode of
the directory in its settings, and the server refuses to start elsewhere. For a clone that `mppctl` itself
starts, and for a replaced coordinator, a node keeps its present connection unless the new one has a higher
timeline.

## What failed

- Waiting for the standby before a failover was not enough. The old coordinator still answered `mppctl`
  first, so the repair waited for the wrong primary; the answer with the higher timeline had to win.
- SQLSTATE 57P01 was taken for an orderly shutdown, which gets a longer delay. A killed postmaster gives
  the same code.
- A replaced standby that was still running held the replication slot, and attaching its successor hung.
  Each copy now has its own slot and `application_name`.
- A commit whose wait is ended by `SIGTERM` is visible before any callback can announce it. The WAL round
  had hidden that; the signal handler now announces it.
