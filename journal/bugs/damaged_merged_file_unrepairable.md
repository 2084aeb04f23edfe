# A damaged file could not be repaired from a replica that had merged its rows differently

**Found by.** The independent test of leads under faults.

**Symptom.** One bit of a file from a small merge was damaged, and the other node was restarted as
planned. Its copy failed for ever, and the table raised XX001, although that node had all rows.

**Cause.** Each replica runs its own small merges, so their files have different content keys, and a
copy reused local files only by that key.

**Fix.** The source of a damaged file sends its row ids, and the target rebuilds the segment from
the rows with those ids in its old replica. That also works if the table has changed since. Taking
whole tables from the stale replica was rejected, because no record proves that it has missed no
commit. The repair needs the row ids: consecutive ones, or an intact footer and row id column.

**Test.** `test_damaged_file_is_rebuilt_from_differently_merged_ones` in
`tests/test_replica_durability.py`.
