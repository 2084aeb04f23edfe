# A damaged file could not be repaired from a replica that had merged its rows differently

**Found by.** The independent test of leads under faults. The review of the first fix showed it for
a missing or truncated file (`lost_file_with_stale_replica`).

**Symptom.** One bit of a file from a small merge was damaged, and the other node was restarted as
planned. Its copy failed for ever, and the table raised XX001, although that node had all rows.

**Cause.** Each replica runs its own small merges, so their files have different content keys, and a
copy reused local files only by that key.

**Fix.** Followers adopt every file of their leader, also that of a small merge, so the keys soon
agree. For a file that is newer, the source sends its row ids, and the target rebuilds the segment
from the rows with those ids in its old replica. The first fix read the ids from the damaged file, so
it failed for a missing or truncated one. A file whose ids are not consecutive now has a second copy
of them in `mpp_row_ids`.

Rejected:

- Taking whole tables, or a range of row ids, from the stale replica. No record proves that it has missed
  no commit, and an update replaces rows without changing their number.
- Suspending merges while a replica is stale. A long outage would stop all compaction, and a merge just
  before the outage would still be exposed.
- Keeping the ids in the segment's record, which stays in memory.

**Cost.** One more transfer for a small merge of over 512 kB. A merged or split file needs two more
fsync calls, and its row id column once more on the disk: 0.9 bytes per row (4%) for two million rows
that were sorted by one of 365 days, and 2.4 bytes (5%) in a random order.

**Test.** `test_damaged_file_is_rebuilt_from_differently_merged_rows`,
`test_lost_file_is_rebuilt_from_differently_merged_rows` and
`test_lost_file_of_a_small_merge_is_taken_from_a_stale_replica` in
`tests/replication/test_replica_durability.py`.
