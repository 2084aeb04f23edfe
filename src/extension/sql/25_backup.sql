
CREATE FUNCTION mpp.pause_commits() RETURNS void
AS 'MODULE_PATHNAME', 'mpp_pause_commits' LANGUAGE C;
REVOKE EXECUTE ON FUNCTION mpp.pause_commits() FROM PUBLIC;
COMMENT ON FUNCTION mpp.pause_commits() IS
  'Makes distributed commits wait until the calling transaction ends; used by mppctl backup';

-- The stored map is the one that a restore finds. It may be newer than that of mpp.shards.
CREATE FUNCTION mpp.read_shard_map() RETURNS bytea
AS 'MODULE_PATHNAME', 'mpp_read_shard_map' LANGUAGE C;
REVOKE EXECUTE ON FUNCTION mpp.read_shard_map() FROM PUBLIC;
