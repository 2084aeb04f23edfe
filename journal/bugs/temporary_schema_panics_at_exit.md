# A committing session with a temporary table panicked when its postmaster died

- **Found by:** The review of the fixes for elections.
- **Symptom:** The log of a killed coordinator had PANIC "cannot abort transaction, it was already committed". No commit was lost.
- **Cause:** Exit handlers run newest first. PostgreSQL adds one for the temporary schema, which aborts the transaction, after
  the handler that ends a committing process.
- **Fix:** The next commit installs that handler again.
- **Test:** `test_postmaster_death_during_the_wait_for_the_standby_is_no_panic` in `tests/standby/test_standby.py`.
