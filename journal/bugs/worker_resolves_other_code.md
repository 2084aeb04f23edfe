# A duplicate committed through the cast of a concatenation, or a schema that the owner may not use

- **Found by:** The independent test of the fix of [unfollowed_code_admits_duplicate](unfollowed_code_admits_duplicate.md). No release has these bugs.
- **Symptom:** A writer without SELECT committed a duplicate if a SQL-standard body had `text || value` and the value's cast relied on an overload, or if the function's
  own path had a schema with an overload on which the table's owner lacked `USAGE`.
- **Cause:** Only casts to `json` counted for a stored body, although built-in SQL functions cast to `text`. PostgreSQL silently omits a schema from the path of a role that may not use it.
- **Fix:** All casts between the types in use count. The worker fails when it enters a function whose path has a schema that only the writer may use.
- **Test:** `tests/clients/test_worker_resolves_other_code.py`.
- **Cost:** The table's owner needs `USAGE` on those schemas even if the function uses none of their objects.
