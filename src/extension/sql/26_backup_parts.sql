
-- With these, "mppctl backup --on-nodes" makes a data node write its own part of a backup.
CREATE FUNCTION mpp.begin_backup_part(directory text, shard_ids integer[]) RETURNS bytea
AS 'MODULE_PATHNAME', 'mpp_begin_backup_part' LANGUAGE C STRICT;
-- Despite its name, base_directory is the path of the same segment's file in a base backup, or ''.
CREATE FUNCTION mpp.store_backup_file(directory text, base_directory text, path text) RETURNS bytea
AS 'MODULE_PATHNAME', 'mpp_store_backup_file' LANGUAGE C STRICT;
CREATE FUNCTION mpp.finish_backup_part(directory text, manifest text) RETURNS void
AS 'MODULE_PATHNAME', 'mpp_finish_backup_part' LANGUAGE C STRICT;
REVOKE EXECUTE ON FUNCTION mpp.begin_backup_part, mpp.store_backup_file, mpp.finish_backup_part
FROM PUBLIC;
