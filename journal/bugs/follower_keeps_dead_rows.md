# A follower never reclaimed deleted wide rows

**Found by.** The independent test of the data nodes.

**Symptom.** A shard had 2 kB on its leader and 30 MB on its follower, without any snapshot.

**Cause.** The surviving bytes were estimated from the mean row width, so the rewrite counted as
large, and only the leader ran it. Its output was small, so the follower did not adopt it.

**Fix.** Every replica rewrites a segment with up to 8,192 surviving rows itself, whatever their
estimated size.

**Test.** `test_follower_reclaims_deleted_wide_rows` in `tests/replication/test_replica_durability.py`.
