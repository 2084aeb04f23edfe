# A recovery across a split divided a round-robin table differently (open)

- **Found by:** The independent test of the recovery fixes.
- **Symptom:** After `DROP COLUMN` of the distribution column, a resize and a recovery from a disk from before it, a table of 20,000
  distinct rows had 20,288, of which 19,520 were distinct. A resize from 1 to 2 nodes that was replaced by one to 4 had the same effect
  on any round-robin table.
- **Cause:** A split divides a table round-robin if its newest segment has no distribution columns. The old disk has other segments,
  and nothing recorded the decision. The layout did not record a shard's parent either, so an abandoned split was taken for a real one.
- **Fix:** `ClusterLayout::splits` records the source, the parts and the round-robin tables of each split, in the change that publishes
  it. A recovery repeats exactly that. It prefers the unsplit replica to the part of an abandoned attempt. A split also divides the
  whole table by origin once `VACUUM` has rewritten any of its segments, since the record has one rule for each table.
- **What no record can cover:** The splits of releases up to 0.3.0. The bucket ranges of a split into 2 and then 4 parts equal those of
  an abandoned and a real one, and `VACUUM` erases from the surviving parts which rule made them. But those parts still have the rows.
- **Fix for those splits:** The recovery reads the sibling shards (`row_attribution.h`). A candidate is a sequence of splits that the bucket
  ranges allow, of which the first k were by hash. It is refuted if it gives the lost part a row that a sibling has. The part takes the rows
  of all remaining candidates, or all rows if none remains, except those of which a sibling has that version or a later one. The real division is never refuted, so
  no row is lost, and the exclusion prevents duplicates.
  - Two lost parts could take the same row, so they are recovered in turn, after any sibling that has a source of its own.
  - A sibling that was recovered without a source or from an unsplit disk may have assigned the row ids again. Its rows refute nothing, and exclude only rows
    with equal values. The first version treated every sibling with an accepted loss so, and the independent test of it got 765 duplicates among 20,000 updated
    rows. The layout now lists the losses after which a shard continued with its own replica (`continued_fences`).
  - A split by origin can leave all rows of a small table in the lost part, and then no segment shows that the table is round-robin.
    `mppctl` therefore lists the round-robin tables with a dropped column, and the layout keeps that list. If no segment names the former
    distribution columns, the real division is no candidate, and a refutation counts only with 32 runs of origins for each part.
  - Rejected: exclusion alone, which would bring back every row that a sibling has deleted, also in tables whose division is certain.
- **What remains undecidable:** A row that no sibling has, and that only some remaining candidates give to the part, was either lost or
  deleted. It is kept, and the command announces that deleted rows may return
  (`test_rows_that_other_shards_have_deleted_do_not_return`, an expected failure). Likewise, an updated row of a sibling that
  may have assigned its origin again is either a later version of the disk's row or another row. Both are kept, as announced
  (`test_rows_that_a_sibling_from_an_unsplit_disk_has_updated_occur_once`, also an expected failure, with about 1,250 such rows of 17,500).
- **A loss with `--force`:** That option continued without the list of a database that allows no connections, and a table of 100 rows there had 95
  (`test_force_loses_no_row_of_a_database_without_connections`). Keeping every row is no fix: without the catalog, a table whose sibling is empty may still be hashed, and would get deleted rows
  in a shard where no key lookup finds them. The command now refuses until the database can be listed or is dropped.
- **A gap in the first fix:** A disk on which `VACUUM` had cleared the distribution columns could not repeat a split by hash, which other
  replicas had made, and the guard no longer applied. The segments still store the dropped column, so the record now also has the columns of
  each hashed table.
- **Tests:** `tests/replication/test_repeated_split_loses_rows.py`; `SplitHistoryTest.RepeatsTheRecordedSplitsAndNoAbandonedOne` is seeded.
  So is `RowAttributionTest`, which compares with real splits.
- **Cost:** The layout grows by about 25 bytes for each split, and by 8 for each round-robin and about 16 for each hashed table that a split has met.
  A recovery across an unrecorded split reads the siblings' round-robin tables once, and its first part can get the rows of the other lost ones.
