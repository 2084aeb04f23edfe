
CREATE FUNCTION mpp.get_changes(row_type anyelement, from_snapshot text, to_snapshot text DEFAULT NULL)
RETURNS TABLE (change_type text, sign integer, data anyelement)
AS 'MODULE_PATHNAME', 'mpp_get_changes' LANGUAGE C STABLE ROWS 10000;
COMMENT ON FUNCTION mpp.get_changes IS
  'The rows that were inserted into or deleted from a table between two snapshots';

-- The planner turns a call of mpp.get_changes into a scan with this TABLESAMPLE method. Its result
-- type is not tsm_handler, so that no query can name it.
CREATE FUNCTION mpp.get_change_scan_method(internal) RETURNS internal
AS 'MODULE_PATHNAME', 'mpp_get_change_scan_method' LANGUAGE C STRICT;
