# A backup ignored its base after a change of the leader

**Found by.** The follow-up of leads from the independent test of the core.

**Symptom.** `backup --base` copied all files of a shard that the base had read from another replica. If one was damaged on
every running node, the backup failed, although the base had it intact.

**Cause.** A file was looked up by its node and its name, and each replica has its own names.

**Fix.** If that fails, it is looked up by the content key and the checksum in its name. It is verified as any other reused
file. Names of releases before 0.2.1 have no checksum, so those files are still copied.

**Test.** `test_incremental_backup_links_the_files_of_another_replica` in `tests/operations/test_backup.py`.
