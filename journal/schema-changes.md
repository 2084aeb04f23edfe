# Schema changes without a pass through the coordinator

On 20 million rows, `SET NOT NULL` and `ADD CHECK` took 10 s each, and `int` to `bigint` 32 s, because PostgreSQL's
`ATRewriteTable` fetched every row. A copy of the table took 1.7 s.

| Change | Chosen | Rejected, without being built |
|---|---|---|
| Validation | PostgreSQL's own scan receives only violating rows, so its snapshot and errors stay | Adding the constraint as `NOT VALID` and running SQL: needs our own errors, and the planner trusts `attnotnull` |
| Wider integer | The conversion becomes a `RelabelType`; a segment opens an integer column with the reader's type. Merges keep widths apart | Letting PostgreSQL rewrite into the same storage: it clears the missing values of added columns |
| Sort order | A version in the storage file; the order is sent before the commit, and merges rewrite older segments | A version in a security label: `pg_dump` would emit it |

The validation scan was first recognized by the names of two memory contexts. An extension's function that scans a table
while `ALTER TABLE` evaluates it would have matched, and seen only violating rows. The scan must now begin in the very context
in which the statement started.

10 million rows of five columns, 3 nodes in `/dev/shm`, three runs on a shared machine. The old code was not timed on this table.

| Statement | ms |
|---|---|
| `CREATE TABLE AS SELECT *` | 120, 114, 97 |
| `SET NOT NULL`, the table's first scan | 9.4, 8.4, 8.5 |
| `ADD CHECK (amount >= 0)` | 11.3, 14.0, 11.1 |
| `int` to `bigint` | 1.0, 1.2, 1.4 |
| `SET (mpp.order_by)` | 1.4, 1.7, 1.7 |

The validation filter runs above the scan. As a scan filter, it could skip row groups by their bounds.
