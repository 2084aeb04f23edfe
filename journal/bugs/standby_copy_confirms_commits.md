# A copy of the standby confirmed commits

- **Found by:** The independent test of the coordinator and its standby.
- **Symptom:** A copy that ran with `mpp.role=none` took the replication slot. The real standby was
  promoted without 200 commits.
- **Cause:** A name, which a copy shares, identified the standby.
- **Fix:** Each run of the standby has a random token, which it sends in its stream and in its
  status. Only a stream with the token of the server at the partner's address confirms commits.
- **Test:** `tests/transactions/test_commit_fence.py`, `test_copy_of_the_standby_confirms_no_commit`.
