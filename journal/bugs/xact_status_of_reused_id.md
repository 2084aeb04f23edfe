# pg_xact_status described another transaction

- **Found by:** The independent test of the coordinator and its standby, and the test of leads under
  faults.
- **Symptom:** After a promotion or a crash (`xact_status_after_crash`), lost heap transactions were
  reported as committed.
- **Cause:** Only distributed writes kept their ids from being assigned again.
- **Fix:** An id is made unique before a row or notice leaves its transaction. That needs a flush
  only at the start of a block of ids, and then fails with 08006 while the standby is cut off.
- **Test:** `tests/transactions/test_transaction_ids.py`, `test_id_that_a_client_has_seen_is_not_assigned_again`
  and `test_id_that_a_cut_off_coordinator_has_shown_is_not_assigned_by_its_successor`.
