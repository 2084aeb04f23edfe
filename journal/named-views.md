# Reading an incremental view by name

The storage table of a view has signed partial rows at an old snapshot, so no query may see them. The
materialized view's own table is empty. None of the choices below was timed.

| Option | Result |
|---|---|
| A scan of the view combines the stored rows with the changes | Not built. It duplicates the matcher's finalization, and needs a second path for an invalid view |
| Create a plain view instead | Not built. PostgreSQL would expand it everywhere, but `REFRESH`, `DROP MATERIALIZED VIEW` and `pg_matviews` would not apply |
| Expand the reference in the planner hook, and let the matcher find the view | Chosen. Every fallback is the definition itself |

## What the planner hook misses

- **Inlined SQL functions.** PostgreSQL parses their bodies inside its planner, after the hook. The first
  version would have scanned the empty table there; reading the code showed it before a test ran. Such a
  function is now not inlined, and `get_relation_info_hook` raises an error for any reference that remains.
- **`COPY view TO`** has no plan. It becomes `COPY (SELECT ...) TO`.

## Privileges

A stored materialized view never shows the rows that its `WHERE` removes. An expanded one could, to a
function that is pushed below the aggregation. The expansion is therefore a security barrier for roles
without the owner's privileges. The binder does not count its tables as having hidden rows, because it
lies above the whole aggregation. That was expected to allow matching, but `view_matching.cc` also stops
at every barrier operator, so these roles get correct results from the tables.

## Dumps

A table's placement is in one label per column, which a restore applies one at a time. A view's storage
table needs all of it at its creation, so a view has one label with column numbers. They survive renames,
and a materialized view cannot gain or lose columns.
