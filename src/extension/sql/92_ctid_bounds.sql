
CREATE FUNCTION mpp.pg_relation_size(regclass, text) RETURNS bigint
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'mpp_relation_size';

-- The planner passes the values that a distributed table's ctid is compared with through this
-- function, which returns them or raises 0A000.
CREATE FUNCTION mpp.check_ctid_bound(bound anyelement) RETURNS anyelement
    LANGUAGE c STRICT IMMUTABLE PARALLEL SAFE AS 'MODULE_PATHNAME', 'mpp_check_ctid_bound';

-- The same for a comparison of tids of unknown origin. Returns `operand`, unless it or `other` is
-- such a bound in a block of which the other has a distributed table's row.
CREATE FUNCTION mpp.check_ctid_bound(operand anyelement, other "any") RETURNS anyelement
    LANGUAGE c IMMUTABLE PARALLEL SAFE AS 'MODULE_PATHNAME', 'mpp_check_ctid_bound';
