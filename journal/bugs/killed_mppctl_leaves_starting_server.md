# A repeated command collided with the child processes of a killed one

- **Found by:** An intermittent failure of `test_killed_restore_is_repeated` in CI.
- **Symptom:** The repeated `restore` failed with `lock file "postmaster.pid" already exists`. In the same
  situation, `stop` exited with 0 and left a server running.
- **Cause:** `mppctl` found servers only by `postmaster.pid`, which a postmaster writes some time after its start. It
  also took the process that validates the settings for a server, and ignored a standby's `pg_basebackup`.
- **Fix:** Each child holds the directory's lock until its `exec`, and short-lived programs until their exit. Before
  `mppctl` starts or stops a server, or copies a standby, it kills the leftover processes by name and working
  directory. Root without `CAP_SYS_PTRACE` reads that directory as the servers' user.
- **Cost:** One scan of `/proc` per server in a stop, and two in a start.
- **Test:** `tests/operations/test_killed_mppctl.py`.
