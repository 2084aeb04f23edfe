# Sort and window

## Problem

Sorts must follow PostgreSQL's order for every type, handle numerics whose representation changes from
batch to batch, and spill. Windows need PostgreSQL's exact results, including display scales. Neither
is on the critical path of the main job, so the options were compared by reasoning, not by measurement.

## Sort

| Option | Verdict |
|---|---|
| A comparator over the columns | Rejected: a type dispatch and an unpredictable branch per comparison |
| Whole normalized keys as byte strings | Rejected: it encodes every key of every row although the first usually decides, and needs one numeric encoding for all runs |
| One 64-bit word at a time, refining only ties | Chosen. Integer keys share a word according to their ranges in this run, and Highway's SIMD quicksort does the work |

Words are comparable only within one run, so the merge cannot use them. A heap of row comparisons would
bring the comparator back. Instead the merge takes from every run the buffered rows up to the least of
the runs' last buffered rows, and sorts those together. It compares single rows only in binary searches.

## Window

Every supported frame has bounds that never decrease, so a sliding sum and a monotonic queue replace a
segment tree. The same queue finds the largest display scale in a frame. Float sums are not slid,
because subtraction would change the rounding from PostgreSQL's.

Streaming each function through a huge partition was not built: `ntile`, `cume_dist` and frames that
end in the future need a second pass over spilled rows. Columns that only pass through do spill, and the
arguments and results of a partition beyond the budget are mapped files (`promise-check.md`).

## Sorting on the nodes

A final sort ran on one coordinator thread, and spilled beyond 64 MB.

| Option | Verdict |
|---|---|
| Range partitioning, then concatenation | Rejected: it needs a sample and an all-to-all exchange, and the client's one connection is the limit anyway |
| The nodes sort, and the session merges | Chosen. A merge waits for one particular sender, which deadlocks in general, but not above a sort (`src/execution/README.md`) |

The merge reuses the batch-wise merge of runs. With one small batch per node it would take one step per
node, so fewer than 20,000 rows are still sorted in the session.

## Top ranks

`row_number() ... = 1` and `rank() ... <= 100` sent and sorted every row. TPC-DS 67 has 11 partitions, so
a few nodes did all of that.

| Option | Verdict |
|---|---|
| A second window below the exchange | Rejected on paper: it still sorts every row |
| A heap of whole rows per partition | Rejected on paper: it needs a comparator per row, and ties make it unbounded |
| A heap of 64-bit order keys of the first sort key, as a filter | Chosen. It may keep too many rows, so it needs no exact order and no spilling |

The filter holds its rows back and tests them again, since data in date order would otherwise all pass a
test for the latest date. In TPC-DS 67 it keeps 8,805 of 5.8 million rows in 58 ms, and the window and its
exchange fell from 1,922 to 8 ms.

## Linguistic collations

| Option | Verdict |
|---|---|
| Sort keys from `strxfrm` or ICU | Rejected for libc: PostgreSQL itself does not trust `strxfrm` to agree with `strcoll` |
| Call the comparison function on the distinct strings of a run, and sort by their ranks | Chosen: exact for both providers, and a column with few values costs few comparisons |

ICU's symbols are found with `dlsym`, because their names contain the version of the server's library.

## Measurements

TPC-H tables at scale factor 10, 8 nodes on 8 cores of a busy machine; `EXPLAIN ANALYZE`, so no row goes to
the client. The range of three executions, one build after the other. The builds also differ in changes to
hashing and exchanges.

| Query | Before, ms | After, ms |
|---|---|---|
| Sort 5 million orders with their comments | 1,757 to 2,205 | 906 to 1,084 |
| `ntile(10)` over 5 million orders | 790 to 987 | 638 to 706 |
| The latest of 15 million orders per customer | 813 to 1,317 | 158 to 188 |
| The top 3 of 60 million lines in 1,000 partitions | 1,129 to 3,483 | 115 to 135 |
| The first 10 of 1.5 million comments, by ICU | 354 to 369 | 16 to 22 |
| All of them | 2,476 to 3,389 | 1,161 to 1,212 |
