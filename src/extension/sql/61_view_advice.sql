
CREATE FUNCTION mpp.advise_views(max_bytes bigint DEFAULT NULL)
RETURNS TABLE (name text, saved_cpu_ms float8, estimated_rows bigint, estimated_bytes bigint,
               query_ids bigint[], ddl text)
AS 'MODULE_PATHNAME', 'mpp_advise_views' LANGUAGE C ROWS 10;
COMMENT ON FUNCTION mpp.advise_views IS 'Proposes incremental views for the statements of mpp.query_history';
