# The engine inside a PostgreSQL server

## Durable state

The engine needs atomic, crash-safe changes to small records, at several thousand a second, from one
thread. Earlier measurements of a heap table written by a worker: 3,700 write-vote-settle cycles a
second with a flush each, 29,000 with a flush for every ten, and no autovacuum at all (30,000 dead
rows counted as 0) until the worker called `pgstat_report_stat`.

- **SPI with an upsert on a primary key** plans, executes and maintains an index for each change.
  Not built: the engine holds every key in memory anyway.
- **`simple_heap_insert` and `simple_heap_delete` with a map from key to TID** (chosen). `VACUUM FULL`
  would invalidate the map, so the store compares the relation's file number in each transaction.

Segments are WAL-logged only above `wal_level=minimal`. Logging doubles a load's writes, and nothing
reads those records until there are mirrors or base backups, so `mppctl` defaults to `minimal`.

## Exit

The first plan was to join the threads in `before_shmem_exit`, because static destructors under
running threads had crashed a test worker. But FATAL can be raised inside a host call while the main
thread holds an engine mutex, and the join would then deadlock. The engine is crash-safe, so the
worker calls `_exit` from `on_proc_exit`, after the host has released its shared memory.

## Evaluators

Engine threads cannot use `shm_mq` or latches, so they use a Unix socket. For cancellation:

- **SIGINT to the evaluator** has two races. Sent early, the signal is cleared before the request
  starts; sent late, it cancels the next request, which belongs to another query.
- **Closing the connection**, which the evaluator checks from a 20 ms timer (chosen), can only hit the
  request on that connection. The engine thread returns at once, even if the function ignores
  interrupts.
