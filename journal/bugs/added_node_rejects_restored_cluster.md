# A node that was added after a backup stops the restored cluster at its next restart

**Found by** the independent test of the fixes for old disks

**Symptom.** The node ran with its disk, and was in the configuration. The restored coordinator refused all work as an
old copy. No data was lost. No release has this bug: the check of added nodes introduced it.

**Cause.** A restored cluster kept its id, and only its first start knew about the restore. Later, the objection of
that node equalled one to a rolled-back disk.

**Fix.** The first start of a restored backup draws a new lower half of the cluster id. A node outside the map objects only if it
has the whole id. The other checks compare the upper half, so the restored nodes are accepted, and still reject the original's servers.
A mark in the vote numbers was considered instead, but two restores of one backup would get the same.

**Test.** `tests/operations/test_restore_beside_added_node.py`.

**Cost.** No format changes. A cluster that 0.3.0 has restored keeps its id; its error says to stop that node.
