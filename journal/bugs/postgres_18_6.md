# Three bugs of PostgreSQL 18.6 omitted, invented or showed rows

The package contains 18.6, since conda-forge has no 18.7. `src/coordinator/server_guards/` guards these statements if the running server is older than 18.7.
The other fixes of 18.7 are not imitated.

| Bug | Guard | Rejected |
|---|---|---|
| A multi-column range key prunes a partition with matching rows | No pruning for a table whose bounds can trigger it. That is decided by running PostgreSQL's own search for the first and last bound | No pruning for any such key, which would slow down the common `(year, month)` |
| `MERGE` runs a `NOT MATCHED` action after a `BY SOURCE` row was deleted concurrently | Each such action also requires a source row | Testing the source's columns, which may all be NULL |
| An upsert reads and changes a row that its view hides, or passes a row that a policy hides to its condition | The checks of 18.7 are added to the query. PostgreSQL's rewriter supplies the views' conditions, for an `INSERT` with a cascaded check option | Refusing such upserts. Adding the checks after parsing, which misses stored function bodies and rules |

18.7 also refuses `ALTER TABLE ... TYPE` while a view depends on the table's row type, as one with `mpp.get_changes(NULL::t, ...)` did. Such a view now depends
on the table instead, unless it stores a row of that type.

**Tests:** `test_range_pruning.py`, `test_merge_rechecks.py`, `test_upsert_hidden_rows.py` and `test_change_view_dependencies.py`. Each fails on 0.3.1. They also pass on a server built from the source of 18.7.
