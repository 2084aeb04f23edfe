# A damaged file of a copy fails the queries of its table

- **Found by:** The independent test of damaged files.
- **Symptom:** With a zeroed storage file of a copy, queries of the intact table, `DROP INDEX` and `REINDEX` raise XX001. A
  table whose own file is damaged cannot be dropped or truncated.
- **Cause:** Every use of the storage id raised the error.
- **Fix:** A damaged file makes the object invalid, and it is rebuilt. A drop or truncation without the storage id warns, and
  goes on.
- **Test:** `tests/derived/test_damaged_catalog_files.py`.
- **Cost:** The rows of such a storage stay on the data nodes, since nothing else records its id.
- **Cases:** `damaged_copy_file_blocks_table`.
