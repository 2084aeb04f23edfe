# start succeeded for a node that the coordinator refused

Found by the independent test of cluster faults.

**Symptom.** On a data machine, `start` exited with 0 for an empty disk or a wrong secret.

**Cause.** Only the coordinator's machine checked `mpp.nodes`.

**Fix.** Every machine does, if a coordinator answers.

**Test.** `test_data_host_reports_that_its_node_is_refused`.
