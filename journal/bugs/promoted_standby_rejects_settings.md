# A promoted standby could not start with a changed configuration

**Found by** the record of clients' requests under faults, after the fixes for state files.

**Symptom.** After a resize or a new setting, each `mppctl start` failed with "file mpp_succession belongs to server".
No release has this bug.

**Cause.** `mppctl` validated the settings without the suffix of the replica's name, which the server now compares with
its file.

**Fix.** The validation and the start share `compute_server_settings`.

**Test.** `tests/standby/test_promoted_restart.py`.
