# A load into many partitions exceeds the write buffer

- **Found by:** The independent test of memory, crashes and hangs.
- **Symptom:** Unsorted rows for 1,000 partitions took 1,350 MB on a node, where 48 MB are promised.
- **Cause:** Each buffer had a minimum size, and a segment of up to 512 kB stayed in memory until
  compaction. Each executor thread also had up to four requests in flight for each partition and shard.
- **Fix:** Buffers without a useful share collect their rows in spill files. Segments over 16 kB get a file
  while those in memory exceed `mpp.write_buffer`. With over 16 partitions, the threads share one buffer.
  The engine's peak is 240 MB. Cost: such a load writes its rows twice, and syncs a file for each partition
  and shard.
- **Tried:** Removing the minimum made it worse, 3,515 MB in the test, because the segments became smaller
  and more numerous. Spilling and files alone left 900 MB: the requests in flight, and the 32 kB write
  buffers of 4,000 spill files.
- **Test:** `tests/load/test_load_memory.py`.
