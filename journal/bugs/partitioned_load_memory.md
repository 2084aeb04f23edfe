# A load into many partitions exceeds the write buffer

- **Found by:** The independent test of memory, crashes and hangs.
- **Symptom:** Unsorted rows for 1,000 partitions took 1,350 MB on a node, where 48 MB are promised.
- **Cause:** Each buffer has a minimum size, and a segment of up to 512 kB stays in memory until
  compaction.
- **Fix:** Open. Removing the minimum made it worse, 3,515 MB in the test, because the segments became
  smaller and more numerous. A fix must spill the buffers, and write the small segments of a large load
  to files.
- **Test:** The expected failure `test_partitioned_load_memory` in `tests/test_load_memory.py`.
