# Slices on few nodes, and the slowest machine

## Problem

On 64 one-core machines the main job ran at 44,700 reports an hour while the median node was 38% idle.
One node had no idle time. Per report, the median node spent 26 ms in the executor and 21 ms in the
network stack.

An all-to-all test without the database, 10 rounds a second, priced a round on one node (CPU time above
the idle 4 ms, typical node):

| Round | Packets sent | CPU (ms) |
|---|---|---|
| 63 messages of 100 bytes | 115 | 22 |
| 63 of 9 kB | 113 | 25 |
| 63 of 55 kB | 119 | 38 |
| 14 of 40 kB | 26 | 10 |

So a packet that is sent and received costs 190 microseconds, a byte 4.6 ns, and every message brings
an acknowledgement that costs as much as itself. The earlier guess of 10 ns per byte had charged the
packets to the bytes. Most exchanges of the main job carry 5 to 16 kB per pair of nodes.

## Options

For an exchange of 0.55 MB per node, from those prices:

| Design | Mean node (ms) | Slowest node (ms) | Needs |
|---|---|---|---|
| All to all | 24.5 | 24.5 and its share of the final work | |
| Hold messages for 100 ms to share packets between queries | about 15 | the same; idle senders still flood it | Latency per exchange |
| Two hops through an 8 by 8 grid | 11 | 11 and its share | A relay slice; filters that cross two exchanges |
| **8 receivers, chosen by idle time** | 7 | 4, and no final work | The join's other input must move too |

Only the last takes work off the slowest machine. It is a pass after the join order is fixed: one
process does the work of several nodes, which cannot separate rows that were together. Small hashed
tables in the slice are sent to their node's process. This replaced a narrower rule that served only
groupings with few rows.

The receiver count minimizes work / k + k * stream cost * running queries. Receivers are drawn with
weights of idle time squared, because a queued query's plan is up to 15 s old when it starts, and
"the k idlest" would send every query to the same nodes.

A cached remote filter must know the dimension's version on every node. A first draft took the versions
from the exchange's senders, which may themselves be a subset; it would have served a stale filter.

## Gains

Single runs of 40 to 50 s with writes, on one set of machines; identical runs differ by about 10%.

| Step | Reports per hour | Packets per report and node |
|---|---|---|
| Before | 44,700 | about 105, estimated from TCP counters |
| Consolidation and messages of 48 kB, with the first faster scans and aggregations | 75,300; 76,700 | 27 |
| Messages of 256 kB, with further scan changes | 90,200; 100,400 | 25 |

The kernels changed in the same builds, so the rates are not this change's alone. The packet counts are.

Partial aggregation now gives up below 20% of repeats instead of 12%. `active_customers` removes 14%;
its mean executor time per node fell from 28 to 21 ms, and its bytes rose from 870 to 1,010 kB.

## What failed or was left

- **Huge pages for segment files.** Half of the nodes mapped 650 MB with 2 MB pages. Their executor time
  relative to the other half was 1.12, against 1.10 before. The hosts probably use 4 kB pages.
- **mimalloc**, preloaded on half of the nodes: 1.06 against 1.10, while the steal time of the halves
  changed as much. malloc and free are 7% of the executor, spread over many callers. Not adopted.
- **60 instead of 30 admitted queries**: 94,900 against 100,400.
- **A stream cost of 350 instead of 120 microseconds**, which chooses fewer receivers: 26.3 against 27.0
  packets per report, within the noise. At 8 receivers a message already takes two packets. Reverted.
- **The grid** would serve the joins of claims with shipments, whose large side cannot move. The prices
  above give it 2% of a node's time, after the second encoding. Not built.
- **Reads from mirrors** are the only way to take scans off a slow machine. Not built: a mirror runs no
  engine until it is promoted.
