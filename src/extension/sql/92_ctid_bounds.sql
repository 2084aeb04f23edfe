
CREATE FUNCTION mpp.pg_relation_size(regclass, text) RETURNS bigint
    LANGUAGE c STRICT AS 'MODULE_PATHNAME', 'mpp_relation_size';

-- The planner passes each upper bound of a distributed table's ctid or block number through this
-- function, which returns it or raises 0A000.
CREATE FUNCTION mpp.check_ctid_bound(bound anyelement, is_inclusive boolean, tables regclass[])
    RETURNS anyelement
    LANGUAGE c STRICT STABLE AS 'MODULE_PATHNAME', 'mpp_check_ctid_bound';
