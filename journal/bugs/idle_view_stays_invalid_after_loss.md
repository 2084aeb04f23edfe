# An idle cluster does not rebuild its views after an accepted data loss

**Found by** the independent test of the fixes for loads and derived tables

**Symptom.** After `mppctl recover-shard --accept-data-loss`, a view stayed `invalid` until the next commit. Queries
read the base tables.

**Cause.** The scheduler skipped a view that had absorbed all commits, and the acceptance is no commit.

**Fix.** The scheduler also checks a view when the shard map has a new fence.

**Test.** `tests/replication/test_idle_view_after_loss.py`.
