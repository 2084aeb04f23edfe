# A backlog sustained an overload (open)

- **Found by:** The run with faults at 1 TB; the independent test of overload reproduced it on three cores
  (`backlog_sustains_overload`).
- **Symptom:** After one large correction, the reports' rate stayed below their arrivals, at half of the capacity, and the bases
  kept aging.
- **Cause:** The scheduler ran the first large advance itself, and updated no pending count meanwhile, so the optimizer read large
  backlogs as if they were empty. Admission assumed a small difference for every copy. The builder ran at priority 1, which is 10
  s in an admission queue of minutes, and folded between the advances.
- **Fix:** The scheduler only estimates and requests. A builder publishes the statistics at its base, so an advance needs no
  recount; after a restart, a count at the highest priority comes first. A copy's change scans carry the pending rows into
  admission. The priority of an advance rises with its backlog, and folds wait up to 30 s for such advances.
  Folds take turns, and under load use a fifth of the time.
- **Test:** `test_plans_follow_the_backlog_during_an_advance` in `tests/derived/test_maintenance_delays.py` covers the estimates. No test
  covers the priorities, the pauses of folds or the recovery, which depend on timings.
- **Cost:** Reports get less of the nodes while a large advance runs.
- **Open:** The bases were a few seconds old again within 50 s in every run, but the queue of reports did not always shrink. The machine had a
  load average of 50 to 190 on 32 cores, which changed during each run, so the runs neither prove the recovery nor rank the
  variants. They must be repeated on an idle machine, and so must the run at 1 TB. A further run of the first variant was overloaded before the correction.

| Priority of an advance; folds | Waiting reports at the end, and at the peak | The same, with the cluster at `nice -10` |
|---|---|---|
| 3, and 1 for each 20,000 rows per node; postponed by a backlog | 3,889; 3,889 | 89; 157 |
| 2, and 1 for each 100,000; the same | 751; 751 | 51; 169 |
| The same; also postponed and paused while queries are queued | 1,269; 1,269, after a first recovery | 173; 1,269 |
| The same; also one at a time without load (chosen) | About 4,500; 4,800 | 6,189; 6,391 |

The last row ran at the highest load. In both of its runs, the rate returned to about that of the arrivals.
