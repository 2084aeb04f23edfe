# A repeated backup left a part without its copy of the manifest

**Found by** the independent test of the fixes for backups

**Symptom.** `backup --on-nodes` failed while it copied the manifest to the nodes. After a shrink, or without
`--on-nodes`, the repeated command reported a complete backup, although a part lacked that copy. No rows were missing.

**Cause.** `finish_backup` visited the nodes of the current configuration, and only with that option.

**Fix.** The manifest says whether the nodes have written their parts, and the command visits each of its parts. If the node has been removed,
it writes the copy itself where it sees the part's records, as on a shared file system. Otherwise it fails, and says which file to copy.

**Test.** `tests/operations/test_repeated_backup.py`.

**Cost.** A new field of the manifest, which earlier releases ignore. An unfinished backup of an earlier release still needs the option.
