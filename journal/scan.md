# Scan

## Problem

The main job needs about 15 ms per report and node of 10 million shipments. Its reports keep 1% to 33%
of the rows after two or more dimension filters, so the cost is in testing codes and in reading the
survivors of the other columns. One core reads memory at 16 to 20 GB/s on an idle machine, and the
columns of a report take 7 to 12 bytes per row.

## Design

The selection is a bit mask per row group of 8,192 rows. A list of row indexes was rejected as the
main form: at 33% selectivity a load per row costs several times a SIMD pass over all rows. Below 8% a
list is derived once from the mask and shared by all columns. Bitmaps of up to 2,047 keys are tested in
registers; larger ones need a gather, so only the selected rows are unpacked for them.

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

## Cycles per row

One node with 20 million shipments, 400,000 products and 3.25 million customers, on one Zen 5 core at
3.1 GHz. Load on the sibling hardware thread changed times by 2x, so two or three servers with
different builds shared one core and the same files, and alternated every three queries. Equal builds
then agree within 2%, except on `trial_balance` (10%).

A sequential read costs 2.0 ns per cache line (32 GB/s), and irregular loads 4.2 to 5.6 ns.

| Report | MB read | Limit at 32 GB/s (ms) | Before (ms, quiet core) |
|---|---|---|---|
| `trial_balance` | 155 | 4.8 | 53 |
| `brand_history` | 90 | 2.8 | 14.4 |
| `full_star` | 70 | 2.2 | 8.5 |
| `lane_margin` | 39 | 1.2 | 5.0 |
| `monthly_revenue` | 31 | 1.0 | 5.3 |
| `facility_trend` | 20 | 0.6 | 4.1 |

The bytes are calculated from the bit widths. So the earlier conclusion that memory bandwidth is what
remains was wrong for this processor: instructions were most of the time.

| Change, alone | Mix of nine reports | Largest effects |
|---|---|---|
| Tables of up to 512 small values are looked up in registers | -4% | `trial_balance` -13% |
| A sparse join key is ranked in a bitmap instead of hashed | -3% | `claims_by_carrier` -13%, `brand_history` -4% |
| 16-bit lanes, a funnel shift, byte-wise row lists, one-pass widening (together) | -10% | `facility_trend` -18%, `full_star` -16% |
| The next chunk's entry and header are prefetched | -1% | |
| Batches of 4,096 rows | -8% | `trial_balance` -13% to -20% |

The final build against the first, in one run that includes other changes of the executor: -15%.

No gain: batches of 8,192 rows (`trial_balance` -10%, the others +2%), non-temporal prefetches, and any
threshold for the sparse prefetch from 2 to 10 cache lines per row. What remains of `trial_balance` is
the scatter into the counters (25%, 2 cycles per row), unpacking to 64 bits (23%) and four passes that
turn keys into groups; less would take vectors narrower than 64 bits. Aggregating by the foreign keys
before the joins was not built, since the register lookups removed most of the joins' cost.

Wrong guess: that the slowest of the 64 machines lack AVX-512, because their times had the proportions
of the AVX2 kernels. All have it. The AVX2 work was kept: with AVX-512 disabled in Highway, register
tables took the six longest reports from 9.2 to 7.6 ms per report of the mix, and byte shuffles in place
of lane permutations gave a further 11%.

## Under writes

The same node after 2,008 loads of 250 rows, 4,500 corrections and 30 corrections of a carrier's month,
which is about half an hour of the main job, beside an unchanged copy:

| | Mix of nine | `customer_statement` | `facility_trend` | `trial_balance` |
|---|---|---|---|---|
| Before | +22% | +69% to +88% | +34% to +38% | +20% |
| After | +12% | +13% | +15% | +9% |

Small segments and late rows were not the cause: 15 segments were added, and pruning held. Roaring's
iterator took 3 ns per deleted row in every scan, and 3% of the recent rows were deleted. Now the
containers are read directly, after the filters, and a row group with few deleted rows is decoded in one
pass; these were measured only together. The rest is more data: 17% more row groups for the current
year, to which all loads go, and 5% more for other ranges. A cached bit mask per segment was rejected,
because a snapshot that predates a deletion has a set of its own.

## Cold cache

A page fault reads around the page by the device's read-ahead size, 8 MB on this machine, which is most
of a segment. `MADV_RANDOM` for all files was rejected because the kernel then ignores accesses when it
chooses pages to evict. The first design requested the rest of a segment once `getrusage` showed that
the thread had read from disk. That is too late for chunks that were evicted after their verification.

Memory pressure was emulated by a process that evicts the least recently read whole file, which is
harsher than the kernel. The table has 760 MB; the disk read 320 to 1,040 MB/s, depending on other load,
so bytes are the reliable figure. A short query ran beside the reports.

| Design | One `trial_balance` (needs 124 MB) | 100 mixed reports, 16 sessions | 16 `trial_balance`, 8 sessions |
|---|---|---|---|
| `getrusage` | 322 MB | 120 MB cache: 88.6 GB, 85 s; short query p50 160 ms | 44 MB cache: 259 GB, 277 s |
| `mincore` per segment, loader threads, shared start | 124 MB | | 44 MB: not finished in 160 s |
| And a test per morsel, no read-ahead under a backlog | 124 MB | 190 MB: 3.3 GB, 4.9 s; 12 ms | 60 MB: not finished in 20 s |
| And `MADV_RANDOM` while a segment is missed | 124 MB | 190 MB: 1.7 GB, 5.2 s; 13 ms | 60 MB: 1.6 to 1.8 GB, 3.6 to 5.5 s |

The failures were cascades: one fault on an evicted chunk read 8 MB per column, which evicted the
chunks of all other scans. `mincore` costs a warm `customer_statement` 0.1 ms of 1.0, and the mix 1%.
It cost 0.9 ms while that report's rarely read output columns were on disk, until such columns were
tested by one chunk and once per segment.

Two scans that start 40 ms apart with a 60 MB cache read 132 MB in all, and eight read 736 MB. Scans
that drift apart by more than the cache do not meet again; choosing each next segment by the others'
position was not built.

The first design, on 8 nodes: with all segment files evicted, `trial_balance` read 617 MB (its five columns take up to 620 MB)
in 0.60 s, where `dd` with direct I/O reached 1.2 to 1.3 GB/s.
