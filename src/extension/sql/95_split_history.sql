
-- For mppctl recover-shard. Returns whether the shard is lost, and descends from a split before
-- cluster version 7, which has not recorded how it divided the tables.
CREATE FUNCTION mpp.has_unrecorded_split(shard integer) RETURNS boolean
AS 'MODULE_PATHNAME', 'mpp_has_unrecorded_split' LANGUAGE C STRICT;

-- Returns whether the shard's recovery repeats such a split, and waits for another part of it.
CREATE FUNCTION mpp.awaits_sibling_shard(shard integer) RETURNS boolean
AS 'MODULE_PATHNAME', 'mpp_awaits_sibling_shard' LANGUAGE C STRICT;

-- Takes the concatenated results of mpp.describe_storage() for the round-robin tables with a
-- dropped column. They apply to the following calls of mpp.accept_data_loss().
CREATE FUNCTION mpp.set_ambiguous_storages(descriptions bytea) RETURNS void
AS 'MODULE_PATHNAME', 'mpp_set_ambiguous_storages' LANGUAGE C STRICT;

REVOKE EXECUTE ON FUNCTION mpp.has_unrecorded_split, mpp.awaits_sibling_shard,
    mpp.set_ambiguous_storages FROM PUBLIC;
