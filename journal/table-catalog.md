# Where a table's storage id, placement and keys live

Data nodes have no catalog, so the coordinator must map a relation to a 64-bit storage id and a
placement, through TRUNCATE, rewrites, rollbacks, renames and pg_dump.

## Storage id

| Option | Result |
|---|---|
| The relfilenode | Rejected. It is 32 bits and reused, and `CREATE DATABASE ... TEMPLATE` copies it. |
| A catalog table keyed by relation | Rejected on reading `cluster.c`: a rewrite swaps the files of two relations without any callback, so the mapping would have to be swapped by guesswork. It is also invisible to `DROP DATABASE`, and churns a heap on a coordinator whose xmin long reports pin. |
| One page in the relation's own file | Chosen. The host's swaps, pending deletes and WAL make it transactional. `DROP DATABASE` reads the pages from the directory. |

The id is the creating gxid followed by a 20-bit counter. It needs no sequence, and tells a scan
without any lookup whether its snapshot precedes the storage. A heap shows such a snapshot an empty
table; we raise 40001. That includes newly created tables, because create, load and rename is the
usual way to replace one.

## Placement

The host rejects the `mpp` namespace in reloptions. A prototype forced it in: later `ALTER TABLE SET`
failed, and pg_dump printed one quoted name. Column security labels survive renames and are dumped
right after `CREATE TABLE`, so they were chosen. Setting one rewrites the table, so a label can never
disagree with the rows.

A surprise: with `schema = mpp` in the control file the schema is not a member of the extension, so a
dump contains `CREATE SCHEMA mpp`, which fails in any database made from `template1`. The extension
now lives in `pg_catalog` and creates its own schema.

## Indexes

A real btree on the coordinator gives wrong answers: in a prototype it grew 2.2 MB per 100,000 rows,
and missed rows written past it (count 0 against 1).

| Option | Result |
|---|---|
| A dummy index access method, named in `IndexStmt` | Misses `ADD PRIMARY KEY` and `ALTER COLUMN TYPE`, which build a btree without passing the hook. |
| Change `pg_class.relam` after the build | Worked in a prototype, but must be undone around `ALTER COLUMN TYPE`, mapped back when restoring dumps, and special-cased for `USING INDEX`, `LIKE` and partitions. |
| Keep the btree in the catalog, and replace `aminsert` and `amgettuple` in the relcache entry | Chosen. The host always calls a table callback first, which installs the two functions. Every DDL path above worked without code of ours, and dumps restore into plain PostgreSQL. |

The cost is one relcache lookup per index and inserted row (per batch for COPY). The replaced functions
outlive `SET ACCESS METHOD heap`, so they check the table and restore the originals.

## Keys added to existing rows

`GROUP BY ... HAVING count(*) > 1` would validate without writing, but the segments would lack the
key's lookup structure, and a round-robin table has to move anyway. One mechanism, a rewrite through
the ordinary writer, does all three. The price is that a restore writes each keyed table twice.

## Type changes

The host skips the rewrite for a binary-coercible cast such as `integer` to `oid`, but the nodes store
the two differently. The hook wraps the conversion in `COALESCE`, which makes the host rewrite. The
first version did so for every change of engine type; PostgreSQL's regression tests showed that this
breaks generated columns, which take no `USING`. The same run led to leaving virtual columns out of
the storage, since their type changes without a rewrite.

## Temporary tables

They stay on the coordinator. The host drops them at session exit, when a session must not wait for
the dispatcher, so distributed ones would need a sweeper that deletes storages on its own judgement.
