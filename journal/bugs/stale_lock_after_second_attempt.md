# After a bulk modification's second attempt, a removed version was changed again

- **Found by:** The independent test of rechecks.
- **Symptom:** A bulk `UPDATE` or `DELETE` had waited for a row whose holder only locked it or rolled back. An enclosing `UPDATE` then changed the old version again, where PostgreSQL
  raises 27000: one row became two, or a deleted row returned. A locking cursor that was declared earlier returned that version.
- **Cause:** The second attempt locks the contended rows before its plan. The session's row cache kept them as live and locked, although the plan removed them.
- **Fix:** The attempt clears the cache again after its plan.
- **Test:** `tests/writes/test_stale_lock_after_second_attempt.py`.
- **Cost:** A later foreign key check of the transaction asks the nodes again for the keys that the attempt has locked.
