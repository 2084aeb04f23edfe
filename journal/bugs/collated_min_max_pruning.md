# min and max skipped rows by bytewise bounds

- **Found by:** The independent test of plans and operators.
- **Symptom:** With an ICU collation, the result was not the extreme, from 10,000 rows on.
- **Cause:** The scan's threshold ignored the aggregate's collation.
- **Fix:** Such an aggregate has no threshold, and reads all row groups.
- **Test:** `test_extremes_skip_no_row_group` in `tests/queries/test_collated_extremes.py`.
