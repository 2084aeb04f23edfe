
CREATE FUNCTION mpp.pg_relation_size(regclass, text) RETURNS bigint
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'mpp_relation_size';

-- The planner passes the values that a distributed table's ctid is compared with through this
-- function, which returns them or raises 0A000.
CREATE FUNCTION mpp.check_ctid_bound(bound anyelement) RETURNS anyelement
    LANGUAGE c STRICT IMMUTABLE PARALLEL SAFE AS 'MODULE_PATHNAME', 'mpp_check_ctid_bound';
