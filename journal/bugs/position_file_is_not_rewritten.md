# A damaged block of `global/9883` or `global/9884` failed every backup

Found by the independent test of the coordinator's state.

**Symptom.** After one flipped bit, the cluster served, but `pg_basebackup` reported a checksum failure, also after a restart.

**Cause.** Such a block was rewritten only at its next access, and those of the snapshot marker have none.

**Fix.** Each start of the dispatcher rewrites the damaged blocks of both files.

**Test.** `tests/storage/test_position_file_repair.py`.

**Cost.** A start reads five more blocks.
