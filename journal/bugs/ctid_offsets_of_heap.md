# A client that assumes a heap's offsets can miss rows (open)

- **Found by:** The fix of [ctid_tested_outside_statement](ctid_tested_outside_statement.md).
- **Symptom:** A client that ends a block at offset 291 misses that block's rows, and one that enumerates the offsets up to 291 finds none.
  A statement that reads the ctid and compares it with an offset from 227 to 32,768 raises 0A000. There is no error if the
  client tests stored or fetched ctids, tests the offset as a number, joins with stored invented ctids, or stops at a lower offset.
- **Cause:** A block has thousands of rows.
- **Fix:** None exists while `pg_relation_size` reports a table's bytes, as the manual of 0.3.0 promises. At 291 rows in 8,192 bytes, a row
  needs 28 bytes, and many compressed rows take fewer.
- **Test:** `test_offset_range_of_copied_ctids_misses_no_row` in `tests/queries/test_ctids.py`, an expected failure.
