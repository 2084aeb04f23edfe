# INSERT ... SELECT locked a referenced row while it waited for a duplicate key

- **Found by:** The independent test of concurrent corrections.
- **Symptom:** 40P01 instead of 23505, if the writer of that key then locked or deleted the referenced row. The victim could be the valid transaction.
- **Cause:** A plan that writes on the data nodes locked the referenced rows as their values arrived, before it checked its keys. PostgreSQL locks them at the statement's end.
- **Fix:** `WriteExecution` keeps the reported values, and locks their rows after its last write. That also covers parallel loads and bulk modifications.
- **Test:** `tests/writes/test_reference_lock_order.py`.
- **Cost:** The session keeps the values until then, beyond 16 MB in a temporary file; the independent test of the first version, which kept all in memory,
  measured 435 MB instead of 183 MB for 24 million rows. The locking no longer overlaps the load. 5 million rows with 200,000 referenced keys
  took 3.3 to 3.7 s before and 3.1 to 3.6 s after (three runs each, on a busy machine).
