# Statements fail while no connected nodes have every shard (open)

- **Found by:** The independent test of the core.
- **Symptom:** With two cut links, or one without mirrors, every statement that routes rows between data nodes failed with 08006 until the repair.
- **Cause:** No server forwards rows, although the coordinator reaches all nodes.
- **Fix:** While all running replicas of some shard are on nodes that reads avoid for a partition, a query whose plan has an exchange between data nodes
  runs in PostgreSQL's executor, as after a refusal of the binder. Its table scans and writes need only the coordinator's links. With all
  links cut, `INSERT ... SELECT`, `UPDATE`, `DELETE`, `MERGE`, `CREATE TABLE AS` and joins then succeeded.
- **Still open:** A parallel `COPY FROM`, the validation of a key and the maintenance of views and copies start their plans themselves. No fix was tried
  for those. An export with `ON_NODES` needs its rows on the nodes, and keeps its 08006; the first version of the fix gave it 0A000.
  A statement that starts before the cut is noticed fails, as it does with one cut link.
- **Tests:** `test_write_without_connected_nodes_that_have_every_shard` in `tests/history/test_machine_history.py`.
  `test_load_without_connected_nodes_that_have_every_shard` is an expected failure.
- **Cost:** Such a statement reads its tables through the coordinator, and does not return to the data nodes when the link is repaired.
