# Cooperative scans

## Problem

With data at four times the memory, the main job was limited by the disk. A scan read its segments in a
fixed order from a shared start, so scans of different speeds or date ranges drifted apart, and each read
the same bytes again.

## Design

A scan now skips the segments that are not in memory and registers them with the node's loader. The
loader reads the segment with the highest sum of its scans' weights, and keeps it pinned for all of them.
A circular sweep would share as much among full scans, but makes a report on one month wait for a whole
sweep; it was not built. Each loader thread has one request of at most 512 kB in flight and no read-ahead,
so that a commit's flush finds a short queue.

## Measurements

The machine had 125 GB of memory, so a preloaded library delayed reads of segment files to 270 MB/s, and a
small `mpp.memory_limit` on the data node stood for its memory. There was thus no page cache, and the
coordinator admitted by a limit of 2 GB. 20 million shipments in 726 MB, two threads, the mix without
writes, single runs on a loaded machine:

| Limit | Sessions | Running queries | MB per report | Reports an hour |
|---|---|---|---|---|
| 110 MB | 1 | 1, so nothing is shared | 21 to 22 | 35,000 to 38,000 |
| 110 MB | 300 | 16 | 14.1 | 58,000 |
| 110 MB | 300 | 40 | 9.5 | 75,000 |
| 110 MB | 300 | 120 | 6.5 | 91,000 |
| 110 MB | 300 | 16, plus the scans that wait for the disk | 9.6 | 88,000 |
| 28 MB | 1 | 1 | 34 | 23,000 |
| 28 MB | 300 | 16, plus the scans that wait for the disk | 10.6 | 75,000 |

Without sharing, the disk would allow 44,000 and 29,000 reports an hour.

The guess that the loader's order mattered most was wrong: with 16 running queries it gains only 1.5
times, because few of them want the same columns and dates. Admission therefore counts the waiting scans,
which the nodes report in their probes. A fixed limit of 120 would slow short reports whenever the data is
in memory.

Not measured: real memory pressure, commit latency, and the previous design under the same delays, which
a preloaded library cannot apply to page faults.
