# A backup filled its node's disk

Found by the independent test of the operator's tools.

**Symptom.** With `--on-nodes` to the node's own disk, the engine exited.

**Cause.** The copy checked no free space.

**Fix.** It leaves twice `mpp.reserved_disk_space` free on that disk.

**Test.** `test_part_does_not_fill_the_disk_of_its_node`.
