# Edge cases of copies

Comparisons with heap tables found these faults.
`tests/derived/test_copy_edge_cases.py` has a regression test for each.

| Fault | Cause | Fix, and the rejected alternative |
|---|---|---|
| Wrong rows for `WHERE tableoid = ...` | The copy replaced all partition scans with the filters of one | No copy for such a reference. Comparing the filters would keep it, for a rare query |
| Stale rows after `SET NOT NULL`, or lost rows after `ATTACH PARTITION`, and a build in one transaction | The base lacks the transaction's own deletions, so the key was not an identity in it | The build checks the base if it has own deletions, and leaves the copy to the worker if that fails. Deferring on any DDL would also defer the copies of new tables |
| Stale values after a detached partition's columns were replaced | The storage id stays equal | The state row has each partition's column numbers. Rebuilding after every reattachment would be needless for a change of bounds |
| A malformed plan for a `bytea` or `inet` key | Joins and differences do not compare opaque values | Such a key is no identity |
| `pg_read_all_data` read rows that row security hides | It may read storage tables | They have row security without a policy. A permission hook would not hide `pg_stats` |
| A query waited for the `TRUNCATE` of a pruned partition | The usability check locks all partitions | A conditional lock |
| 54M05 after 64 MB of results | A slow node checked its memory after the others had returned rows | Senders check their share of half that limit. Holding back the whole result would stop streaming |

No wrong answer appeared in 2,060 comparisons in one snapshot under concurrent writes, continuous
advances, killed nodes, resizing and DDL. Duplicates before `ADD PRIMARY KEY` were a wrong guess:
that statement rewrites the table.
So was an `ATTACH PARTITION` just after the snapshot of an advance: that advance fails with 40001,
and the worker repeats it. A retry within the advance was therefore reverted.
