# Loads on slow machines, and their compaction

At 1 TB on 64 machines, a load waited for one slow machine for 312 of its 656 s. The two `VACUUM`s after the load and the copies
took 1,279 s, and in the second one the adoption threads used 4.6 times the processor time of the merges.
All runs below shared 32 cores at load averages of 65 to 110, so processor times say more than elapsed ones.

## Parts

With `PARTS n`, the session hands out the parts in order, and a node requests the next when it has read one. A node has one
part more than it needs, which hides the round trip and the start of a program.

Eight mirrored nodes loaded 8 million shipments, each limited to 0.24 cores by a control group, and one to less.

| Input | Equal nodes | One at half speed | One at a quarter |
|---|---|---|---|
| One for each node | 16.5; 14.0 s | | 53.4; 47.6 s |
| 256 parts | 13.2; 14.8; 12.7 s | 14.7; 13.7 s | 17.1; 19.8; 17.4 s |
| Parts that the last node read | 31 to 33 | 12; 11 | 2; 4; 2 |
| 16 million rows in 2,048 parts | 37.7 s | 38.7 s | 43.1 s |

A wrong guess was that the slow node would keep parsing its share, since all parsers wait for its writes alike. A rule that
withheld parts from a node with queued rows was begun, and dropped when the third row showed that it is not needed.

The last parts are not repeated on idle nodes. A part's rows go to their shards while it is parsed, and a program need not print the same
lines twice, so a repetition would have to buffer whole parts. The tail is instead bounded by the two parts that a slow node has.

## Compaction

Two mirrored nodes loaded 12 million shipments with a write buffer of 32 MB, and built one copy. The first two rows read 64 distant
ranges of dates at once, as 64 nodes do. The cells are the nodes' processor seconds in three runs. Each row adds to the one above.

| Change | Load | `VACUUM` | Copy | `VACUUM` | Elapsed in all |
|---|---|---|---|---|---|
| Before | 21.9; 17.0; 18.0 | 38.1; 24.2; 27.1 | 2.6; 3.4; 2.7 | 24.6; 23.8; 21.9 | 44.5; 38.7; 40.3 s |
| Followers only adopt, by a join | 18.7; 17.9; 16.9 | 13.5; 15.1; 13.2 | 2.7; 2.7; 2.9 | 6.9; 7.9; 6.2 | 28.6; 32.9; 28.0 s |
| 1,280 parts | 19.1; 18.2; 17.1 | **0; 0; 0** | 3.6; 3.2; 2.7 | 5.8; 6.5; 5.7 | 23.8; 24.5; 21.3 s |
| Rejected: scan in the target's order | 20.3; 21.3; 19.5 | 0; 0; 0 | 3.4; 3.4; 2.4 | 1.5; 12.6; 8.6 | 16.1; 22.8; 28.0 s |

The load's elapsed time is that of the generators and their starts, and its column omits their processor time.

- **Followers repeated their leader's merges** in a `VACUUM`, and then replaced those outputs by the leader's. That alone doubled the merges: the
  merge threads fell from 24 to 34 s to 13 to 14 s.
- **An adoption searched each overlapping segment for each row id of each output.** It now builds a bitmap and a hash table of one output, and
  tries the inputs of the previous output first. Batches have 64 segments instead of 16, so that fewer inputs are rewritten in part.
  Together with the first change, the adoption threads fell from 22 to 26 s to 5 to 7 s. The hash table is about half of the rest.
- **Parts in order arrive nearly sorted,** so the segments hardly overlap, and `VACUUM` has nothing to do. They are half as large as merged ones.
  A slow node's parts arrive late and widen the bounds: with 2,048 parts, `VACUUM` replaced 17% of the files with equal nodes, 83% with one at half
  speed, and 10% with one at a quarter.
- **Reading a copy's source in date order** across shards worked in one run of three. The probable cause is that nothing keeps the nodes at the same date, and
  segments that overlap partly are merged more often than those that overlap fully. The commit "Scan a write's source in the order of its target" has the code.
  It needs a pace that all nodes share.

## At 1 TB

In one run on 64 machines, the load took 272 s instead of 656 s, and half, 90% and all machines had finished after 255, 259 and 261 s.
The `VACUUM`s took 112 s and 174 s instead of 489 s and 790 s, with the nodes 44% and 55% idle. The first is therefore not free, as it was on two nodes.

## Remaining

- A copy's build, and a load whose input is not in the table's order, still need a `VACUUM`.
- The loss of a leader still fails the load.
