# A cut-off coordinator reported a lost commit as committed

- **Found by:** The independent test of the coordinator and its standby, and the history check
  (`xact_status_before_promotion`).
- **Symptom:** `pg_xact_status` gave a superuser `committed`, and `aborted` after the promotion.
- **Cause:** Every query without a table counted as a monitoring query.
- **Fix:** Such a query may call only listed volatile functions without a confirmation.
- **Test:** `tests/transactions/test_commit_fence.py`, `test_volatile_functions_need_a_confirmation`.
