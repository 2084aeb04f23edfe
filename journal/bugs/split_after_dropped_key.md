# A split lost and duplicated rows of a table whose distribution column was dropped

**Found by.** The independent test of the data nodes.

**Symptom.** After DROP COLUMN of the distribution column, a VACUUM that had reached only some
replicas, and a resize, up to 184,791 of 6 million rows were missing and as many duplicated. All
replicas were `synchronized`.

**Cause.** A split divided each segment by the distribution columns that this segment names. VACUUM
clears them on each replica separately, so one replica divided by key and the other by origin. Each
part was then read or copied from either, and both had the same content key.

**Fix.** The last round returns, for each table, the rule that it used and a digest of the live row
ids of each part. The controller publishes the split only if all replicas agree. If they have the
same rows in different parts, the next attempt divides that table by origin everywhere. If they have
different rows, as an earlier split may have left them, the shard is not split and `mpp.balance`
names the storage. A content key now includes the rule, and a copy reuses a local file only if its
row count and row id range match too. Keeping the distribution columns through VACUUM was rejected:
it leaves replicas that already disagree. The cost is one more read of the row id column, and
version 3 of the node protocol.

**Test.** `test_vacuum_of_only_some_replicas_loses_no_row` in `tests/replication/test_split_races.py`, and
`ShardControllerTest.SplitIsPublishedOnlyIfAllReplicasHaveTheSameParts`.
