# Salvaged files kept a node from regaining its replicas

**Found by.** The independent test of client histories under faults.

**Symptom.** A node had lost its records, and its disk was over half full. Its copies failed with "too little free disk
space" forever, even if all its files were reusable.

**Cause.** The controller did not count salvaged files as reusable. The obsolete ones stayed until all shards were
copied, which needed their space.

**Fix.** The controller counts them. If it needs to, the copy first removes those that no leader has any more. Their
live rows are in other files, which the leaders of the shards that lack a replica verify beforehand. Nothing is removed
while any listed replica is damaged.

**Test.** `test_full_node_reuses_or_removes_its_salvaged_files` in `tests/storage/test_store_damage.py`.
