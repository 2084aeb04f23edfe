
-- pg_dump omits the tables of a schema whose name has this prefix.
SET LOCAL allow_system_table_mods = on;
CREATE SCHEMA pg_mpp_derived;
SET LOCAL allow_system_table_mods = off;
COMMENT ON SCHEMA pg_mpp_derived IS 'The storage tables of copies and incremental views';

CREATE TABLE mpp.derived_table_states (
    object_oid oid PRIMARY KEY,
    storage_oid oid NOT NULL,
    state bytea NOT NULL
) USING heap;
COMMENT ON TABLE mpp.derived_table_states IS 'Internal; see mpp.incremental_views';

CREATE FUNCTION mpp.copy_handler(internal) RETURNS index_am_handler
    LANGUAGE c AS 'MODULE_PATHNAME', 'mpp_copy_handler';
REVOKE EXECUTE ON FUNCTION mpp.copy_handler FROM PUBLIC;
CREATE ACCESS METHOD mpp_copy TYPE INDEX HANDLER mpp.copy_handler;
COMMENT ON ACCESS METHOD mpp_copy IS 'copy of a distributed table with another distribution key';
CREATE OPERATOR CLASS mpp.copy_ops DEFAULT FOR TYPE anyelement USING mpp_copy AS STORAGE anyelement;
