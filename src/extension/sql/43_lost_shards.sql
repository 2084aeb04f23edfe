
CREATE FUNCTION mpp.get_lost_shards()
RETURNS TABLE (shard integer, state text, node text, source text, stale_since timestamptz,
               down_nodes text, alternative_nodes text)
AS 'MODULE_PATHNAME', 'mpp_get_lost_shards' LANGUAGE C ROWS 4;

CREATE VIEW mpp.lost_shards AS SELECT * FROM mpp.get_lost_shards();
COMMENT ON VIEW mpp.lost_shards IS
  'The shards without an available synchronized replica, and the best remaining copy of each';
GRANT SELECT ON mpp.lost_shards TO PUBLIC;

-- For mppctl recover-shard. Has no effect unless mpp.lost_shards has a row with these values.
-- node may also be one of that row's alternative_nodes.
CREATE FUNCTION mpp.accept_data_loss(shard integer, node text, source text) RETURNS void
AS 'MODULE_PATHNAME', 'mpp_accept_data_loss' LANGUAGE C STRICT;
REVOKE EXECUTE ON FUNCTION mpp.accept_data_loss FROM PUBLIC;
