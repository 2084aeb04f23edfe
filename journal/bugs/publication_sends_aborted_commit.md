# A subscriber received a commit that the promotion aborted

- **Found by:** The independent test of leads under faults.
- **Symptom:** The subscriber kept 100 rows that the cluster never had.
- **Cause:** Logical decoding reads locally flushed WAL. `synchronized_standby_slots` would cover
  only failover slots.
- **Fix:** The WAL sender waits for the standby before each change, and the decoding functions
  before their first row.
- **Test:** `tests/transactions/test_commit_fence.py`, `test_publication_sends_only_what_the_standby_has`.
