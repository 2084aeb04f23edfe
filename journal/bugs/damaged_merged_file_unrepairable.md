# A damaged file could not be repaired from a replica that had merged its rows differently

**Found by.** The independent test of leads under faults. The review of the first fix showed it for
a missing or truncated file (`lost_file_with_stale_replica`).

**Symptom.** One bit of a file from a small merge was damaged, and the other node was restarted as
planned. Its copy failed for ever, and the table raised XX001, although that node had all rows.

**Cause.** Each replica runs its own small merges, so their files have different content keys, and a
copy reused local files only by that key.

**Fix.** Followers adopt every file of their leader, also that of a small merge, so the keys soon
agree. For a file that is newer, the source sends its row ids if they are consecutive or still
readable, and the target rebuilds the segment from the rows with those ids in its old replica.
Taking whole tables from the stale replica was rejected, because no record proves that it has missed
no commit. The cost is one more transfer for a small merge of over 512 kB.

**Test.** `test_damaged_file_is_rebuilt_from_differently_merged_rows` and
`test_lost_file_of_a_small_merge_is_taken_from_a_stale_replica` in
`tests/test_replica_durability.py`.

**Still open.** A file that was merged after the other replica had left, and is then lost with its row
ids, is not rebuilt. Taking the stale rows in its range of row ids proves nothing: an update that has
committed meanwhile replaces rows without changing their number.
`test_lost_file_is_rebuilt_from_differently_merged_rows` is expected to fail.
