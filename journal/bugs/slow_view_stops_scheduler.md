# One task stopped the maintenance of all other objects

- **Found by:** The independent tests of access rules and of overload (`slow_view_stops_scheduler`, `queued_fold_stops_advances`).
- **Symptom:** One row that made a view's regular expression backtrack stopped all advances of the database. A view with a queued
  fold was never advanced while the builder had other advances.
- **Cause:** The one scheduler ran advances without a timeout. The one builder ran folds last, and an object could have only one
  request.
- **Fix:** An object has a request of each kind, and up to four builders serve them in order. Long tasks leave one builder to the
  short ones. When a request has waited 10 s, the launcher cancels the newest task that has exceeded its timeout. That timeout
  grows with each attempt, because a fixed one would never let a large build end.
- **Test:** `test_slow_tasks_and_queued_fold_stop_no_advance` and `test_terminated_builder_releases_its_task` in
  `tests/derived/test_maintenance_delays.py`.
- **Cost:** A database uses two worker slots while it has advances, and up to five. A canceled task loses its work.
