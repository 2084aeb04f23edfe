# Three tests failed now and then

- **Found by:** CI, in `test_reader_does_not_lock_a_pruned_partition`.
- **Symptom:** `LOCK t1 NOWAIT` failed with 55P03 beside a reader that had pruned `t1`.
- **Cause:** The test was wrong. Its cluster advances views every 200 ms, and an advance briefly locks each partition. In 1,797 repetitions on a loaded
  machine, the statement failed 109 times, and `pg_locks` never showed a lock of the reader on `t1`.
- **Fix:** The statement waits, with a `lock_timeout` of 60 s. The reader's transaction stays open meanwhile, so a lock of its own still fails the test.
  `test_concurrent_truncations_need_no_build` had the same race.
- **A similar race:** `test_lost_file_leaves_other_tables_their_second_copy` destroyed the last disk of an intact shard whose copy was still running. It now waits for those copies.
- **Another:** `CommitTest.OneFlushServesManyVotes` allowed two flushes for 20 votes, and failed 14 of 480 runs under load, since any vote can queue behind its write.
  It now waits until all have been served, and requires one flush.
