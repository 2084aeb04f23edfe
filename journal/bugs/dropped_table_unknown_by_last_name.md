# A dropped table was found by an earlier name and owner

**Found by.** The independent tests of time travel and of access rules. Cases: `dropped_table_unknown_by_last_name`,
`former_owner_restores_dropped_table`.

**Symptom.** After a rewrite, a rename or a new owner, and a drop, only the former name worked, and only the former owner could restore the
rows.

**Cause.** Both came from the record of the snapshot's storage, which precedes the first retirement.

**Fix.** The drop of a table with retired storages adds a record of its name and owner. Without one, the table's newest record counts. The
former name still works, with a lower precedence.

**Test.** `tests/transactions/test_clone_sources.py`: `dropped_table_has_its_last_name`; `tests/transactions/test_past_access.py`:
`last_owner_restores_a_dropped_table`.

**Cost.** One index lookup for each dropped table. Release 0.3.0 deletes the new record as expired.
