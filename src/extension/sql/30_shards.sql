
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

-- Returns when the views show the latest published shard map.
CREATE FUNCTION mpp.refresh_shard_views() RETURNS void
AS 'MODULE_PATHNAME', 'mpp_refresh_shard_views' LANGUAGE C;
REVOKE EXECUTE ON FUNCTION mpp.refresh_shard_views() FROM PUBLIC;

CREATE FUNCTION mpp.retry_shard_jobs() RETURNS void
AS 'MODULE_PATHNAME', 'mpp_retry_shard_jobs' LANGUAGE C;

-- data_nodes has the form of the setting mpp.data_nodes, and drained_names is comma-separated.
CREATE FUNCTION mpp.set_data_nodes(data_nodes text, drained_names text) RETURNS void
AS 'MODULE_PATHNAME', 'mpp_set_data_nodes' LANGUAGE C STRICT;

-- Converts the unlogged heap table that a foreign key of an earlier release references.
CREATE FUNCTION mpp.make_referenced_table_logged(constraint_oid oid) RETURNS void
AS 'MODULE_PATHNAME', 'mpp_make_referenced_table_logged' LANGUAGE C STRICT;
REVOKE EXECUTE ON FUNCTION mpp.make_referenced_table_logged FROM PUBLIC;

CREATE FUNCTION mpp.describe_storage(regclass) RETURNS bytea
AS 'MODULE_PATHNAME', 'mpp_describe_storage' LANGUAGE C STRICT;

-- Takes the concatenated results of mpp.describe_storage() for all tables of all databases.
CREATE FUNCTION mpp.upgrade_storages(descriptions bytea) RETURNS void
AS 'MODULE_PATHNAME', 'mpp_upgrade_storages' LANGUAGE C STRICT;

REVOKE EXECUTE ON FUNCTION mpp.announce_node_stop, mpp.retry_shard_jobs, mpp.set_data_nodes,
    mpp.describe_storage, mpp.upgrade_storages FROM PUBLIC;
