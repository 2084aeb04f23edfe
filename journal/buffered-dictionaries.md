# Dictionaries that buffered batches keep alive

## Problem

A segment's dictionary has up to 262,143 entries, and a batch counts only as many entries as it has
rows. Batches under 256 rows were copied before they were buffered. A join's build side with 300 rows
from each of 1,000 segments therefore kept 1,000 whole dictionaries alive, while the budget counted
300,000 entries. Shared plans, rank filters, claims and exchange buffers did the same. The sort does
not, because it copies every row. The fault was found by reading the code.

## Options

None was timed; they are compared by the work that they add.

| Option | Drawback |
|---|---|
| Copy every column whose dictionary is much larger than its batch | A full scan also has such batches, so each string would be hashed twice |
| Count each distinct dictionary in the budget | A small build side above a large join would spill, and lose its key filters |
| Keep a new dictionary while the earlier ones have at most 8 entries per buffered row, else copy the rows | The latest dictionary of each column and task remains uncounted |

`BatchDetacher` implements the last. It copies nothing in a full scan, and only a selective input
has the cost of the copy. `batch_buffer_test.cc` checks both cases: of 20 dictionaries with 20,000
entries and 300 buffered rows each, at most 4 stay alive.
