# A planned stop failed transactions beside a cut link or a long cursor

- **Found by:** The independent checks of the promises (`known_stop_beside_cut_link`, `stop_blames_missing_transaction`,
  `known_stop_fails_cursor`).
- **Symptom:** Beside one cut link, the stop left no connected nodes with every shard, or blamed a transaction that did not exist. After 30 s
  it failed an open cursor that could not be repeated.
- **Cause:** The guard looked only at replicas and writers, and took every remaining shard for a writer's.
- **Fix:** In both situations no stop can succeed without failing statements, so the command refuses, as it does for a writer: at once if a node that
  is cut off would have to take over, and after 30 s for the read. It blames a writer only if there is one. `--force` stops the node.
- **A replaced test:** `test_stop_fails_no_cursor_that_outlasts_its_timeout` required exit status 0 beside an idle cursor of random values, which no
  other node can continue. It now requires the refusal, all rows, and then the stop.
- **Tests:** That one, and `test_planned_stop_beside_a_cut_link_fails_no_write`.
- **Cost:** The nodes do not publish whom they cannot reach, so the stop of the other end of the cut link is refused too.
