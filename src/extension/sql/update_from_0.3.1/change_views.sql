
-- A view over mpp.get_changes depends on its table, and no longer on that table's row type.
CREATE FUNCTION mpp.replace_row_type_dependencies(rule oid) RETURNS void
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'mpp_replace_row_type_dependencies';
SELECT mpp.replace_row_type_dependencies(objid) FROM pg_depend
WHERE classid = 'pg_rewrite'::regclass AND refclassid = 'pg_proc'::regclass
  AND refobjid = 'mpp.get_changes(anyelement, text, text)'::regprocedure;
DROP FUNCTION mpp.replace_row_type_dependencies;
