# Running nodes kept a moved node's old address

Found by the independent test of the operator's tools.

**Symptom.** `start` succeeded on all hosts, and exchanges failed with 08006.

**Cause.** A node dials the nodes of lower index, but their addresses did not count as its configuration.

**Fix.** They do, so `start` asks for a stop. An appended node no longer needs one.

**Test.** `test_running_node_refuses_the_new_address_of_a_peer`,
`test_node_is_added_on_a_host_that_runs_another`.
