-- Repeats every change to the numbered files since 0.3.0. The update from 0.2.1 runs it after the
-- current files 40 to 89, so each statement must also accept an object that is already up to date.

CREATE OR REPLACE VIEW mpp.tables AS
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

-- As create_storage_table() does, since ANALYZE would run the code of these types as a superuser.
-- A locked row belongs to a table that a build is replacing.
UPDATE pg_attribute SET attstattarget = 0 WHERE (attrelid, attnum) IN (
    SELECT attrelid, attnum FROM pg_attribute, pg_class, pg_type
    WHERE pg_class.oid = attrelid AND relnamespace = 'pg_mpp_derived'::regnamespace AND attnum > 0
      AND pg_type.oid = atttypid AND atttypid >= 16384 AND typtype <> 'e'
    FOR UPDATE OF pg_attribute SKIP LOCKED);

CREATE OR REPLACE FUNCTION mpp.clone_table(source text, target text, as_of timestamptz)
RETURNS regclass AS 'MODULE_PATHNAME', 'mpp_clone_table_at_time' LANGUAGE C;
