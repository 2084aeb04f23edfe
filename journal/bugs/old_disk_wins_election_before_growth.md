# A standby with a disk from before a growth is promoted

**Found by** the independent test of the fixes for elections

**Symptom.** The standby and the first nodes returned with disks from before a growth, while the coordinator was down
and the added nodes ran. The standby was promoted, and then rejected its disk. The current coordinator took it for its
successor, so neither served.

**Cause.** `ReplayedCluster::is_disk_accepted` considered only the nodes of the replayed layout.

**Fix.** An objection of a further configured node now prevents the election. Silent ones are awaited for half of the
vote timeout, because the nodes of a growth that has not begun need not exist.

**Test.** `tests/standby/test_election_before_growth.py`.
