# One damaged file discarded a whole replica from before a split

- **Found by:** The independent test of the recovery fixes.
- **Symptom:** One flipped bit in each shard's file of one table turned the plan `old disk` into `none`. After its acceptance, an intact
  table had 13,794 of 20,000 rows.
- **Cause:** A split reads every file, so a replica with a damaged one was no source.
- **Fix:** The plan is `damaged old disk`. After its acceptance, the node splits the replica without the damaged files.
- **Test:** `test_damaged_files_of_one_table_spare_the_rows_of_another` in `tests/replication/test_repeated_split_loses_rows.py`.
- **Cost:** The node reads the files once more. The tables of the damaged files lack those rows without an error.
