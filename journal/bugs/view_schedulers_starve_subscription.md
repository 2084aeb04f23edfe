# Idle view schedulers kept a subscription from starting

- **Found by:** The independent test of pipelines (`view_schedulers_starve_subscription`).
- **Symptom:** With a view in each of 37 databases, a subscription never applied a row.
- **Cause:** The schedulers filled `max_worker_processes`, and released a slot only for another maintenance worker.
- **Fix:** The launcher leaves `max_logical_replication_workers` + 4 slots to PostgreSQL, but at most half.
- **Test:** `test_workers_leave_slots_for_postgresql` in `tests/derived/test_maintenance_delays.py`.
- **Cost:** With the default settings, the databases take turns from 29 workers on, and not from 37.
