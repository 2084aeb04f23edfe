# The segment cache

## Problem

Segment files were mapped, and a chunk was verified once per process. A page that the kernel evicted
and read again was trusted, so 35 of 40 altered sectors gave a wrong sum, and a merge gave it valid
checksums. Each file also took two mappings for ever, which stopped a node at 32,500 files, and column
directories and dictionaries were neither counted nor evicted.

## Options

| Option | Assessment |
|---|---|
| Verify at every read | Sound, but hashes whole chunks where a scan reads a few rows. Not built |
| Keep the mappings, and verify again after a page fault or a `mincore` miss | Unsound: another thread or process can bring the page back unnoticed. Not built |
| `mlock` verified pages | The default limit is 8 MB. Not built |
| Copy into the process with `pread`, verify, and evict by an own policy | Chosen. It also removes the mappings and `SIGBUS`, and tells scans exactly what is in memory |

The unit of eviction is a segment's column, whose chunks are loaded on demand. A scan therefore pins
once per column and segment, and reading a chunk costs one flag test. The cache has the part of
`mpp.memory_limit` that operators do not use; reads stay buffered, so the page cache is a second tier.
Eviction samples 24 objects and takes the lowest decayed access count, weighted by the cost of a request
per byte. The count survives eviction.

## Measurements

20 million shipments on one node with two threads, on a loaded machine. Engine CPU per warm report in
ms, as the median of five alternating runs:

| Memory | `lane_margin` | `brand_history` | The mix | The mix with mappings, same run |
|---|---|---|---|---|
| `malloc` | 14.3 | 36.4 | 16.9 | 13.0 |
| Arena of huge pages | 8.8 | 20.3 | 11.8 | 11.8 |

## Wrong guesses

- That `malloc` would do. The kernel had mapped the files with huge pages.
- Strings kept the file's source alive instead of their chunk, which crashed an idle cursor.
- Small files and columns were cached whole and verified later, so damaged bytes outlasted a repair.
- A header could be evicted while its columns were in use. Each of 100 stalled clients then loaded its
  own copy, 418 MB in all. A column's pointer now pins the header.
- ANALYZE loaded scattered single chunks, and scans of those were up to twice as slow. Samples now
  bypass the cache.

## Beyond `mpp.memory_limit`

Under memory pressure the page cache was no second tier, but a copy of the first. Raising `mpp.memory_limit` would
also have let the operators grow. The cache therefore follows the process's resident size, which covers what no
budget counts; [cooperative-scans.md](cooperative-scans.md) has the figures. Three changes came with it, and were not measured by
themselves: access counts age with the evicted bytes instead of the time, a sample goes on until it has 24 large
objects, and huge pages are off while the cache returns memory.

## Costs

Data between the cache's size and the machine's memory is copied and verified at each use, where it was
read in place. The first report on a column pays for that and for fresh pages: 124 ms instead of 20.
