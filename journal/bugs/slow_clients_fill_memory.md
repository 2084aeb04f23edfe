# The rows that wait for slow clients were in no budget

- **Found by:** The independent test of overload (`slow_clients_fill_coordinator`, `slow_clients_fill_data_nodes`).
- **Symptom:** With `mpp.memory_limit = 256MB`, 40 stalled clients took 2,980 MB on the coordinator, and 200 took 1,700 MB on each node.
- **Cause:** A session held back 64 MB for each plan that may restart. On a node, a stalled query kept its tasks' inputs and messages, its local
  queues, one message from each sender of each exchange, the buffers of its spill files, and the columns of its scans.
- **Fix:** `BatchStore` reserves in the budget of all sessions, and spills beyond it. On a node, waiting rows are charged to their query. While they
  take an eighth of the limit, or received messages exceed `mpp.exchange_memory`, whatever has not moved for 100 ms is spilled, and scans release their
  columns. The buffers of all spill files share 4 MB. Beyond a quarter of the limit, a task spills as soon as it blocks. The senders of a gather
  share 2 MB for their messages, because the dispatcher keeps one of each for a stalled session.
- **Wrong guesses:** Spilling only once the whole budget was exceeded left 897 MB: a small holder is never asked to spill. Spilling when a task
  blocks fixed scans, but not joins, because messages arrive later and for receivers that have not started. Spilling only idle rows
  let 200 clients that start together take 838 MB; with both rules they took 392 and 412 MB.
- **Rejected:** Running a stalled query to its end into a file would free everything, but needs disk space for whole results. Admitting no query
  beside too many stalled ones would let idle cursors stop all reports.
- **Test:** `tests/queries/test_slow_clients.py` and `tests/queries/test_stalled_queries.py`.
- **Cost:** Beside many stalled clients, waiting rows pass through temporary files, which count toward `temp_file_limit`. Gathers from
  many nodes send smaller messages; the effect on speed was not measured.

## Measurements

The largest resident anonymous memory of a node's engine, in MB, with 50 and 100 open cursors. There were 4 nodes with 4 threads and
`mpp.memory_limit = 64MB`, and 2 million rows. One run each.

| Query | Spilling when a task blocks | Spilling idle rows |
|---|---|---|
| Scan of 800-byte rows | 109, 127 | 87, 97 |
| Join | 400, 685 | 170, 193 |
| Two full joins | 554, 977 | 183, 215 |
| Grouping by a unique text | 285, 459 | 183, 216 |

A further stalled query thus takes up to 0.7 MB instead of 8.5 MB: its plan, its operators, and the open partition of each spilled join or aggregation.

The next run had 32 nodes with 2 threads, `mpp.memory_limit = 128MB` and `mpp.exchange_memory = 16MB`, on one machine with a load average of 50.
Each client fetched one row of a cursor: two thirds of a scan of 400,000 rows of 800 bytes, and a sixth each of a join and of two full joins of
800,000 rows. All those queries stayed open on the nodes. Another session repeated a join, and checked its totals.

| Stalled clients | Largest engine, MB | Charged per node, MB | Dispatcher, MB | Sessions, MB | The other join: median and maximum, s |
|---|---|---|---|---|---|
| 0 | 62 | 0 | 6 | | 0.01, 0.02 |
| 100 | 192 | 69 | 124 | 588 | 0.08, 0.15 |
| 200 | 237 | 110 | 239 | 1,111 | 0.09, 0.19 |
| 300 | 234 | 112 | 354 | 1,622 | 0.08, 0.09 |

The peaks were 262 MB for one engine, which includes its caches, and 9.6 GB for all these processes. Temporary files took 24 GB. Twelve cursors were
then read to their ends, and had the right row counts. Before the limit on a gather's messages, the dispatcher took 3,818 MB in a similar run.
