# A client that assumes a heap's offsets can miss rows (open)

- **Found by:** The fix of [ctid_tested_outside_statement](ctid_tested_outside_statement.md).
- **Symptom:** A client that ends a block at offset 291 misses that block's rows, and one that enumerates the offsets up to 291 finds none.
  A statement that reads the ctid and compares it with an offset from 227 to 32,768 raises 0A000. There is no error if the
  client tests stored or fetched ctids, tests the offset as a number, joins with stored invented ctids, reads a parent or union that also has a heap table, or stops at a lower offset.
- **Cause:** A block has thousands of rows.
- **Fix:** None exists while `pg_relation_size` reports a table's bytes, as the manual of 0.3.0 promises. At 291 rows in 8,192 bytes, a row
  needs 28 bytes, and many compressed rows take fewer.
- **Attempt:** The same mapping was built with the offsets 1 to 280 and without any check. Its ctids are those that a heap could have, but
  `pg_relation_size` then overstates every table, and a walk has more ranges, each of which scans the table. It was undone. On two data nodes:

  | Table | Bytes | `pg_relation_size` | With a heap's offsets |
  |---|---|---|---|
  | 1,000,000 integers with their MD5 | 17.6 MB | 17.6 MB | 215 MB |
  | 1,000,000 rows of three integers | 3.2 MB | 3.2 MB | 215 MB |
  | 1,000,000 consecutive integers | 0.08 MB | 1.8 MB | 215 MB |
  | 100,000 replicated rows | 3.6 MB | 3.6 MB | 41 MB |
  | 10,000 rows after 100 updates each | 0.4 to 0.5 MB | 7.1 MB | 827 MB |
  | A walk over the first in steps of 1,000 blocks | | 3 ranges | 27 ranges |

- **Test:** `test_offset_range_of_copied_ctids_misses_no_row` in `tests/queries/test_ctids.py`, an expected failure.
