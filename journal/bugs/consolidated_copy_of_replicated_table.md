# The copy of a replicated table lost rows in a consolidated slice

- **Found by:** The independent test of copies and the life cycle of derived tables.
- **Symptom:** From 9 nodes on, a join read only the part of the copy that the slice's few nodes store. An advance could
  store such totals.
- **Cause:** Consolidation took the placement from the source table, but a copy is always hashed.
- **Fix:** It tests the scan's `is_replicated`. No other pass after the choice of copies relies on the table's
  placement.
- **Test:** `tests/derived/test_rewrite_properties.py`:
  `test_consolidated_slice_reads_the_whole_copy_of_a_replicated_table`.
- **Cost:** Such a slice has one more exchange.
- **Cases:** `consolidated_copy_of_replicated_table`.
