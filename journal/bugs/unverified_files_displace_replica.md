# A returning node's damaged files displaced an intact replica

**Found by.** The follow-up of leads from the independent test of the core.

**Symptom.** A node was down for longer than `mpp.repair_delay`, and its files were damaged meanwhile. After its return they
counted as synchronized, and the replicas that had replaced them were dropped. The loss of one other disk then lost rows.

**Cause.** A copy verified the files that it reused only if some damage was already known.

**Fix.** It also verifies them if its completion lets any node remove files of the shard: a replica on a node that is no
target, an unsplit replica, or salvaged files. Such a return reads the reused files once, before the commits are paused.
A return within `mpp.repair_delay` removes nothing, and still reads none.

**Remainder.** The review of the fix paused the node during a plain rejoin, and the later copy took over its unread files.
A verifying copy now discards what an unverifying one has staged (`VerifyingCopyTakesOverNoUnverifiedFile`), and fetches
those files again.

**Test.** `test_returning_node_verifies_its_files_before_it_displaces_a_replica` in `tests/replication/test_replica_durability.py`.
