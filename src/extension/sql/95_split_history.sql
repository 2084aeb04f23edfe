
-- For mppctl recover-shard. Returns whether the shard is lost, and descends from a split before
-- cluster version 7, which has not recorded how it divided the tables.
CREATE FUNCTION mpp.has_unrecorded_split(shard integer) RETURNS boolean
AS 'MODULE_PATHNAME', 'mpp_has_unrecorded_split' LANGUAGE C STRICT;
REVOKE EXECUTE ON FUNCTION mpp.has_unrecorded_split FROM PUBLIC;
