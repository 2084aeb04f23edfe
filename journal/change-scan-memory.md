# The memory of change scans

## The problem

One node with 1 GB held 80 million shipments with copies and views, on a disk limited to 3,000 reads a second. After an `UPDATE` of 4,000
scattered rows beside 64 report sessions, the process grew from its target of 720 MB until the kernel killed it, in three runs of three.
`mpp.queries` showed under 70 MB.

**Wrong guesses:** the columns that waiting scans pin, the spare threads of suspended jobs, and fragments of huge pages. The segment cache had
shrunk to its minimum of 140 MB, and there were only 20 more threads. `malloc` had 710 MB in use.

A heap profile attributed 473 of 644 MB to `Table::capture_changes`. A change scan hides the unchanged rows of a segment, and inverting
a Roaring bitmap gives uncompressed containers. Each scan thus held a bit per row of the table, 10 MB, for 4,000 changes. Reports that waited
for the disk kept their captures.

## Options

| Option | Assessment |
|---|---|
| Charge each query for its bitmaps | Nothing could spill them, so the node would still grow |
| List the visible positions instead | Every reader of `VisibleSegment` needs a second case, and dense changes are as large as before |
| Run-length encoding alone | 4 bytes per changed row, so a correction of 3% still takes 10 MB per scan |
| **Run-length encoding, one copy for all captures with equal changes, charged to the segment cache** | The size depends on the changes, and not on the number of queries |

## Result

One run each, on a busy machine:

| Version | Sessions | Highest resident size (MB) | Killed |
|---|---|---|---|
| Before | 64 | 1,012 | Yes |
| After | 64 | 724 | No |
| After | 500 | 771 | No |
| After | 1,000 | 723 | No |

The rate still falls, from about 60 reports a second to between 4 and 10, until the views have advanced: each report reads the old rows from
cold segments. The scans' batches, which took 90 MB with 64 sessions, are bounded only by admission and `mpp.resident_memory_target`.
