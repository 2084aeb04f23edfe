# An empty table hid a dropped one of its name

**Found by.** The follow-up of earlier tests' leads. Cases: `empty_table_hides_dropped_table`.

**Symptom.** After a staging table had got the dropped table's name, the restore had 0 rows instead of 2.

**Cause.** The existing table took precedence if its storage existed in the snapshot.

**Fix.** If the name denotes several tables, each is cloned in a subtransaction until one has rows.

**Test.** `tests/transactions/test_clone_sources.py`: `only_a_table_with_past_rows_hides_a_dropped_one`.

**Cost.** An empty candidate is created and rolled back.
