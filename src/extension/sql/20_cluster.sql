
CREATE FUNCTION mpp.get_prepared_transactions()
RETURNS TABLE (gxid xid8, prepared_at timestamptz, node text)
AS 'MODULE_PATHNAME', 'mpp_get_prepared_transactions' LANGUAGE C ROWS 8;

CREATE VIEW mpp.prepared_transactions AS SELECT * FROM mpp.get_prepared_transactions();
COMMENT ON VIEW mpp.prepared_transactions IS
  'Transactions for which a data node has voted, and whose outcome it does not know yet';

CREATE FUNCTION mpp.get_admission_entries()
RETURNS TABLE (pid integer, state text, priority integer, estimated_rows float8,
               estimated_memory_bytes bigint, queued_at timestamptz, admitted_at timestamptz)
AS 'MODULE_PATHNAME', 'mpp_get_admission_entries' LANGUAGE C ROWS 100;

CREATE FUNCTION mpp.get_query_progress()
RETURNS TABLE (pid integer, node text, memory_bytes bigint, spilled_bytes bigint,
               finished_row_groups bigint, row_groups bigint)
AS 'MODULE_PATHNAME', 'mpp_get_query_progress' LANGUAGE C STABLE ROWS 100;

CREATE VIEW mpp.query_progress AS SELECT * FROM mpp.get_query_progress();
COMMENT ON VIEW mpp.query_progress IS 'Memory and scan progress of each query on each data node';

-- The data nodes are asked only if a query reads one of the three columns that come from them.
-- pg_stat_activity hides the query text of other roles.
CREATE VIEW mpp.queries AS
WITH progress AS MATERIALIZED (SELECT * FROM mpp.get_query_progress())
SELECT entry.*,
       (SELECT max(memory_bytes) FROM progress WHERE pid = entry.pid) AS memory_bytes,
       (SELECT sum(spilled_bytes)::bigint FROM progress WHERE pid = entry.pid) AS spilled_bytes,
       (SELECT round(100 * sum(finished_row_groups) / nullif(sum(row_groups), 0), 1)
        FROM progress WHERE pid = entry.pid) AS scanned_percent,
       activity.datname, activity.usename, activity.query
FROM mpp.get_admission_entries() WITH ORDINALITY
  AS entry (pid, state, priority, estimated_rows, estimated_memory_bytes, queued_at, admitted_at,
            position)
JOIN pg_catalog.pg_stat_activity AS activity USING (pid);
COMMENT ON VIEW mpp.queries IS
  'Queries under admission control: queued, running, or suspended by a client or a lock';

CREATE FUNCTION mpp.get_live_snapshots() RETURNS TABLE (pid integer, snapshot text)
AS 'MODULE_PATHNAME', 'mpp_get_live_snapshots' LANGUAGE C ROWS 100;

CREATE FUNCTION mpp.get_retained_bytes(xmax xid8, running xid8[]) RETURNS bigint
AS 'MODULE_PATHNAME', 'mpp_get_retained_bytes' LANGUAGE C STABLE STRICT COST 10000;

CREATE VIEW mpp.live_snapshots AS
SELECT pid, snapshot,
       mpp.get_retained_bytes(pg_snapshot_xmax(snapshot), ARRAY(SELECT pg_snapshot_xip(snapshot)))
           AS retained_bytes,
       activity.datname, activity.usename, activity.xact_start, activity.query
FROM (SELECT pid, snapshot::pg_snapshot FROM mpp.get_live_snapshots()) AS live
JOIN pg_catalog.pg_stat_activity AS activity USING (pid);
COMMENT ON VIEW mpp.live_snapshots IS 'Snapshots whose row versions the data nodes retain';

GRANT SELECT ON mpp.prepared_transactions, mpp.queries, mpp.query_progress,
    mpp.live_snapshots TO PUBLIC;

CREATE FUNCTION mpp.status_hold_handler(internal) RETURNS table_am_handler
AS 'MODULE_PATHNAME', 'mpp_status_hold_handler' LANGUAGE C;
REVOKE EXECUTE ON FUNCTION mpp.status_hold_handler FROM PUBLIC;
CREATE ACCESS METHOD mpp_status_hold TYPE TABLE HANDLER mpp.status_hold_handler;
CREATE TABLE mpp.transaction_status_hold () USING mpp_status_hold;
COMMENT ON TABLE mpp.transaction_status_hold IS
  'Its relfrozenxid keeps pg_xact from being truncated while a data node may need an outcome';
