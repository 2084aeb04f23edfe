# Staging statements on the data nodes

One cast to a date, input check or volatile default passed every row of a statement through the coordinator's process.

| Change | Chosen | Rejected, without being built |
|---|---|---|
| Casts to dates and times | The call carries the transaction's start time, for `now` and `today` | Returning those rows to the coordinator |
| Random values | Rewrites still treat them as coordinator-only. The physical planner keeps them on the nodes if each row is on one node | Placement by the rewrites, which may replicate rows |
| The clock | The session's time plus the query's run time on the node | A node's own clock, whose offset could put a value before `now()` |

2 million rows, 3 nodes in `/dev/shm`, old and new alternately on a shared machine. CPU is that of the session's process, to 10 ms.

| Statement | Old ms | New ms | Old CPU | New CPU |
|---|---|---|---|---|
| `CREATE TABLE AS` with `::timestamp` | 1,560; 1,459; 1,331 | 185; 157; 167 | 1,100 to 1,270 | 0 to 10 |
| Filter by `pg_input_is_valid` | 218; 245; 207 | 78; 69; 81 | 130 to 190 | 0 to 10 |
| `DEFAULT gen_random_uuid()` | 4,154; 4,327; 3,800 | 201; 214; 75 | 3,290 to 3,600 | 0 to 10 |
| `DEFAULT uuidv7()` | 2,810; 3,046; 2,707 | 71; 120; 77 | 2,650 to 2,960 | 0 |
| `DEFAULT clock_timestamp()` | 683; 735; 706 | 79; 72; 64 | 630 to 680 | 0 to 10 |
| `ORDER BY random() LIMIT 1000` | 114; 107; 112 | 12; 23; 10 | 100 to 110 | 0 |
| `md5()` beside a function that reads a table | 2,594; 3,198; 2,363 | 1,244; 1,086; 1,120 | 2,300 to 3,120 | 1,010 to 1,160 |

Wrong guesses: `INSERT ... SELECT ... UNION ALL` needed no change, as only its casts and defaults kept it on the coordinator.
And a native function was no longer always deterministic: the nodes' cache of join tables assumed so, and reused random values.
