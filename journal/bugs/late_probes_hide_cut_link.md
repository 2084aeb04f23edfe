# A link that only one end reports is not noticed while an end's probes are late (open)

- **Found by:** The independent test of the fixes for cut links.
- **Symptom:** With three nodes without mirrors, one node has a round trip of 0.6 s to the coordinator. Its link to a peer then refuses connections, or drops one direction.
  Each query or write that repartitions fails with 08006, for as long as observed (60 s). No result is wrong.
- **Cause, from the code:** A probe that takes more than 0.4 s makes the node silent until its reply. While an end is silent, `detect_avoided_link_ends()` skips a link
  that the other end does not report, and so resets `first_report_time`. The 5 s of confirmation begin again with each probe.
- **Fix:** None was tried. The same condition keeps a paused node from counting as cut off, so a change would also affect clusters without a cut link.
  One option is to keep `first_report_time` while both ends still answer their probes.
- **Workaround:** Repair the link, or the node's network to the coordinator.
- **Test:** `test_link_that_one_end_reports_beside_late_probes` in `tests/replication/test_cut_link_beside_slow_node.py`. The expected failure is not strict,
  because load raises the time after which a node is silent.
