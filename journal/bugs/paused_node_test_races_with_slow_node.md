# The test of a paused node failed if that node was already avoided as slow

- **Found by:** A run of the sanitized integration tests at a load average of 160.
- **Symptom:** `test_paused_node` got the reason "slow network" instead of "silent".
- **Cause:** The overload had delayed the node's probes, so the reads avoided it from their start. They ended before the silence had lasted for 0.4 s.
- **Fix:** The test requires that the node is avoided as silent or slow when the reads end, and then waits for the reason "silent". Its replicas must still be listed afterwards.
- **Test:** That test.
- **Cost:** None.
