-- Repeats every change to the numbered files since 0.2.0; tests/test_upgrade.py compares the results.
-- Users' views may depend on any object, so prefer CREATE OR REPLACE to DROP.

-- The stored map is the one that a restore finds. It may be newer than that of mpp.shards.
CREATE FUNCTION mpp.read_shard_map() RETURNS bytea
AS 'MODULE_PATHNAME', 'mpp_read_shard_map' LANGUAGE C;
REVOKE EXECUTE ON FUNCTION mpp.read_shard_map() FROM PUBLIC;
