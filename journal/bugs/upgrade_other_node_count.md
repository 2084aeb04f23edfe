# An upgrade hashed for the configured node count

Found by the independent test of the operator's tools.

**Symptom.** With one `[[data]]` entry more or less, key lookups missed rows and duplicates were accepted. A
restore of a 0.1.0 backup onto more hosts did the same (`restore_previous_release_more_nodes`).

**Cause.** The first layout was built from `mpp.data_nodes`, and with a standby `start` compared no counts.

**Fix.** The layout takes the count from `global/9876`, and a resize adds further nodes. `start` refuses
another count on every host that has a server of 0.1.0.

**Test.** `test_upgrade_refuses_another_node_count`, `test_stored_backup_is_restored_onto_more_hosts`.
