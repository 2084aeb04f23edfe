# A changed setting is refused although the result does not depend on it (open)

- **Found by:** The project's known issues.
- **Symptom:** 55000 or 0A000 if a filter passes a column to a stable function, and `search_path` or the role changes between two
  rows. Any setting has that effect if the function has dynamic SQL, reads a foreign table or one with row security, or is in another
  language. [Views](function_with_view_refuses_changed_setting.md) no longer count.
- **Cause:** The rows are computed in advance, and what such a function reads is unknown ([setting-guard](../setting-guard.md)).
- **Tried and undone:** Planning each `DECLARE` as if it changed all settings, so that PostgreSQL's executor evaluates its filters at
  each fetch. The test passed, but a grouped cursor over 3 million rows with a filter on the date took 493 to 569 ms instead of 8 to
  20 ms (three runs each, on a busy machine). Limiting that to users' functions would still move each cursor over a table with such
  a policy to the coordinator. Neither form covers a trigger or a client's portal, whose plans look like any other.
- **Test:** `test_function_with_dynamic_sql_ignores_another_setting` in `tests/queries/test_function_properties.py` is an expected failure.
