# The shards of a node that counted as lost before its removal were never copied

**Found by.** A test of the coordinator's succession with a short `mpp.repair_delay`.

**Symptom.** The shards of a dead node kept one copy for ever. With the default settings, that needs a
removal that is postponed for 60 s.

**Cause.** A lost node remains the target of the shards that still list it. The plan was computed again only
when a node's availability changed, and not when the node was removed afterwards.

**Fix.** The removal of a lost node's replica discards the plan's inputs.

**Test.** `NodeThatIsLostBeforeItsRemovalIsReplaced` in `shard_controller_test.cc`.
