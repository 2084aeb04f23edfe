# A backlog sustained an overload

- **Found by:** The run with faults at 1 TB; the independent test of overload reproduced it on three cores
  (`backlog_sustains_overload`).
- **Symptom:** After one large correction, the reports' rate stayed below their arrivals, at half of the capacity, and the bases
  kept aging. A small correction each second could do the same alone.
- **First cause:** The scheduler ran the first large advance itself, and updated no pending count meanwhile, so the optimizer read large
  backlogs as if they were empty. Admission assumed a small difference for every copy. The builder ran at priority 1, which is 10
  s in an admission queue of minutes, and folded between the advances.
- **First fix:** The scheduler only estimates and requests. A builder publishes the statistics at its base, so an advance needs no
  recount; after a restart, a count at the highest priority comes first. A copy's change scans carry the pending rows into
  admission. The priority of an advance rises with its backlog, and folds wait up to 30 s for such advances.
  Folds take turns, and under load use a fifth of the time. The bases then stayed young, but five of six runs still ended overloaded.
- **Second cause:** The capacity of freshly vacuumed tables cannot last beside 0.5% of changed rows a second. Their advances, folds and
  merges took over half of the three cores, and a report cost 11 ms instead of 5. A correction's estimate was a few thousand rows,
  so it passed admission as a trivial query. The writer therefore got all that it asked for, and the reports got the rest.
- **Second fix:** A session that has changed at least 5,000 rows per data node is charged for them: its next bulk change queues like a
  query of that cost. It waits only while other queries are queued, and never after its transaction's first such change.
- **Test:** `test_plans_follow_the_backlog_during_an_advance` in `tests/derived/test_maintenance_delays.py` covers the estimates, and
  `test_series_of_bulk_changes_does_not_overtake_the_queue` the charge. No test covers the priorities, the pauses of folds or the recovery,
  which depend on timings.
- **Cost:** Reports get less of the nodes while a large advance runs. In an overload, a series of corrections falls behind its
  schedule; see the table. A writer that reconnects for each correction, or uses many sessions, is charged less or not at all.

## Results

The case and its control ran side by side, on separate cores of a machine that ran nothing else, three times for each commit.
Semicolons separate the runs.

| Commit | Run | Waiting reports after 120 s | Their peak | Median latency (s) | Corrections, of those scheduled |
|---|---|---|---|---|---|
| First fix, `e6fe7c92` | Large correction | 7,539; 6,623; 6,208 | The same | 59; 53; 45 | Not counted |
| | Control | 3,851; 2,433; 51 | 3,851; 2,433; 334 | 26; 21; 0.6 | Not counted |
| Both, `5ea7a44e` | Large correction | 70; 66; 54 | 512; 710; 1,232 | 0.7; 1.0; 0.6 | About 76%; 68%; 72% |
| | Control | 120; 70; 170 | 120; 217; 170 | 0.5; 0.7; 0.7 | About 95%; 85%; 92% |

### After a promotion

The same script ran with a standby, killed the coordinator when the large correction had committed, and repeated the failed
reports with their original arrival times. The commits alternated on an idle machine. Each is offered half of its own capacity.

| Commit | Offered reports a second | Waiting reports after 120 s | Their peak | Median latency (s) |
|---|---|---|---|---|
| 0.3.0 | 53; 62; 74 | 72; 2,596; 3,886 | 562; 2,596; 3,886 | 1.0; 41; 49 |
| `3cdeba06` | 105; 107; 123 | 113; 30; 126 | 1,561; 2,241; 1,696 | 0.7; 0.5; 0.6 |

With the fixes, the queue was gone 30 to 50 s after the kill. The corrections were not counted.

The run at 1 TB was not repeated. Its bulk corrections were about a minute apart, so only the first fix applies to it.

## Attempts that failed

Each ran once or twice, beside other clusters. All ended with over 4,000 waiting reports.

| Variant | Reports a second, from 80 s after the correction | Offered |
|---|---|---|
| Fold the most fragmented view first, without pauses, from 25%, 50% or 200% of new rows | 41 to 112 | 94 to 118 |
| The same, and merges without pauses | 33 to 46 | 122 to 132 |
| Merges without pauses, and advances at priority 4 | 58 to 134 | 117 to 143 |
| No maintenance and no use of views, for 30 s | 89 to 93 | 95 |
| Charge a change for its estimated rows | No effect: the estimate of a filter on an expression is the square root of the table's rows | |

Eager folds made it worse, since their deleted rows and new segments must be merged too.
