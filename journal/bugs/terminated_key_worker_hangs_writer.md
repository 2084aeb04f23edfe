# A writer hung after the worker of its index check was terminated

- **Found by:** The independent test of the index check's worker.
- **Symptom:** After `pg_terminate_backend` of the worker, the INSERT sometimes waited without a limit and kept the table's lock; otherwise it got 55000. No release has this bug.
- **Cause:** The muted worker sends no FATAL error, and signals the session before it detaches its error queue. A session that handled the signal between the two never looked again.
- **Fix:** The session waits for the postmaster's report of the worker's exit, and then reads the error queue. An exit without a message is 57P01.
- **Test:** `test_terminated_worker_fails_the_write` in `tests/clients/test_index_check_worker.py`. It checks the SQLSTATE; the hang itself took 20 to 1,140 attempts.
- **Cost:** None.
