# With three copies, salvaged files were removed without a verification

**Found by.** The review of the fix for `salvaged_files_block_copies`.

**Symptom.** A full node without records removed its obsolete files, although both other replicas of the files that had
replaced them were damaged.

**Cause.** A shard counted as complete if no other had more replicas. With as many nodes as copies, all shards lack one.

**Fix.** The request has the configured number of copies. The replicated shard is always verified.

**Test.** `test_full_node_reuses_or_removes_its_salvaged_files` in `tests/storage/test_store_damage.py`, with three copies.
