# A table that became a heap had no TOAST table

- **Found by:** The independent test of clients and connectors.
- **Symptom:** A restore left a heap table with a value over 8 kB empty.
- **Cause:** A rewrite creates a TOAST table only if the original has one.
- **Fix:** It is created when the transient heap is.
- **Test:** `tests/ddl/test_implicit_rewrites.py`.
