-- Repeats every change to the numbered files since 0.2.0; tests/test_upgrade.py compares the results.
-- Users' views may depend on any object, so prefer CREATE OR REPLACE to DROP.

-- The stored map is the one that a restore finds. It may be newer than that of mpp.shards.
CREATE FUNCTION mpp.read_shard_map() RETURNS bytea
AS 'MODULE_PATHNAME', 'mpp_read_shard_map' LANGUAGE C;
REVOKE EXECUTE ON FUNCTION mpp.read_shard_map() FROM PUBLIC;

-- Returns when the views show the latest published shard map.
CREATE FUNCTION mpp.refresh_shard_views() RETURNS void
AS 'MODULE_PATHNAME', 'mpp_refresh_shard_views' LANGUAGE C;
REVOKE EXECUTE ON FUNCTION mpp.refresh_shard_views() FROM PUBLIC;

-- An unlogged distributed table keeps its rows in a crash, so its sequences must keep their values.
DO $$
DECLARE
    sequence_name regclass;
BEGIN
    FOR sequence_name IN
        SELECT s.oid FROM pg_class s
        JOIN pg_depend d ON d.classid = 'pg_class'::regclass AND d.objid = s.oid
        JOIN pg_class t ON d.refclassid = 'pg_class'::regclass AND d.refobjid = t.oid
        JOIN pg_am ON pg_am.oid = t.relam
        WHERE s.relkind = 'S' AND s.relpersistence = 'u' AND t.relpersistence = 'u' AND amname = 'mpp'
    LOOP
        EXECUTE format('ALTER SEQUENCE %s SET LOGGED', sequence_name);
        -- The next value then writes a WAL record.
        PERFORM setval(sequence_name, last_value, is_called) FROM pg_get_sequence_data(sequence_name);
    END LOOP;
END $$;

-- So must the heap tables that a distributed table references. The data nodes may not be usable yet,
-- so a conversion that may reach another distributed table is left to mppctl.
CREATE FUNCTION mpp.make_referenced_table_logged(constraint_oid oid) RETURNS void
AS 'MODULE_PATHNAME', 'mpp_make_referenced_table_logged' LANGUAGE C STRICT;
REVOKE EXECUTE ON FUNCTION mpp.make_referenced_table_logged FROM PUBLIC;
DO $$
DECLARE
    key record;
BEGIN
    FOR key IN
        WITH keys AS (
            SELECT pg_constraint.oid, confrelid, source.relam AS source_method, target.relam AS target_method
            FROM pg_constraint
            JOIN pg_class source ON source.oid = conrelid JOIN pg_class target ON target.oid = confrelid
            WHERE contype = 'f' AND target.relpersistence = 'u')
        SELECT * FROM keys
        WHERE NOT EXISTS (SELECT FROM keys JOIN pg_am ON pg_am.oid = target_method
                          WHERE amname = 'mpp' AND source_method <> target_method)
    LOOP
        PERFORM mpp.make_referenced_table_logged(key.oid);
    END LOOP;
END $$;
