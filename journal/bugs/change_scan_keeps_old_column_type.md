# A change scan read a column as its former type

**Found by.** The independent tests of time travel and of access rules, and the code review. Cases: `change_scan_keeps_old_column_type`,
`change_view_stale_type_crashes`, `cached_query_of_feed_view_keeps_old_type`, `cached_change_scan_keeps_old_collation`.

**Symptom.** 12.34 arrived as 1234, `min` used a former collation, and a `bigint` that was read as `text` crashed the coordinator.

**Cause.** The parser resolves `(data).column` without a lock on the table, and the planner made a `Var` of the parsed type. A cached query
of a view was never analyzed again, because calls were tracked before the rewriter.

**Fix.** The planner locks the table of each call, and compares every selected field's type, modifier and collation with its column. A
difference or a dropped table raises 40001 and invalidates the statement. Analysis tracks the row type of each selected field, which covers
views, rules and policies.

**Test.** `tests/queries/test_change_scan_types.py`.

**Cost.** A scan that waits for such DDL must be retried. PostgreSQL has no hook before parse analysis, where the lock could be taken.
