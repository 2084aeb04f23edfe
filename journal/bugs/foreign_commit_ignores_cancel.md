# A COMMIT that waited for a foreign server ignored a cancel

**Found by** the independent test of the fixes for foreign tables and snapshots.

**Symptom.** With a standby, the session kept its locks for as long as the remote commit waited. No release has this
bug.

**Cause.** The early callback for the votes also began the wait for the standby, which defers cancels.

**Fix.** That step is in the permanent callback, which follows the foreign commits.

**Test.** `tests/standby/test_foreign_commits.py`.
