# Retained snapshots

## The problem

Change scans, time travel and incremental views need a snapshot that outlives its session. The nodes already keep
what a listed snapshot sees, but coverage only shrinks: one publication that omits a snapshot loses it for good. The
dispatcher has no database, and must know all snapshots before its first round.

## Where the list is stored

| Option | Verdict |
|---|---|
| A heap table per database | Transactional for free, but the dispatcher cannot read it, and `CREATE DATABASE ... TEMPLATE` would copy it |
| That table, plus a logged file of the snapshots to keep | Two copies that must agree after each crash and savepoint. The file still needs the outcomes of transactions |
| A logged file that a commit callback changes | A crash between that change and the commit record leaks a snapshot, or loses one |
| A logged file whose entries name their creator and dropper, as heap tuples do | Chosen. Savepoints, prepared transactions and crashes need no code of their own, and a reader gets the version of a key that its snapshot sees, which is what a view's base needs |

Each change rewrites the whole list; generic WAL logs only the differing bytes. With the data directory in memory, a creation with its commit took
1.0 ms beside 100 snapshots and 1.5 ms beside 999. Creating 898 in one statement took 176 ms. The worst case is a transaction that
replaces one key in a loop: it reached the limit of 1 MB after 39 s.

**Partitions.** A change scan must know the partitions that a snapshot had. 5,000 of them take 40 kB, so 26 snapshots would
fill the list. Each entry stores the symmetric difference to its predecessor instead, which no removal can enlarge.

**Own writes.** A `DistributedSnapshot` sees all or none of a transaction. Seeing all would include the writes after the call, and at READ
COMMITTED also updates of versions that it does not see. Omitting them silently would surprise a user who posts the closing entries
and creates a snapshot in one transaction; refusing always would break a consumer that stores changes and then advances its snapshot.
That consumer is correct only at REPEATABLE READ, so the other level is refused.

## Wrong guesses

- The dispatcher first skipped a publication if a session held the list's lock while an outcome was unrecorded, so that `pg_xact` could not
  lose it. That coincidence looked rare; the first test with a paused session met it, and cleanup stopped. `status_hold` now keeps the status.
- The hook for dropped objects seemed right for `DROP DATABASE`. It runs before the statement ends the other sessions, so `WITH (FORCE)`
  would wait for their locks on names. The snapshots are dropped after the statement.
- The publication was expected to be the cost. With two running transactions in each, 100 snapshots are 2.9 kB per node and round, and 1,000 are 29 kB.
  The real cost came with **one** old snapshot: no later stamp is ever frozen, and two loops visited all stamped segments.

## Cost on a node

CPU milliseconds of one node's store in a unit test, as the range of three runs on a busy machine. A round runs twice a second, under the store's lock.

| Segments | Snapshots | Round, before | Round, after |
|---|---|---|---|
| 20,000 | 0 | 0.14 to 0.21 | 0.17 to 0.19 |
| 20,000 | 1 | 37 to 51 | 0.14 to 0.16 |
| 20,000 | 100 | 47 to 53 | 0.30 to 0.44 |
| 20,000 | 1,000 | 84 to 89 | 1.4 |
| 1, changed between all snapshots | 100 | 0.58 to 0.71 | 0.32 to 0.45 |
| The same | 1,000 | 21 to 27 | 2.4 to 3.6 |

Cleanup now visits only changed segments, and those that a released snapshot affects. `intersect_coverage` merges sorted lists instead of comparing
all pairs; that was not timed by itself. A segment that changes in every round still costs what the last two rows had before, because its classes are compared in pairs.

An update conflict searched all stamped segments for the row's newest version: 23 to 34 ms with 20,000 segments and one snapshot. It now searches those
from the statement's `xmin` on, in under 0.1 ms. A request whose snapshot already sees the deletion keeps the full search.

`retained_bytes` visits every segment once per snapshot: 227 to 413 ms for 100 snapshots and 20,000 segments, in 100 separate holds of the lock.

## The main job

Four one-thread nodes with mirrors, 10 million rows, 32 analysts, 200 corrections a second and 20 bulk corrections a minute, for 25 s. The snapshots were created
during the warmup, and the oldest retained 6.4 MB. The load average was 44 to 64 on 32 cores, so the noise exceeds 10%: these runs exclude only a large cost.
The totals reconciled; no report was replayed.

| Snapshots | Reports an hour | Node CPU per report (ms) | Write p99 (ms) |
|---|---|---|---|
| 0 | 902,000; 711,000; 657,000 | 10.7; 13.4; 13.9 | 54; 46; 46 |
| 100 | 977,000; 1,246,000; 659,000 | 11.1; 11.5; 13.7 | 53; 37; 63 |
