# A backup or a new standby copied a zeroed block of a running coordinator

Found by the independent test of the coordinator's state.

**Symptom.** `backup` and `verify-backup` succeeded, but the restored coordinator refused its files. `attach-standby` replaced the only intact copy.

**Cause.** `pg_basebackup` accepts an empty or outdated page, and only a start compared the pages with the positions in `global/9884`.

**Fix.** `tools/mppctl/coordinator_files.cc` makes that comparison for each needed block that recovery will not rewrite: in `backup`, in `verify-backup`, before a
copy replaces a standby's directory, and on the source before an attached standby loses its attachment. `restore` [leaves only the snapshot list](restore_omits_coordinator_check.md)
to the server, so that the operator can still drop it. A backup of 0.3.0 has no positions, so only a restore tests it.

**Test.** `tests/operations/test_damaged_coordinator_copies.py`.

**Cost.** Reads four small files.
