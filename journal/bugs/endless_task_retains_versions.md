# A task without end retained old row versions without a limit

- **Found by:** The review of the fix for `slow_view_stops_scheduler`.
- **Symptom:** While a view's expression ran without end, the view stayed `valid`, and `mpp.view_retention_limit` did not apply.
- **Cause:** The limit expected the next advance to release the base, and ignored the snapshot of the task. A task was canceled only for a waiting one.
- **Fix:** The scheduler cancels a task that is past its first timeout if its snapshot retains more than the limit. The failure suspends the
  view, and the limit then releases the base. A long advance after one large change is normal, so the base counts only after 100 intervals.
- **Test:** `tests/derived/test_endless_tasks.py`, which also covers the cancellation for a worker slot.
- **Measured:** With two worker slots and two endless tasks, the view of a third database was advanced after 88 s, in one run. The delay grows
  with the timeout of each further attempt. The default settings have 29 slots.
- **Cost:** A build during which more than the limit is deleted or updated fails, with that reason in `last_error`, and is repeated later.
