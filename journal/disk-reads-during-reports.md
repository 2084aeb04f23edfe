# What data nodes read and wait for

**Question.** At 1 TB the nodes read 38 to 45 MB/s from their disks during reports, and were half idle during loads and compaction.
Which threads read, and what do idle nodes wait for? One machine with 128 GiB cannot show that, since its page cache holds all data.
The smallest cluster that can has 8 data machines of the same size and with the same data per machine.

**Method.** 812 million shipments on 8 mirrored data machines of 2 cores and 8 GiB, a coordinator of 2 cores, and a standby; one run, with default settings.
The commit was `8873c6e0`, which has the new loads and the isolation of small reports, but neither the group-join nor the change log.
The network is tunneled through the machines' cores. One machine's sampler failed after the load. Shares are in percent of the data machines' cores.

| Phase | Seconds | Executor | Other computing and sending | Stolen | Disk wait | Idle | Read, MB/s, by thread |
|---|---|---|---|---|---|---|---|
| Load | 217 | 27 | 60 | 9 | 0 | 4 | Scrubber 4, segment loader 2 |
| `VACUUM` | 16 | 0 | 61 | 6 | 2 | 30 | Scrubber 4, merges 5 |
| Copies and views | 153 | 26 | 55 | 6 | 1 | 12 | Segment loader 18, merges 5 |
| `VACUUM` | 108 | 0 | 67 | 4 | 3 | 26 | Sending 19, merges 23 |
| 300 analysts with views: 499,000 reports an hour | 198 | 68 | 14 | 2 | 1 | 16 | **Segment loader 47**, executor 7, scrubber 4, votes 3 |

**Answers.**

- The reads during reports are misses of the segment cache. A node stores 14 GB, its engine has 6 GB, and the kernel keeps under 1 GB of files.
  They cost little: the loader uses 2% of the cores, and the disk wait is 1%. The run also checks totals and sampled reports on the base tables, which no cache holds.
- No phase waits for the disk. On 8 machines the load has no tail: half of them had finished after 203 s, and all after 206 s.
- During `VACUUM` the merges and their columns use just over half of one core, and adoption and sending the rest. That suggests one merge at a time on each node; it was not traced.
- During reports the small coordinator was the limit. It was 9% idle, and three sessions were waiting for each core.
