# A damaged page without records ended the engine at each write

**Found by.** The independent review of the fix of `damaged_small_segment`.

**Symptom.** After damage to a free page of a record table's TOAST table, 15 of 16 inserts of 4,000 rows failed
with 08006, also after a restart and with mirrors. No table was reported as corrupt.

**Cause.** The start read only the pages with live records. The free space map then sent each large record
to the damaged page, and an error in a write ends the engine.

**Fix.** The start also reads all pages of the TOAST table and its index. A write that still meets damage, such
as an index page of zeros, verifies both tables, replaces the failed one by the other and is repeated.

**Test.** `test_damaged_page_without_records_fails_no_write` in `tests/storage/test_store_damage.py`.
