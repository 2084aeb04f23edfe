
CREATE FUNCTION mpp.get_node_load()
RETURNS TABLE (node text, read_shard_count float8, busy_fraction float8, relative_speed float8,
               round_trip_ms float8, avoidance_reason text)
AS 'MODULE_PATHNAME', 'mpp_get_node_load' LANGUAGE C ROWS 8;

CREATE VIEW mpp.node_load AS SELECT * FROM mpp.get_node_load();
COMMENT ON VIEW mpp.node_load IS 'The measurements by which queries choose their replicas';
GRANT SELECT ON mpp.node_load TO PUBLIC;
