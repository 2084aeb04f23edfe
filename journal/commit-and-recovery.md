# Commit, recovery and replaced disks

## The problem

Measured from outside with four nodes, Citus gave 101 wrong totals in 40 s without any fault, and left
transactions in doubt for 37 s after a node kill. After a node restarted on an old disk, Cloudberry
gave 181 wrong answers of 428 and Citus 179 of 433.

## Decisions

**The decision is the host's commit record.** A table of decisions (Citus) bloats under a long
snapshot, and a record of our own (Greenplum) must be carried through checkpoints, which took that
project several fixes. `pg_xact` needs neither, but three things about it had to be forced:

- An id that was never flushed is assigned again after `kill -9`, so ids are made durable.
- The commit record of a transaction without local changes is not flushed, so it is forced.
- Vacuum truncates `pg_xact`. A replication slot would prevent that, but also stop the vacuum of all
  catalogs while a node is down. An empty table with its own vacuum callback holds only `pg_xact`.

**Phase two does not wait.** The commit callback cannot raise an error and cannot be interrupted. The
session writes the outcome to the dispatcher and returns. A node that meets the prepared transaction
first asks for it, and the resolver sweeps every node at least twice a second and on every reconnection.

**Vote numbers live in a relation without a catalog entry.**

| Option | Why not |
|---|---|
| A heap row per node | Serializes commits, bloats under a long snapshot, and belongs to one database |
| A file of our own plus a WAL record | An extension has no checkpoint hook to sync the file before the record is recycled |
| Saving them once a second | A coordinator crash followed by an old node disk then tears an acknowledged commit |

Generic WAL on a page of `global/9876` has none of these faults. One record covers all nodes, so a
commit whose numbers a concurrent commit has logged writes nothing.

**Epochs detect an old coordinator disk.** Comparing transaction ids alone is not enough, because an
old copy catches up by using ids. Each start of the dispatcher has a random id and records the next
transaction id, which bounds the previous epoch for good. The node also stores the cluster's id and its
own index, which exposes swapped disks. Only the mismatching node is refused; refusing the whole
cluster would let one foreign disk stop it.

**The dispatcher and the resolver are two threads of one process.** The network thread never calls the
host, so a slow WAL flush of the resolver delays no message.

## Live snapshots

The host has no hook for taking a snapshot. Hooks on executor start and on utility statements copy
each snapshot to shared memory, also for statements without a distributed table, because any function
may read one later.

| Option | Result |
|---|---|
| Use each backend's `xmin` | One long report stops all cleanup, as in PostgreSQL |
| Hold our own reference to each snapshot | Keeps `xmin` set in idle transactions, which changes the host's behavior |
| A floor 3 s old that covers every gap | The first version. Disk use under whole-table updates is proportional to the floor's age |
| A floor 1 s old, held back by a session with `xmin` set and nothing registered | Chosen |

The last rule would let an idle transaction hold the floor for hours, since the portal of a finished
`INSERT ... RETURNING` keeps `xmin` set. A session that waits for its client and has registered a
snapshot in this transaction is therefore exempt.

A replaced version stays on disk for about four rounds of the resolver. With rounds of 500 ms,
back-to-back updates of a 200,000-row table (0.5 s each) under a pinned snapshot peaked at 5.0 times
its size, in three runs. Rounds now take 150 ms while sessions write in bulk, and the peak was 4.0 in
two runs. The first trigger, one request of 32 kB, changed nothing; the bytes of a session's writes are
summed instead. Since the floor is then only 300 ms old, a session that is running may hold it for 20
rounds, in case it is about to register the snapshot of a nested statement.
