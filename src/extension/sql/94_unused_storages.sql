
-- For mppctl. Takes the concatenated results of mpp.describe_storage() for all tables of all
-- databases, and the xmin of a snapshot from before the first of them. Drops the other storages
-- that are older.
CREATE FUNCTION mpp.retire_unused_storages(descriptions bytea, listing_xmin xid8) RETURNS void
AS 'MODULE_PATHNAME', 'mpp_retire_unused_storages' LANGUAGE C STRICT;
REVOKE EXECUTE ON FUNCTION mpp.retire_unused_storages FROM PUBLIC;
