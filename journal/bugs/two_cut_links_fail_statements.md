# Statements failed while no connected nodes had every shard

- **Found by:** The independent test of the core.
- **Symptom:** With two cut links, or one without mirrors, every statement that routes rows between data nodes failed with 08006 until the repair.
- **Cause:** No server forwarded rows, although the coordinator reaches all nodes.
- **Fix:** While all running replicas of some shard are on nodes that are cut off, no plan exchanges rows between data nodes:
  - A query or write with such an exchange runs in PostgreSQL's executor, as after a refusal of the binder.
  - `COPY FROM` leaves its lines to PostgreSQL, as for a table with triggers. With `ON_NODES`, the nodes send their lines.
  - A rewrite, which is also the validation of a key, the maintenance of views and copies, and an export with `ON_NODES` have no form for that executor.
    `planner/exchange_forwarding` puts a gather below each of their exchanges, and the session sends the rows on. It first removes what depends on a row's sender:
    consolidations, cached broadcasts, and the spreading of frequent keys.
- **A second cause:** The state was read from a node's avoidance reason, which has one value. When either end of the link was briefly silent or slow, the reason
  changed, and statements used the link again. The failure detector now keeps the node cut off meanwhile. A node that is only silent does not count, because
  each pause of a node would otherwise move queries to the coordinator.
- **Four cases that this missed,** found by the independent test of the fix:
  - The table scans of PostgreSQL's executor chose a copy, whose difference crossed the link. They now read no derived table while the shards are disconnected.
  - With mirrors, `COPY FROM` with `ON_NODES` repartitioned from the node that was cut off. It now leaves its lines to PostgreSQL if any source node is cut off.
  - A link was never noticed if one end was already avoided as slow. That end is now cut off once the link has been reported for 5 s, and both ends
    still answer probes. While an end is silent, both must report the link, so a pause does not count.
  - With raised thresholds, a partition had to be confirmed again after a pause of one end, and statements used the link meanwhile. Being cut off now counts as confirmation.
- **Limits:** A statement that starts before the cut is noticed fails, as it does with one cut link. So does a write of a replicated table whose leader changes (40001).
- **Tests:** `tests/load/test_cut_links.py`; `tests/replication/test_cut_link_fallbacks.py`; `test_write_without_connected_nodes_that_have_every_shard` and
  `test_load_without_connected_nodes_that_have_every_shard` in `tests/history/test_machine_history.py`; the tests that call `list_cut_off_nodes()` in `failure_detector_test.cc`.
- **Cost:** Such a statement moves its rows through the coordinator, and does not return to the data nodes when the link is repaired. An export whose rows are not
  on its files' nodes writes them all to one file while any node is cut off.
