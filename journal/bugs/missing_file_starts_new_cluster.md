# mppctl took a directory without one of its files for a new cluster

Found by the independent test of disk faults in state files. Cases: `missing_config_drops_history`, `missing_password_overwrites_pgpass`.

**Symptom.** Without `cluster.toml`, the servers started without `mpp.history_retention`, and dropped their history. Without `password`,
a random one replaced the only other copy, in `pgpass`.

**Cause.** `start_cluster` generated whatever was absent, although data directories existed.

**Fix.** Both are errors before any change. With `--config`, each setting of the last run must be given again. An old or truncated
configuration looks like an edit, so there only the absence of `mpp.history_retention` is refused. `pgpass` keeps another
password until the start has logged in. A missing secret beside running servers is an error too, and so is a `postgresql.conf` that has lost
its `include` line, with which a plain server would have accepted commits.

**Test.** `tests/operations/test_missing_files.py`.

**Cost.** None.
