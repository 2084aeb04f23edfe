# A standby with a disk from before a growth is promoted

**Found by** the independent test of the fixes for elections, and again by that of the first fix

**Symptom.** The standby and the first nodes returned with disks from before a growth, while the coordinator was down
and the added nodes ran. The standby was promoted, and then rejected its disk. The current coordinator took it for its
successor, so neither served. After the first fix, a pause of the added nodes for 2 s had the same effect.

**Cause.** The check before an election considered only the nodes of the replayed layout. The first fix asked the added
nodes, but took 750 ms of silence for acceptance, and each repeated check forgot their objections.

**Fix.** Unless a majority that has kept running accepts the disk, the added nodes must answer, by
[the rule of a start](stopped_node_of_later_resize.md), and every other node gets `mpp.peer_timeout` to object. An objection stays in shared
memory until the replay advances. A promoted standby with a rejected disk supersedes no coordinator. `mppctl` prints the
server's reason, which names the objecting node; it named the first refused one.

**Test.** `tests/standby/test_election_before_growth.py`, `tests/standby/test_election_beside_silent_nodes.py`, and
`PromotedStandbyWithARejectedDiskIsNoSuccessor`.

**Cost.** After a power cut, the election takes `mpp.peer_timeout` longer while any node is down.
