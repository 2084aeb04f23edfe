# History ignored columns that were replaced in a detached partition

**Found by.** The independent test of bugs that similar systems have had. Cases: `history_of_reattached_partition`.

**Symptom.** A partition was detached, got a new column under an old name, and was attached again. Past reads had NULL in that column, and
the feed missed its change.

**Cause.** A partition's columns are matched with its parent's by their current names.

**Fix.** A past member whose link is newer than the snapshot raises 55000 if a column was dropped or renamed since. `ATTACH PARTITION`
updates every column's catalog row, so `RENAME COLUMN` now also updates that of `tableoid`, as a trace. Refusing every renewed link was
rejected: new bounds alone lose no history. Recording each partition's column map would not fit the list of snapshots.

**Test.** `tests/transactions/test_past_tables.py`: `other_table_or_columns_have_no_history`, `same_columns_keep_the_history`.

**Cost.** One catalog update for each table of a `RENAME COLUMN`. A rename by release 0.3.0 has left no trace.
