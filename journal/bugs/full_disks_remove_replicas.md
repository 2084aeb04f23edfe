# A commit removed an intact follower for a full disk or for its leader's damaged file

**Found by.** The independent test of the data nodes (also `damaged_leader_file_commits` and
`damaged_source_blocks_resize`).

**Symptom.** A load that fitted on the leaders but not on the followers committed, and left half of
the shards with one copy of all tables. A follower that rejected a damaged file was removed, and the
commit kept that file as its only copy. A copy from a damaged source was retried from it without
end.

**Cause.** Every failed vote of a follower requested its removal. A receiver verified the bytes, but
told neither the source nor the controller.

**Fix.** A commit requests a removal only if the follower is unreachable, lacks the replica or
cannot use its own files; any other error aborts it. A follower keeps `mpp.reserved_disk_space` for
small writes too. After a damaged transfer, the source verifies its file, and so reports itself as
damaged. The cost: one full disk refuses inserts into all its shards, and into replicated tables.

**Test.** `test_full_follower_fails_the_insert_and_keeps_its_replicas`,
`test_damaged_file_of_the_leader_fails_the_commit` and `test_copy_reports_its_damaged_source` in
`tests/replication/test_replica_durability.py`.
