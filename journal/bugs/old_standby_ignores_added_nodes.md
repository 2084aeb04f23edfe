# A standby with a disk from before a growth returns stale heap rows

**Found by** the independent test of the fixes for old disks

**Symptom.** The standby and the first data node returned with disks from before a growth, and the coordinator was down.
A read on the standby lacked an acknowledged row, although the added nodes ran and knew it.

**Cause.** The standby asked only the nodes of its replayed layout, so the rolled-back node confirmed the read.

**Fix.** `ReplayedCluster` also asks the configured nodes beyond the layout. A restarted node confirms a read only if
they have answered too.

**Test.** `tests/standby/test_old_standby_before_growth.py`.
