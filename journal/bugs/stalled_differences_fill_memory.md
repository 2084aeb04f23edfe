# The differences of stalled queries made all other operators spill

- **Found by:** The independent test of overload.
- **Symptom:** 40 open cursors on a copy reserved 829 MB of a limit of 256 MB, and used about 135 MB.
- **Cause:** A difference cannot spill, had a limit only for each query, and kept the reservation for twice its decoded size.
- **Fix:** It reserves its encoded size once it is built. While all differences of a node take half of its limit, that node sends only very
  small ones, and other queries read the table. A plan that sends no difference, as on one node, has only the limit for each query.
- **Test:** `tests/derived/test_stalled_differences.py`.
- **Cost:** Beside many stalled queries on a large backlog, reports use no copy.
