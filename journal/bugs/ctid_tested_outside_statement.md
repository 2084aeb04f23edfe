# A walk over ctid blocks that no statement shows misses rows (open)

- **Found by:** The fix of [ctid_ranges_miss_rows](ctid_ranges_miss_rows.md).
- **Symptom:** A client that assumes that all blocks are below the table's size still misses rows without an error if it:
  - tests the ctids after it has fetched them, stored them in a table, or returned them from a function that PostgreSQL could not inline;
  - subtracts an open range from the table with `EXCEPT` or `NOT EXISTS`;
  - tests or returns a view's ctid column in a SQL set function that has no `tid` parameter or result of its own, and no cast to `tid` or `point`;
  - sends invented ctids for equality, which look like those of deleted rows;
  - ends its last range below the current size, because the table has grown. That needs another session to have read the size again, and
    the range to come from a session that has not read it.
- **Cause:** Block numbers exceed the size, and these statements equal those of correct clients.
- **Fix:** None. That file lists the designs in which ctids and size would agree, and why each was rejected.
- **Test:** `test_block_range_of_copied_ctids_misses_no_row` in `tests/queries/test_ctids.py`, an expected failure.
