# Restoring a dump of plain PostgreSQL

## Problem

pg_dump precedes its tables with `SET default_table_access_method = heap`, so they all stayed on the
coordinator unless the user knew `--no-table-access-method`. A heap table of a pg_mpp cluster is dumped
with the same statement, and must stay a heap table.

## Options

| Option | Verdict |
|---|---|
| Ignore that setting always | Rejected: a user's own `SET` would stop working |
| Honor it only after the dump's `CREATE EXTENSION pg_mpp` | Rejected: dumps with `--table` or `--schema` lack that statement |
| A second access method for heap tables | Rejected: `USING heap` would show another name, and `amcheck` and `pageinspect` test for heap's OID |
| An unused storage parameter as a marker | Rejected: it shows in `\d+`, and means something else |
| Recognize a restoring session, and label heap tables | Chosen |

Every dump starts by clearing `search_path` and `check_function_bodies`. In such a session `heap` as
the default means `mpp`; `USING heap` is untouched. The label `local` follows its `CREATE TABLE` in a
dump, before the rows, and converts the empty table back. Its limit is `--no-security-labels`.

## Constraints

With the option, a table with `id PRIMARY KEY, email UNIQUE` lost its second constraint with an error
that psql scrolls past. That is not acceptable as the default, since the same restore used to succeed.
A restoring session therefore tries each constraint in a subtransaction. On 0A000 it replicates a small
table and tries again, and otherwise makes it a heap table. Replicating any size was rejected: on 64
nodes it multiplies the disk space by 64 without being asked.
