# recover-shard advised a command that it then refused

- **Found by:** A reading of the code in the independent test of the recovery fixes.
- **Symptom:** If the old disk that `--from` had chosen lacked a shard, the command said to repeat it. The repetition failed, because that node has no copy
  of a lost shard.
- **Fix:** The advice names the options to omit. The refusal stays, because it keeps a mistaken `--from` from emptying a shard. The command also no longer
  takes the chosen node for down while its activation disconnects it; that was found by reading, and has no test.
- **Test:** `test_advice_omits_a_chosen_node_that_lacks_the_remaining_shards` in `tests/replication/test_recovery_sources.py`.
- **Cost:** None.
