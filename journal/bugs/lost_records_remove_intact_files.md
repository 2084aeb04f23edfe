# A node that had lost its records removed the last intact copy of a file

**Found by.** A reading of the fix of `damaged_small_segment`, reproduced on real servers.

**Symptom.** Both record tables of a node were damaged, and so was one segment file of its mirror. The node removed
all its segment files at its activation, and the damaged file could never be repaired.

**Cause.** Activation removed every file that no record named. That is safe only if the records are current.

**Fix.** A node that is activated with an old or empty disk moves those files to `mpp_segments/salvaged` before it
writes a record. A copy links the intact ones that have the source's content key. The coordinator allows their removal
once every shard has all its replicas. A file that the replicas merged differently is kept, but no copy uses it.

**Cost.** Files that no copy reuses take space until then. The node protocol has two more fields.

**Test.** `test_node_without_records_keeps_the_last_intact_files` in `tests/storage/test_store_damage.py`.
