# The coordinator could not start during a resize

Found by the independent test of the operator's tools.

**Symptom.** `start --config` said to use `resize`, which needs the coordinator.

**Cause.** `start` compared the file with a copy that the resize updates only at its end.

**Fix.** `start` accepts either list, and checks the nodes that the coordinator's layout has. Removed nodes on
the coordinator's host are started until the resize ends.

**Test.** `test_coordinator_restarts_with_the_file_of_an_unfinished_resize`,
`test_start_reports_a_node_that_the_file_lacks`.
