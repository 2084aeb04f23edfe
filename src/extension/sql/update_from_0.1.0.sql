-- Updates 0.1.0 to 0.2.0. Both are released, so this script must not change.

-- The columns of these two have changed.
DROP VIEW mpp.nodes;
DROP FUNCTION mpp.get_nodes;

CREATE FUNCTION mpp.get_node_load()
RETURNS TABLE (node text, read_shard_count float8, busy_fraction float8, relative_speed float8,
               round_trip_ms float8, avoidance_reason text)
AS 'MODULE_PATHNAME', 'mpp_get_node_load' LANGUAGE C ROWS 8;

CREATE VIEW mpp.node_load AS SELECT * FROM mpp.get_node_load();
COMMENT ON VIEW mpp.node_load IS 'The measurements by which queries choose their replicas';
GRANT SELECT ON mpp.node_load TO PUBLIC;

CREATE FUNCTION mpp.get_standby() RETURNS TABLE (state text, voter_count integer)
AS 'MODULE_PATHNAME', 'mpp_get_standby' LANGUAGE C ROWS 1;

CREATE VIEW mpp.standby AS SELECT * FROM mpp.get_standby();
COMMENT ON VIEW mpp.standby IS
  'The standby coordinator as this server sees it: attached, attaching, lost, detached or promoting';
GRANT SELECT ON mpp.standby TO PUBLIC;

CREATE FUNCTION mpp.run_succession_command(command text, timeout_seconds integer) RETURNS text
AS 'MODULE_PATHNAME', 'mpp_run_succession_command' LANGUAGE C STRICT;
REVOKE EXECUTE ON FUNCTION mpp.run_succession_command FROM PUBLIC;
COMMENT ON FUNCTION mpp.run_succession_command IS
  'Attaches, detaches or promotes the standby coordinator; used by mppctl';

-- With these, "mppctl backup --on-nodes" makes a data node write its own part of a backup.
CREATE FUNCTION mpp.begin_backup_part(directory text, shard_ids integer[]) RETURNS bytea
AS 'MODULE_PATHNAME', 'mpp_begin_backup_part' LANGUAGE C STRICT;
CREATE FUNCTION mpp.store_backup_file(directory text, base_directory text, path text) RETURNS bytea
AS 'MODULE_PATHNAME', 'mpp_store_backup_file' LANGUAGE C STRICT;
CREATE FUNCTION mpp.finish_backup_part(directory text, manifest text) RETURNS void
AS 'MODULE_PATHNAME', 'mpp_finish_backup_part' LANGUAGE C STRICT;
REVOKE EXECUTE ON FUNCTION mpp.begin_backup_part, mpp.store_backup_file, mpp.finish_backup_part
FROM PUBLIC;

CREATE FUNCTION mpp.get_nodes()
RETURNS TABLE (node_index integer, name text, host text, port integer, state text, last_error text,
               zone text, is_drained boolean, free_disk_bytes bigint)
AS 'MODULE_PATHNAME', 'mpp_get_data_nodes' LANGUAGE C ROWS 8;

CREATE VIEW mpp.nodes AS SELECT * FROM mpp.get_nodes();
COMMENT ON VIEW mpp.nodes IS
  'The data nodes as the coordinator sees them: up, connecting, down or refused';

CREATE FUNCTION mpp.get_shards()
RETURNS TABLE (shard integer, node text, is_leader boolean, state text, byte_count bigint)
AS 'MODULE_PATHNAME', 'mpp_get_shards' LANGUAGE C ROWS 100;

CREATE VIEW mpp.shards AS SELECT * FROM mpp.get_shards();
COMMENT ON VIEW mpp.shards IS
  'The replicas of each shard: synchronized, damaged, copying, stale or obsolete';

CREATE FUNCTION mpp.get_balance()
RETURNS TABLE (unbalanced_shard_count integer, running_job_count integer, last_error text,
               is_upgrade_pending boolean)
AS 'MODULE_PATHNAME', 'mpp_get_balance' LANGUAGE C ROWS 1;

CREATE VIEW mpp.balance AS SELECT * FROM mpp.get_balance();
COMMENT ON VIEW mpp.balance IS 'The progress of copies, splits and changes of leader';

GRANT SELECT ON mpp.nodes, mpp.shards, mpp.balance TO PUBLIC;

-- The remaining functions are for mppctl.

-- Moves the node's work to the other replicas for the next seconds. Returns whether that is complete.
CREATE FUNCTION mpp.announce_node_stop(node_index integer) RETURNS boolean
AS 'MODULE_PATHNAME', 'mpp_announce_node_stop' LANGUAGE C STRICT;

CREATE FUNCTION mpp.retry_shard_jobs() RETURNS void
AS 'MODULE_PATHNAME', 'mpp_retry_shard_jobs' LANGUAGE C;

-- data_nodes has the form of the setting mpp.data_nodes, and drained_names is comma-separated.
CREATE FUNCTION mpp.set_data_nodes(data_nodes text, drained_names text) RETURNS void
AS 'MODULE_PATHNAME', 'mpp_set_data_nodes' LANGUAGE C STRICT;

CREATE FUNCTION mpp.describe_storage(regclass) RETURNS bytea
AS 'MODULE_PATHNAME', 'mpp_describe_storage' LANGUAGE C STRICT;

-- Takes the concatenated results of mpp.describe_storage() for all tables of all databases.
CREATE FUNCTION mpp.upgrade_storages(descriptions bytea) RETURNS void
AS 'MODULE_PATHNAME', 'mpp_upgrade_storages' LANGUAGE C STRICT;

REVOKE EXECUTE ON FUNCTION mpp.announce_node_stop, mpp.retry_shard_jobs, mpp.set_data_nodes,
    mpp.describe_storage, mpp.upgrade_storages FROM PUBLIC;
