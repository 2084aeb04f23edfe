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
