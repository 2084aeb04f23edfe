# A refused coordinator kept the data nodes

- **Found by:** The independent test of the operator's tools.
- **Symptom:** The real coordinator could not reconnect after its restart.
- **Cause:** A node accepts one coordinator, and the refused one kept its connection.
- **Fix:** It closes the connection, and tries again after 500 ms.
- **Test:** `tests/standby/test_old_coordinator_disks.py`,
  `test_refused_coordinator_releases_the_data_nodes`.
