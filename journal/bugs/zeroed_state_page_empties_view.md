# An incremental view is empty after a zeroed page of the state table

- **Found by:** The independent test of damaged files.
- **Symptom:** A query of the view returns no rows and no error.
- **Cause:** Only its state row identified the view, so the query scanned the materialized view's own empty storage.
- **Fix:** The security label identifies it too, and a view without a state row reads its sources. `REFRESH` and `REINDEX`
  register the object again. A lookup compares the row's key, because an old index entry can point to the new row of another
  object.
- **Test:** `tests/derived/test_damaged_catalog_files.py`.
- **Cost:** One lookup of a label for each plain materialized view that a query names.
- **Cases:** `zeroed_state_page_empties_view`.
