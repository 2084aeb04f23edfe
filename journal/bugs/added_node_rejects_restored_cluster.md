# A node that was added after a backup stops the restored cluster at its next restart (open)

**Found by** the independent test of the fixes for old disks

**Symptom.** The node ran with its disk, and was in the configuration. The restored coordinator refused all work as an
old copy. No data is lost. No release has this bug: the check of added nodes introduced it.

**Cause.** A restored cluster keeps its id, and only its first start knows about the restore. Later, the objection of
that node equals one to a rolled-back disk.

**Fix.** The error and the manual name the remedy, which is to stop that node. A full fix needs a stored mark of the
restore.

**Test.** `tests/operations/test_restore_beside_added_node.py`, with an expected failure.
