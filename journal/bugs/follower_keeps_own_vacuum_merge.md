# A follower kept the file of its own VACUUM

**Found by** an intermittent failure of `test_both_replicas_keep_all_rows_and_concurrent_updates`. With random pauses of
the nodes it repeated in 1 of 150 runs.

**Symptom.** Two replicas had different files for the same rows for good. No row was wrong, but a returning node had to
copy that file, and a lost one had no twin.

**Cause.** `VACUUM` merges on every replica. A follower that had already adopted the leader's file could merge it again,
and its cursor was past that file.

**Fix.** After a `VACUUM`, the node compares all of its leaders' segments again.

**Cost.** One listing of the leaders' large segments for each `VACUUM`.

**Test.** `tests/storage/test_parallel_maintenance.py`: `test_follower_adopts_again_after_its_late_vacuum`.
