
CREATE FUNCTION mpp.get_query_history()
RETURNS TABLE (id bigint, pid integer, role regrole, start_time timestamptz, queue_ms float8,
               cpu_ms float8, sent_bytes bigint, spilled_bytes bigint, has_all_nodes boolean,
               derived_tables regclass[], query text)
AS 'MODULE_PATHNAME', 'mpp_get_query_history' LANGUAGE C ROWS 4096;

CREATE VIEW mpp.query_history AS SELECT * FROM mpp.get_query_history();
COMMENT ON VIEW mpp.query_history IS 'The latest statements that ran on the data nodes';
GRANT SELECT ON mpp.query_history TO PUBLIC;
