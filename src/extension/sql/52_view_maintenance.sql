
CREATE FUNCTION mpp.advance_view(name regclass) RETURNS void
AS 'MODULE_PATHNAME', 'mpp_advance_view' LANGUAGE C STRICT;
COMMENT ON FUNCTION mpp.advance_view IS
  'Stores the committed changes of its sources in a copy or an incremental view';

CREATE FUNCTION mpp.fold_view(name regclass) RETURNS void
AS 'MODULE_PATHNAME', 'mpp_fold_view' LANGUAGE C STRICT;
COMMENT ON FUNCTION mpp.fold_view IS
  'Replaces the partial rows of each group of an incremental view by one row';

CREATE FUNCTION mpp.get_incremental_views()
RETURNS TABLE (name regclass, kind text, state text, base_time timestamptz, base text,
               use_count bigint, last_error text)
AS 'MODULE_PATHNAME', 'mpp_get_incremental_views' LANGUAGE C STABLE ROWS 20;

CREATE FUNCTION mpp.get_pending_row_count(name regclass) RETURNS bigint
AS 'MODULE_PATHNAME', 'mpp_get_pending_row_count' LANGUAGE C STABLE STRICT;

CREATE FUNCTION mpp.get_derived_table_size(name regclass) RETURNS bigint
AS 'MODULE_PATHNAME', 'mpp_get_derived_table_size' LANGUAGE C STABLE STRICT;

-- The data nodes are asked only for the columns that a query reads.
CREATE VIEW mpp.incremental_views AS
SELECT name, kind, state, statement_timestamp() - base_time AS base_age,
       mpp.get_pending_row_count(name) AS pending_rows,
       mpp.get_derived_table_size(name) AS stored_bytes,
       mpp.get_retained_bytes(pg_snapshot_xmax(base::pg_snapshot),
                              ARRAY(SELECT pg_snapshot_xip(base::pg_snapshot))) AS retained_bytes,
       use_count, last_error
FROM mpp.get_incremental_views();
COMMENT ON VIEW mpp.incremental_views IS 'The copies and incremental views of the current database';
GRANT SELECT ON mpp.incremental_views TO PUBLIC;
