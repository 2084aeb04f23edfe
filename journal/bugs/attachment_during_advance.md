# An advance recorded a partition that it had not read

- **Found by:** Reading the code for [cursor_reads_attached_partition](cursor_reads_attached_partition.md).
- **Symptom:** After an `ATTACH PARTITION` at REPEATABLE READ during an advance, the view lacked the rows of that
  partition for good.
- **Cause:** The new base got the current partitions, which were compared only with the old base. Such an attachment
  does not wait for the advance.
- **Fix:** `record_base` compares them with the scanned ones, and raises 40001. The worker repeats the advance.
- **Test:** `tests/derived/test_older_snapshots.py`: `test_attachment_during_an_advance`.
- **Cost:** None.
