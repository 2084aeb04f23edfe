# A change scan in an open transaction can read a renamed column (open)

**Found by.** The fix of `change_scan_reads_renamed_column`.

**Symptom.** A `READ COMMITTED` transaction is open, and has no lock on the table. Another one renames a column, gives its name to a
second column, and commits. The next statement's `(data).name` reads the former column if the session has the row type cached, and the
statement takes its first new lock between resolving that field and planning, as for a subquery in `WHERE`.

**Cause.** The parser resolves the field from the outdated type cache. The later lock refreshes the cache, so the planner no longer has the
parsed name, and the rename precedes the statement's snapshot.

**Fix.** None. PostgreSQL has no hook before parse analysis. Failing on every invalidation during a statement was rejected, since it
cannot be told from the session's own DDL. `LOCK TABLE ... IN ACCESS SHARE MODE` before the scan avoids the bug.

**Test.** `tests/queries/test_change_scan_types.py`: `open_transaction_reads_no_renamed_column`, a strict expected failure.
