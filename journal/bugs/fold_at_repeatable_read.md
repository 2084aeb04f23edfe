# A fold at REPEATABLE READ doubled the transaction's totals

- **Found by:** The independent tests of view matching and of derived tables.
- **Symptom:** After `mpp.fold_view()`, the transaction's sums were doubled, or included later commits.
- **Cause:** The fold replaced the rows of the latest snapshot and recorded no base, so the older snapshot read both
  sets of rows.
- **Fix:** At that level a fold advances first. The transaction then gets 40001, or reads the tables if the new base has
  a commit that it does not see.
- **Test:** `tests/derived/test_older_snapshots.py`: `test_fold_at_repeatable_read_after_a_fold`,
  `test_fold_at_repeatable_read_after_an_advance`.
- **Cost:** One advance.
- **Cases:** `fold_at_repeatable_read`.
