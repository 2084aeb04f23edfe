# After a split, READ COMMITTED failed with 40001 on a deleted row

- **Found by:** The seeded test of row locks after concurrent changes.
- **Symptom:** A statement or locking cursor met a row that another transaction had deleted after its snapshot and before a split. It failed with 40001, where PostgreSQL skips the row. No data was wrong.
- **Cause:** The [fix for a lost update](split_loses_update.md) marked all deleted versions as moved, because a later version with another distribution key may be in another part.
- **Fix:** For each part, the split collects the origins of the deleted versions that a snapshot may see, and those of the successors that are live or have moved. It marks only the
  versions whose origin is in the first set of one part and in the second set of another. The sets are cached with each segment's digests. No format changes.
- **Rejected:** The stamps of key updates would give the candidates without reading a column, but also have the updates of other keys, and lack those before cluster version 7.
- **Limit:** A recovery still marks all deleted versions of a table if it omits a damaged segment, or has no record of the split.
- **Test:** `test_locks_after_a_change_of_the_replicas` and the seeded `test_split_takes_only_deleted_rows_for_deleted` in `tests/writes/test_row_lock_histories.py`. The latter also fails if no version is marked.
- **Cost:** A split reads the origins of each segment with recent changes, again in each round in which it has new deletions. It keeps one roaring set entry for each retained old or updated version. Not timed.
