# A repeated restore created an empty cluster

**Found by.** The independent test of the operator's tools.

**Symptom.** A restore failed after copying its files. The operator emptied the nodes' directories and
repeated it. It exited with 0, and the cluster had no data.

**Cause.** The marker and `cluster.toml` were taken as proof that the files were in place, and the start
created the missing directories. No release had this bug.

**Fix.** A restore continues only if each local node that has a part also has its data directory. It does not
begin again by itself, because the remaining directories may have commits by then.

**Test.** `test_repeated_restore_creates_empty_cluster`.
