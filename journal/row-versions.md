# Row versions on a data node

## Problem

A scan must see one snapshot at the speed of a plain column scan, while hundreds of small
transactions commit each second and a report may pin its snapshot for hours. Under a pinned snapshot,
Citus, Cloudberry and plain PostgreSQL all grew 40x in 40 whole-table updates.

All figures here are from a shared machine with a load average of 35 to 70 on 32 cores, so they
are CPU times of versions that ran side by side, or sizes. `engine/store/benchmark_test.cc` produces
the CPU times.

## Where the stamps are

1. **A creator and a deleter per row**, as in the heap. Rejected without building it: 16 bytes on a
   35-byte row, and a visibility test per row.
2. **One stamp per segment**, merging only segments that all covered snapshots see alike. This was the
   first design. The floor is one to two seconds old, so every commit since then stays a segment of
   its own, which each lookup and key check visits.
3. **Stamped position sets per segment** (chosen). A merged segment remembers which transaction
   inserted which positions, so committed segments merge at once. A capture adds the positions that
   its snapshot does not see to the bitmap of deleted rows; the scan is the same as in option 2.

Option 2 was measured by making `plan_merge` skip segments with insertion stamps. With a floor that
trails by 1,000 to 2,000 commits, on a table of 1 million rows and 24 columns:

| | Segments | Point update, CPU (three runs) |
|---|---|---|
| One stamp per segment | 2,004 | 607, 565, 660 µs |
| Stamped position sets | 7 to 8 | 169, 172, 209 µs |

The same mechanism merges the segments of one open transaction, so a loop of single-row inserts does
not check its keys against one segment per earlier row.

## Delete marks: positions or row ids

A delete that races with a merge must not be lost. Marks keyed by permanent row ids solve that, but
each capture, or else the start-up, must then read row id columns to turn marks into positions.
Marks are positions instead, and a merge translates them when it is installed, under the mutex. Row
ids remain in the protocol. Neither a capture nor recovery reads a segment.

## Open transactions are not durable

The first design wrote each intent to the heap. A restart changes the incarnation, which fails every
transaction that had not voted, so those records could only ever be swept. Records are now written at
the vote, and a commit erases just one of them. Row locks are part of the vote's record: otherwise a
restart between the vote and the decision would release a `FOR UPDATE` lock early.

## Interval cleanup

Disk of the segment files while a REPEATABLE READ snapshot is pinned and the whole table is updated
without a pause, on two nodes, sampled every 50 ms:

| Table | Updates | Time each | Peak | Idle, still pinned | After the release |
|---|---|---|---|---|---|
| 1,000,000 rows, 35.9 MB | 5 | 3.34 s | 3.33x | 2.00x | 1.00x |
| 100,000 rows, 3.5 MB | 200 | 0.45 s | 7.43x | 2.02x | 1.02x |

The second peak misses the bound of 4x. Each replaced copy lives until the floor has passed it and
has reached the node, about two seconds, so the excess is two seconds of updates (here about 15 MB)
whatever the table's size. Delaying writers until then would meet the bound, but would make each such
update take those two seconds. That was not built; a younger floor is the better cure.

Cleanup removes middle versions, so READ COMMITTED finds the newest one by origin and not by a chain.
If the last version was moved to another node and then removed, it would look like a delete and the
waiting update would be lost. The table therefore records when it last removed a moved row, and
reports older cases as a serialization failure.

## Merges

Segments merge when the largest is no bigger than the others together, up to 131,072 rows per input.
Rows are sorted again, so late-dated corrections gather in the first row groups of a few segments.
Small merges have their own thread, because thousands of commits can arrive during one large merge.

The writes of 30 minutes of the main job, scaled to 2 nodes with 20 million shipments and applied in
60 s (2,501 loads of 250 rows, 4,501 corrections, 30 bulk corrections), left the weighted report mix at
**0.92** of its speed on an untouched copy, with 3.2% more rows. The queries alternated between the
copies; before the writes the ratio was 1.005. The worst reports were at 0.82 and 0.83.

## Faults that were found

- Requests read segments without the mutex and then catch up on new ones. The search for a row's
  newest version skipped undecided segments; when their owner committed during the reads, an updated
  row was reported as deleted, and the update was lost. The simulation cannot find this, because it
  runs each request atomically. `interleaving_test.cc` now acts at every segment read.
- Files that no record names were first removed at start-up. A node with old records would have
  deleted the only copy of newer commits before the coordinator refused it. They are now removed after
  the handshake.

## The simulation

`engine/store/simulation_test.cc` passed 5,000 seeds of 10,000 steps. Of ten faults injected into the
production code, it found nine at the first seed: no incarnation check, a write accepted for an aborted
subtransaction, coverage that may grow, coverage that is not durable, no wait for an outcome, a merge
that drops undecided marks or their record, cleanup that ignores listed snapshots, and no lock
conflicts. It missed a write accepted after the vote, because its late writes also belong to aborted
subtransactions; `participant_test.cc` covers that rule.
