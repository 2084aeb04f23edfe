# A late probe changed the avoided side of a partition

- **Found by:** The test of a partition in `tests/history/test_machine_history.py`, while random threads were
  stalled for up to 0.7 s.
- **Symptom:** Two of four nodes were cut from the other two. Joins failed with 08006 until the partition ended.
- **Cause:** Reads avoid the nodes with the most broken links. The links of a silent or quarantined node
  did not count, so its neighbor had the most, and the avoided side changed. The controller had already
  removed replicas on one side, and now removed them on the other, until neither had every shard.
- **Fix:** Those links still count in the choice.
- **Test:** `SilentNodeDoesNotChangeTheAvoidedSideOfAPartition` in `src/engine/balance/failure_detector_test.cc`.
