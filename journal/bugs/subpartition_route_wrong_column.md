# Rows were routed to subpartitions by the wrong column

- **Found by:** The independent test of clients and connectors.
- **Symptom:** Loads crashed the coordinator, or refused valid rows.
- **Cause:** The route used a subpartitioned table's column numbers as the root's.
- **Fix:** Key columns and expressions are mapped to the root.
- **Test:** `tests/writes/test_writes_on_nodes.py`.
