
CREATE FUNCTION mpp.get_nodes()
RETURNS TABLE (node_index integer, name text, host text, port integer, state text, last_error text,
               primary_name text, mirror_name text, mirror_host text, mirror_state text,
               term integer)
AS 'MODULE_PATHNAME', 'mpp_get_nodes' LANGUAGE C ROWS 8;

CREATE VIEW mpp.nodes AS SELECT * FROM mpp.get_nodes();
COMMENT ON VIEW mpp.nodes IS
  'The data nodes as the coordinator sees them: up, connecting, down or refused';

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

-- pg_stat_activity hides the query text of other roles.
CREATE VIEW mpp.queries AS
SELECT entry.*, activity.datname, activity.usename, activity.query
FROM mpp.get_admission_entries() WITH ORDINALITY
  AS entry (pid, state, priority, estimated_rows, estimated_memory_bytes, queued_at, admitted_at,
            position)
JOIN pg_catalog.pg_stat_activity AS activity USING (pid);
COMMENT ON VIEW mpp.queries IS
  'Queries under admission control: queued, running, or suspended by a client or a lock';

CREATE FUNCTION mpp.get_live_snapshots() RETURNS TABLE (pid integer, snapshot text)
AS 'MODULE_PATHNAME', 'mpp_get_live_snapshots' LANGUAGE C ROWS 100;

CREATE VIEW mpp.live_snapshots AS
SELECT pid, live.snapshot::pg_snapshot, activity.datname, activity.usename, activity.xact_start,
       activity.query
FROM mpp.get_live_snapshots() AS live
JOIN pg_catalog.pg_stat_activity AS activity USING (pid);
COMMENT ON VIEW mpp.live_snapshots IS 'Snapshots whose row versions the data nodes retain';

GRANT SELECT ON mpp.nodes, mpp.prepared_transactions, mpp.queries, mpp.live_snapshots TO PUBLIC;

CREATE FUNCTION mpp.status_hold_handler(internal) RETURNS table_am_handler
AS 'MODULE_PATHNAME', 'mpp_status_hold_handler' LANGUAGE C;
CREATE ACCESS METHOD mpp_status_hold TYPE TABLE HANDLER mpp.status_hold_handler;
CREATE TABLE mpp.transaction_status_hold () USING mpp_status_hold;
COMMENT ON TABLE mpp.transaction_status_hold IS
  'Its relfrozenxid keeps pg_xact from being truncated while a data node may need an outcome';
