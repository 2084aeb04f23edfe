# A removed node that ran again displaced its successor

**Found by.** The independent test of the operator's tools.

**Symptom.** A paused machine was removed by a resize, and a new one took its index. While the old
one ran again, joins and updates failed, and healthy nodes lost replicas.

**Cause.** A data node accepted any peer with the cluster's secret, and a new connection replaced
that of the same index. The two machines displaced each other without end.

**Fix.** A data node's first message names its coordinator. A node that has a coordinator refuses a
data node without one, and the coordinator connects only to the listed address. A restarted node
therefore reaches its peers only after the coordinator has reached it.

**Test.** `MeshTest.NodeWithoutACoordinatorDoesNotDisplaceItsSuccessor`.
