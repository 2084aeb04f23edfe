
CREATE TABLE mpp.retired_storages (
    table_oid oid,
    storage_id bigint,
    dropper xid8 NOT NULL,
    definition bytea NOT NULL,
    PRIMARY KEY (table_oid, storage_id)
) USING heap;
COMMENT ON TABLE mpp.retired_storages IS
  'Internal; the dropped, truncated and rewritten storages that snapshots can read';

CREATE FUNCTION mpp.clone_table(source text, target text) RETURNS regclass
AS 'MODULE_PATHNAME', 'mpp_clone_table' LANGUAGE C;
COMMENT ON FUNCTION mpp.clone_table(text, text) IS
  'Creates a table that shares the files of a distributed table';

CREATE FUNCTION mpp.clone_table(source text, target text, as_of text) RETURNS regclass
AS 'MODULE_PATHNAME', 'mpp_clone_table' LANGUAGE C;
COMMENT ON FUNCTION mpp.clone_table(text, text, text) IS
  'Clones a table, which may have been dropped, as of a named snapshot or a timestamp';

CREATE FUNCTION mpp.clone_table(source text, target text, as_of timestamptz) RETURNS regclass
AS 'MODULE_PATHNAME', 'mpp_clone_table_at_time' LANGUAGE C;
COMMENT ON FUNCTION mpp.clone_table(text, text, timestamptz) IS
  'Clones a table, which may have been dropped, as of a timestamp';

CREATE FUNCTION mpp.get_automatic_snapshots()
RETURNS TABLE (name text, created_at timestamptz, snapshot text)
AS 'MODULE_PATHNAME', 'mpp_get_automatic_snapshots' LANGUAGE C STABLE ROWS 100;

CREATE VIEW mpp.automatic_snapshots AS
SELECT name, created_at,
       mpp.get_retained_bytes(pg_snapshot_xmax(snapshot), ARRAY(SELECT pg_snapshot_xip(snapshot)))
           AS retained_bytes,
       snapshot
FROM (SELECT name, created_at, snapshot::pg_snapshot FROM mpp.get_automatic_snapshots()) AS retained;
COMMENT ON VIEW mpp.automatic_snapshots IS
  'The snapshots of mpp.history_retention in the current database';
GRANT SELECT ON mpp.automatic_snapshots TO PUBLIC;
