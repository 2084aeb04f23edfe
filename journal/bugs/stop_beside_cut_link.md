# A planned stop beside a cut link failed statements

- **Found by:** The independent test of the core.
- **Symptom:** With two copies and a cut link, `mppctl stop` of a third node warned after 30 s and exited with 0.
  Statements that route rows then failed with 08006 until the link was repaired or the shards were copied. Nothing was lost.
- **Cause:** No nodes that all reach each other had every shard. The stop accepted any synchronized replica on a running
  node, even one that could not lead.
- **Fix:** The stop refuses before it changes anything, [with `--node`](planned_stop_fails_transactions.md) and
  [for a whole host](host_stop_fails_long_cursor.md).
- **Not covered:** Two cut links can have the same effect without a stop. See [that bug](two_cut_links_fail_statements.md).
- **Test:** `test_planned_stop_beside_a_cut_link_fails_no_write` in `tests/history/test_machine_history.py`.
