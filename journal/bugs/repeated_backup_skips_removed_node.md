# A repeated backup leaves a part without its copy of the manifest (open)

**Found by** the independent test of the fixes for backups

**Symptom.** `backup --on-nodes` failed while it copied the manifest to the nodes. After a shrink, or without
`--on-nodes`, the repeated command reports a complete backup, although a part lacks that copy. No rows are missing.

**Cause.** `finish_backup` visits the nodes of the current configuration, and only with that option.

**Fix.** None has been tried. The manifest would have to say that its parts are on the nodes.

**Test.** `tests/operations/test_repeated_backup.py`, with an expected failure.
