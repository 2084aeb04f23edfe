# A rolling restart of seven or more nodes failed an open cursor

**Found by** the independent test of the operator's tools

**Symptom.** Each `mppctl stop --node` and `start --node` succeeded beside an idle cursor, which fetched after each start. The fetch after the seventh restart
failed with 08006, while all nodes were up.

**Cause.** The cursor recognized a planned stop only while the node had no replicas. After the node's return, the old attempt failed with a lost connection,
which counted against the six repetitions of the whole query.

**Fix.** When a query resumes after it has let its nodes be stopped, and the shard map has changed since the attempt's start, the counts of lost connections and
refusals begin again. That requires new rows and a new map each time, so a lasting fault still ends the query. A reset after any new row was not built: it would
repeat a large scan many times under such a fault.
The query also abandons such an attempt at once if it has lost a node. Its buffered rows could otherwise exceed the limit of remembered rows, and so prevent the repetition.

**Test.** `tests/replication/test_cursor_across_restarts.py`.

**Cost.** None measured.
