# An advance lost a new minimum or maximum

- **Found by:** The independent tests of view matching and of derived tables.
- **Symptom:** After an `UPDATE` from NULL to a new maximum, the next advance stored nothing, and the view kept the old
  maximum for good.
- **Cause:** `merge_signed_rows` dropped a group whose counts and sums cancel, although it had an extreme.
- **Fix:** A group is empty only if its extremes are NULL too. The upgrade rebuilds all views.
- **Test:** `tests/derived/test_rewrite_properties.py`: `test_advance_stores_an_extreme_whose_counts_cancel`.
- **Cost:** None.
- **Cases:** `advance_drops_extreme`, `advance_loses_new_extreme`.
