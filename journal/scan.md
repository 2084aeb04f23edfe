# Scan

## Problem

The main job needs about 15 ms per report and node of 10 million shipments. Its reports keep 1% to 33%
of the rows after two or more dimension filters, so the cost is in testing codes and in reading the
survivors of the other columns. One core reads memory at 16 to 20 GB/s on an idle machine, and the
columns of a report take 7 to 12 bytes per row.

## Design

The selection is a bit mask per row group of 8,192 rows. A list of row indexes was rejected as the
main form: at 33% selectivity a load per row costs several times a SIMD pass over all rows. Below 8% a
list is derived once from the mask and shared by all columns. Bitmaps of up to 1,024 keys are tested in
two registers; larger ones need a gather, so only the selected rows are unpacked for them.

Join filters are tested in the space of packed codes. Any filter on a dictionary column is evaluated
once per entry. Bounds of all types are 64-bit order keys, so there is one pruning mechanism.

## Measurements

A shared AMD EPYC virtual machine with a load average near 80. CPU time per report varied by 40% between
runs of the same code, which at first made the sparse prefetch look like a loss. The figures below come
from one process that alternates the variants: nanoseconds per table row, median of 11, on 10 million
shipments. `monthly` keeps 26% of the rows and reads 4 columns, `lane` 4% and 6, `trend` 3% and 3, and
`full` reads 5 columns unfiltered.

| Change, alone | monthly | lane | trend | full |
|---|---|---|---|---|
| No look-ahead in dense reads | 1.61 | 1.82 | 0.55 | 1.32 |
| Dense prefetch 512 bytes ahead | 1.52 | 1.78 | 0.53 | 1.18 |
| Dense prefetch 2 kB ahead (the first version) | 1.35 | 1.71 | 0.50 | 0.96 |
| Dense prefetch 8 kB ahead (kept) | 1.28 | 1.69 | 0.49 | 0.77 |
| 2 kB, and sparse reads prefetch the next row group (kept) | 1.33 | 1.36 | 0.41 | 0.94 |

The profile behind the last row: 46% of the unpacking time was the one load of the sparse loop.

No gain: a distance of a whole row group, and a sparse threshold anywhere from 1 to 10 rows per 64
(within 5%). Prefetching dense data only to L2 lost 25% on `full`. At 12 bytes per row, `lane` runs at 8
to 14 GB/s, so what remains is mostly memory bandwidth.

Not taken alternately, so only indicative:

- Mapping segment files at 2 MB boundaries raised `FilePmdMapped` from 55 MB to 2.2 GB on ext4 with
  large folios, and lowered the CPU time of seven reports by 6%.
- Expanding NULLs with SIMD instead of a scalar loop took a scan of two nullable columns from about 1.1
  to 0.6 ns per row.

## Cold cache

A page fault reads around the page by the device's read-ahead size, 8 MB on this machine, which is most
of a segment. `MADV_RANDOM` was rejected because the kernel then ignores accesses when it chooses pages
to evict. Requesting pages before every read costs system calls in warm scans. So a part is requested
before its first verification, and a scan requests the rest of a segment's unpruned chunks once
`getrusage` shows that its thread has read from disk.

With all segment files evicted, `trial_balance` on 8 nodes read 617 MB (its five columns take up to 620 MB)
in 0.60 s, where `dd` with direct I/O reached 1.2 to 1.3 GB/s. Concurrent scans share only the page
cache; they are not synchronized.
