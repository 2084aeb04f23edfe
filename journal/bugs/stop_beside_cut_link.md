# A planned stop beside a cut link fails statements (open)

- **Found by:** The independent test of the core.
- **Symptom:** With two copies and a cut link, `mppctl stop --node` of a third node warns after 30 s and exits with 0.
  Statements that route rows then fail with 08006 until the link is repaired or the shards are copied. Two cut links can
  have the same effect. Nothing is lost.
- **Cause:** No nodes that all reach each other have every shard. The stop accepts any synchronized replica on a running
  node, even one that cannot lead.
- **Fix:** Open; none was tried. The stop could refuse. Two cut links would need the forwarding of rows by a third node.
- **Test:** `test_planned_stop_beside_a_cut_link_fails_no_write` in `tests/history/test_machine_history.py` is an expected failure.
