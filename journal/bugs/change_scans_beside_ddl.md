# Change scans missed DDL that followed their snapshot, analysis or planning

## Cached statements

**Symptom.** After a table was replaced by a rename, a prepared `mpp.get_changes(NULL::t, ...)` still read the old table. After
`ADD COLUMN`, `(data).*` lacked the column, and after `DROP TABLE` every execution failed with XX000.

**Cause.** The plan depended on the table, but the analyzed statement only named its type, for which PostgreSQL records nothing.

| Option | Result |
|---|---|
| Add a `regclass` constant or a range table entry to the analyzed query | Rejected: views and rules would store it |
| `ResetPlanCache()` when such a table changes | Rejected: each `ANALYZE` would discard all of the session's plans |
| Invalidate the statements that depend on the function | Chosen |

## Attached partitions

**Symptom.** One READ COMMITTED statement read the changes and created the next snapshot. A partition that was attached between
its planning and its snapshot was never reported. With `EXECUTE`, which takes its snapshot first, it was reported twice.

**Fix.** Both raise 40001. A scan checks that it covers the partitions in its statement's snapshot, and `mpp.create_snapshot`
makes its opposite check at every isolation level.

## Later domain constraints

**Symptom.** A restored row violated a domain constraint that was added after its deletion.

**Cause.** `ALTER DOMAIN` validates only current rows, and PostgreSQL does not check a value that already has the domain's type.

| Option | Result |
|---|---|
| Check each value in the scan | Not built: each scan path would need checks of nested values |
| Raise 55000 if the snapshot lists the constraint's `xmin` as unfinished | Rejected: retained snapshots list no subtransactions |
| Raise 55000 unless the constraint's `xmin` precedes the snapshot's `xmin` | Chosen |

The check also refuses valid rows. It reads the raw `xmin`, because a frozen catalog row can be newer than a retained snapshot.
A snapshot now also [records the constraints that it sees](old_domain_blocks_snapshot.md).
