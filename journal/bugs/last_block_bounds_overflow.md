# The bounds of a short last block overflowed

- **Found by:** The independent check of the promises under faults (`last_block_bounds_overflow`), and a review (`block_bounds_overflow_duplicates_key`).
- **Symptom:** After 129 timestamps of 2026, one of 1900 matched `>= '2026-01-01'`. `DELETE` removed it, and a primary key
  accepted it twice.
- **Cause:** `IntegerStream::get_block_bounds` evaluates a block's line at the index 63. The encoder keeps the product of slope and
  index within 64 bits only for the rows that exist, so it wrapped for a last block of a few distant values.
- **Fix:** The product has 128 bits. Segments are intact and need no rewrite. `docs/upgrade.md` has a query for the duplicate keys.
- **Tests:** `integer_filter_test.cc` compares the filters of all five encodings with their decoded values, for 1,500 seeds
  and each instruction set. `tests/queries/sql_cases/distant_value_in_last_block.sql`, and
  `test_documented_query_finds_duplicate_keys`, whose duplicate release 0.3.0 inserts.
- **Cost:** One wider multiplication for each tested block; not measured.
