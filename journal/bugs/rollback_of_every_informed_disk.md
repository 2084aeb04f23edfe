# A rollback of every disk that knows a commit is not detected (open)

Found by the review of the witnesses. Case: `known_rollback_of_witnesses`.

**Symptom.** The coordinator and all five witnesses return with disks from before a commit, of which the other nodes have not learned. The commit is lost without an error.

**Cause.** No remaining disk has any evidence of it.

**Fix.** None exists, as [the design entry](../joint-rollback.md#what-remains) shows. If one witness or any other node has evidence, the start waits for it, unless
[both the disk and the configuration](../joint-rollback.md#drained-and-added-nodes) are from a time when that node was neither in use nor running.

**Test.** `test_rollback_of_every_informed_disk_is_detected` and `test_rolled_back_configuration_awaits_a_node_that_was_drained_and_stopped` are expected failures; `test_only_informed_witness_is_awaited` passes.
