# A restored node stayed drained

Found by the independent test of the operator's tools.

**Symptom.** The restored cluster had one copy of each row.

**Cause.** `restore` resized only if the node counts differed.

**Fix.** It always applies the configuration's nodes, and returns when the shards are balanced.

**Test.** `test_restore_uses_a_node_that_was_drained_in_the_backup`.
