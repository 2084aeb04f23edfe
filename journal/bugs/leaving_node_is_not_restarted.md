# A node that a shrink was removing could not be started with the edited file

- **Found by:** The independent test of resizes under faults.
- **Symptom:** Its machine restarted before the resize had ended. `mppctl start` found no node on the host, or omitted the node and dropped it from the stored
  configuration. Its shards were unavailable, and after a power cut the whole cluster waited for it.
- **Cause:** `start` kept the deleted entries only on the coordinator's machine.
- **Fix:** Every machine keeps them while it has the data directory of such a node, unless that node is stopped and the coordinator answers that it is removed.
- **Test:** `tests/operations/test_restart_during_shrink.py`.
- **Cost:** While no coordinator answers, the first start after a completed shrink also starts the removed node, which stays unused.
