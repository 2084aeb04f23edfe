# VACUUM could not end the stop limit of transaction ids

- **Found by:** The independent history check.
- **Symptom:** The dispatcher exited every second, so the hold on `pg_xact` never advanced.
- **Cause:** Each round of the resolver assigned an id.
- **Fix:** At the limit, a checkpoint makes the last id durable instead.
- **Test:** `tests/transactions/test_transaction_ids.py`, `test_vacuum_ends_the_stop_limit_of_transaction_ids`.
