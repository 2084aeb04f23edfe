# Maintaining copies and incremental views

Each query pays for the pending rows of what it reads, and each base retains old versions of all tables. Advances must be frequent and cheap.

| Question | Chosen | Not built |
|---|---|---|
| Form of the plans | Operator trees, with the roots of loads and bulk deletions | SQL, which can name neither a base nor a row id |
| Counting pending rows | PostgreSQL's table statistics, calibrated by one change scan per unknown base | A change scan per poll, which costs every node a query |
| A deleted extreme | Recompute the groups within one `IN` list per key | A rebuild |
| Extent of a fold | The values of the first sort column with 25% more rows than groups | The whole view, which lets one busy day grow to a quarter of it |
| Processes | A scheduler and a builder per database | One worker, whose build would stop all advances |

Wrong guess: that ignoring the commits of empty advances would let an idle cluster stop advancing. The dispatcher's commits had to be excluded too.

## Cost

CPU milliseconds of 4 data nodes together, for 10 million rows in the order of their day; the range of three advances on a very busy machine.
The coordinator adds 3 to 26 ms. The copies have four columns, and the view has 50,000 groups.

| Change | Copy sorted by its key | Copy sorted by day | View |
|---|---|---|---|
| Build, one run | 4,130 | 2,892 | 3,261 |
| None | 4 to 9 | 5 to 10 | 6 to 8 |
| 4,000 insertions | 28 to 38 | 22 to 32 | 24 to 35 |
| 20 scattered updates | 67 to 81 | 48 to 75 | 34 to 46 |
| 2,000 scattered updates | 105 to 186 | 135 to 165 | 55 to 63 |
| 200,000 updates in 20 days | 582 to 656 | 486 to 641 | 178 to 220 |
| The same, of an omitted column | 119 to 249 | 128 to 133 | 164 to 195 |

A bulk update thus costs about 3 µs a row in a copy, and 1 µs in a view. The idle launcher and scheduler use 2.9 ms a second.

## Open

An advance that writes costs over 20 ms, however few its rows. It was not profiled; every shard takes part in its commit.
A copy finds deleted rows through the join's filters. How that cost grows with the copy was not measured.
