# History ignored a parent's rename while a partition was detached

**Found by.** The independent test of the fixes to time travel. Cases: `parent_rename_hides_changes`.

**Symptom.** A past read had 0 or another column's value instead of 100, and the feed was empty.

**Cause.** Only the reattached partition was checked for dropped and renamed columns. `ALTER TYPE ... RENAME ATTRIBUTE`, which accepts a
table and cascades to typed tables, left no trace.

**Fix.** Columns are matched by the names in the scanned table and in the member, so both are checked. `RENAME ATTRIBUTE` leaves the trace
of `RENAME COLUMN`, also in typed tables and their descendants.

**Test.** `tests/transactions/test_past_tables.py`: `other_table_or_columns_have_no_history`.

**Cost.** `RENAME ATTRIBUTE` of a composite type scans `pg_class` once more.
