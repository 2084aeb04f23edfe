# SELECT DISTINCT with ORDER BY fails for citext and ltree

- **Found by:** The independent test of clients.
- **Symptom:** `SELECT DISTINCT email FROM users ORDER BY email` fails with 08P01, "plan node is malformed".
- **Cause:** DISTINCT groups such a value by a derived key, and returns the value in a new column. The sort
  still read the old one.
- **Fix:** The sort keys get the new column too. 22,500 random queries over 23 such types then showed no difference.
- **Test:** `test_extensions_run_on_the_nodes` in `tests/queries/test_user_functions.py`.
