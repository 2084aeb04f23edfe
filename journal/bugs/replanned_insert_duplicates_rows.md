# INSERT ... SELECT stored rows twice

- **Found by:** The independent test of SQL leads and plain use.
- **Symptom:** The statement stored 50,047 rows and reported 30,000, after an underestimated broadcast
  had restarted it.
- **Cause:** A node whose join has no build rows does not wait for the broadcast, and had written its
  rows. Nothing rolled them back.
- **Fix:** `EngineScan` runs every destination in a subtransaction if the plan can restart. That costs
  one subtransaction id.
- **Test:** `test_replanned_insert_stores_each_row_once` in `tests/queries/test_repeated_evaluation.py`.
