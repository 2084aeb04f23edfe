# start returned before its node had caught up

Found by the independent test of the operator's tools.

**Symptom.** After an outage beyond `mpp.repair_delay`, `start` returned with 0 of 9 replicas.

**Cause.** It waited for stale replicas, and a node that was given up has none until it reports. A timeout or
an error counted as success.

**Fix.** It waits for the node's first report, and fails at the timeout.

**Test.** `test_start_waits_for_a_node_that_was_given_up`.
