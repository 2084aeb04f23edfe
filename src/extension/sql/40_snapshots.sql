
CREATE FUNCTION mpp.create_snapshot(name text) RETURNS void
AS 'MODULE_PATHNAME', 'mpp_create_snapshot' LANGUAGE C;
COMMENT ON FUNCTION mpp.create_snapshot IS
  'Retains the committed rows of all distributed tables, as the calling statement sees them';

CREATE FUNCTION mpp.drop_snapshot(name text) RETURNS void
AS 'MODULE_PATHNAME', 'mpp_drop_snapshot' LANGUAGE C;
COMMENT ON FUNCTION mpp.drop_snapshot IS 'Releases a snapshot of mpp.create_snapshot';

REVOKE EXECUTE ON FUNCTION mpp.create_snapshot, mpp.drop_snapshot FROM PUBLIC;

CREATE FUNCTION mpp.get_snapshots()
RETURNS TABLE (name text, owner oid, created_at timestamptz, snapshot text)
AS 'MODULE_PATHNAME', 'mpp_get_snapshots' LANGUAGE C STABLE ROWS 100;

-- The data nodes are asked only if a query reads retained_bytes.
CREATE VIEW mpp.snapshots AS
SELECT name, pg_get_userbyid(owner) AS owner, created_at,
       mpp.get_retained_bytes(pg_snapshot_xmax(snapshot), ARRAY(SELECT pg_snapshot_xip(snapshot)))
           AS retained_bytes,
       snapshot
FROM (SELECT name, owner, created_at, snapshot::pg_snapshot FROM mpp.get_snapshots()) AS retained;
COMMENT ON VIEW mpp.snapshots IS 'The named snapshots of the current database';
GRANT SELECT ON mpp.snapshots TO PUBLIC;
