# A backlog sustained an overload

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
- **Test:** `test_plans_follow_the_backlog_during_an_advance` in `tests/derived/test_maintenance_delays.py`.
- **Cost:** Reports get less of the nodes while a large advance runs. The run at 1 TB was not repeated.
