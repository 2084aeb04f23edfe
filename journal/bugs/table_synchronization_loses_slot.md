# An outage or a promotion at the end of a table's synchronization stops its replication

- **Found by:** The independent test of clients and connectors.
- **Symptom:** The table stayed in state `f`, and each worker failed with `replication slot ... does not exist`.
- **Cause:** PostgreSQL's worker drops its slot on the publisher, and then commits its new state. Here that commit can be
  refused for lack of nodes, or be lost in a promotion.
- **Fix:** The worker commits when it ends its stream, which precedes the drop. `ALTER SUBSCRIPTION` checks the quorum before it starts.
- **Test:** `tests/standby/test_table_synchronization.py`.
- **Cost:** A crash between that commit and the drop leaves a `pg_..._sync_...` slot on the publisher, which must be dropped by hand.
