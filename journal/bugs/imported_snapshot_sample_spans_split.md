# Transactions with one snapshot got different REPEATABLE samples across a split

- **Found by:** The independent test of the fix of [imported_snapshot_walk_spans_split](imported_snapshot_walk_spans_split.md).
- **Symptom:** Two importers of a snapshot sampled different rows with the same seed, without an error.
- **Cause:** A sample depends on the rows' locators, but only a selected `ctid` was checked.
- **Fix:** A `REPEATABLE` sample counts as one, and fails with 40001 after the split, as within one transaction.
- **Test:** `tests/queries/test_imported_snapshot_sample_spans_split.py`.
- **Cost:** The extraction must be repeated with a new snapshot.
