# A terminated session left its spill files

- **Found by:** The independent test of the fix of [insert_select_locks_reference_first](insert_select_locks_reference_first.md).
- **Symptom:** After `pg_terminate_backend` or `transaction_timeout`, a write's file of foreign key values stayed until the coordinator restarted.
- **Cause:** Only a destructor removed a spill file, and a FATAL error runs none.
- **Fix:** A session removes all its spill files at its exit, whatever has created them. The first version missed those of a query's operators, as its independent test showed.
- **Test:** `tests/writes/test_reference_spill_outlives_session.py` and `test_query_spill_outlives_session.py`.
- **Cost:** A session that has run a query lists one directory at its exit.
