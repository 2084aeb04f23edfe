# A backup by the `mppctl` of 0.3.0 of an upgraded coordinator could not be restored

Found by the independent test of the coordinator's state.

**Symptom.** `restore` failed with "primary_conninfo is empty, but standby ... is attached". Release 0.3.0 did not have this.

**Cause.** The old `backup` removes `mpp_succession`, but does not know `mpp_succession.copy`.

**Fix.** `restore` removes both.

**Test.** `tests/operations/test_upgrade_old_backup.py`.

**Cost.** None.
