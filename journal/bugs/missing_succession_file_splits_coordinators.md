# A coordinator without its succession file committed alone

Found by the independent test of disk faults in state files. Case: `missing_succession_file_splits_coordinators`.

**Symptom.** The standby was promoted beside the running coordinator, which then returned stale heap rows.

**Cause.** A missing `mpp_succession`, or one with another name than `mpp_replica_name_suffix` gives, meant that no standby had been attached.

**Fix.** `mpp_succession.copy` has the state and the hashes of all earlier ones, so either file can be missing, damaged or old. The first
file keeps its format, because 0.3.0 writes it during a rolling upgrade. A server that is no standby does not start with another server's state.
A node's `mpp_election_votes`, whose damage had excluded it from all later elections, is stored in the same way.

**Test.** `test_coordinator_keeps_its_standby_without_one_succession_file`, `test_promoted_server_with_a_damaged_name_does_not_start`,
and `src/common/redundant_file_test.cc`.

**Cost.** Each change of the state, and each vote, flushes two files.
