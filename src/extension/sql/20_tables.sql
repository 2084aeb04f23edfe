CREATE FUNCTION mpp.table_handler(internal) RETURNS table_am_handler
    LANGUAGE c AS 'MODULE_PATHNAME', 'mpp_table_handler';
REVOKE EXECUTE ON FUNCTION mpp.table_handler FROM PUBLIC;
CREATE ACCESS METHOD mpp TYPE TABLE HANDLER mpp.table_handler;
COMMENT ON ACCESS METHOD mpp IS 'column store on the data nodes';

-- Queries that name PostgreSQL's functions call these instead.
CREATE FUNCTION mpp.pg_relation_size(regclass) RETURNS bigint
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'mpp_relation_size';
CREATE FUNCTION mpp.pg_table_size(regclass) RETURNS bigint
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'mpp_table_size';
CREATE FUNCTION mpp.pg_total_relation_size(regclass) RETURNS bigint
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'mpp_total_relation_size';

CREATE FUNCTION mpp.get_node_sizes(regclass)
    RETURNS TABLE (node text, row_count bigint, byte_count bigint, segment_count bigint,
                   dead_row_count bigint)
    LANGUAGE c STRICT ROWS 16 AS 'MODULE_PATHNAME', 'mpp_get_node_sizes';

CREATE VIEW mpp.tables AS
SELECT class.oid::regclass AS table_name,
       CASE WHEN labels.is_replicated THEN 'replicated'
            WHEN labels.distributed_by IS NOT NULL THEN 'hash'
            ELSE 'round-robin' END AS placement,
       labels.distributed_by,
       labels.order_by
FROM pg_class AS class
JOIN pg_am ON pg_am.oid = class.relam AND pg_am.amname = 'mpp'
CROSS JOIN LATERAL (
    SELECT bool_or(label = 'replicated') AS is_replicated,
           array_agg(attname::text ORDER BY key_position) FILTER (WHERE key_position > 0) AS distributed_by,
           array_agg(attname::text ORDER BY sort_position) FILTER (WHERE sort_position > 0) AS order_by
    FROM pg_seclabel
    LEFT JOIN pg_attribute ON attrelid = objoid AND objsubid IN (attnum, 0),
    -- The label of a column has its positions, and that of an incremental view has column numbers.
    CAST(string_to_array(substring(label FROM 'distributed_by=([\d,]+)'), ',') AS integer[]) AS key_numbers,
    CAST(string_to_array(substring(label FROM 'order_by=([\d,]+)'), ',') AS integer[]) AS sort_numbers,
    LATERAL (SELECT CASE objsubid WHEN 0 THEN array_position(key_numbers, attnum::integer) ELSE key_numbers[1] END,
                    CASE objsubid WHEN 0 THEN array_position(sort_numbers, attnum::integer) ELSE sort_numbers[1] END)
        AS positions (key_position, sort_position)
    WHERE classoid = 'pg_class'::regclass AND objoid = class.oid AND provider = 'mpp'
) AS labels
WHERE class.relkind IN ('r', 'm');

CREATE VIEW mpp.table_sizes AS
SELECT table_name, sizes.*,
       round(row_count / nullif(avg(row_count) OVER (PARTITION BY table_name), 0), 2) AS skew
FROM mpp.tables, mpp.get_node_sizes(table_name) AS sizes;

-- The argument 0 stands for all tables of all databases.
CREATE FUNCTION mpp.get_storage_usage(regclass)
    RETURNS TABLE (node text, stored_bytes bigint, retained_bytes bigint, removable_bytes bigint,
                   backlog_segment_count bigint, backlog_bytes bigint)
    LANGUAGE c STRICT ROWS 16 AS 'MODULE_PATHNAME', 'mpp_get_storage_usage';

CREATE VIEW mpp.compaction_backlog AS
SELECT table_name, usage.* FROM mpp.tables, mpp.get_storage_usage(table_name) AS usage;
COMMENT ON VIEW mpp.compaction_backlog IS 'Deleted rows and pending merges, per table and data node';

CREATE VIEW mpp.node_storage AS SELECT * FROM mpp.get_storage_usage(0);
COMMENT ON VIEW mpp.node_storage IS 'The sums of mpp.compaction_backlog over all databases';

GRANT SELECT ON mpp.tables, mpp.table_sizes, mpp.compaction_backlog, mpp.node_storage TO PUBLIC;
