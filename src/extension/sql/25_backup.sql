
CREATE FUNCTION mpp.pause_commits() RETURNS void
AS 'MODULE_PATHNAME', 'mpp_pause_commits' LANGUAGE C;
REVOKE EXECUTE ON FUNCTION mpp.pause_commits() FROM PUBLIC;
COMMENT ON FUNCTION mpp.pause_commits() IS
  'Makes distributed commits wait until the calling transaction ends; used by mppctl backup';

-- The stored map and cluster version, which a restore finds. They may be newer than mpp.shards.
CREATE FUNCTION mpp.read_shard_map() RETURNS bytea
AS 'MODULE_PATHNAME', 'mpp_read_shard_map' LANGUAGE C;
REVOKE EXECUTE ON FUNCTION mpp.read_shard_map() FROM PUBLIC;
