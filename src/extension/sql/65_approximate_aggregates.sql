
CREATE FUNCTION mpp.add_distinct_value(internal, anyelement) RETURNS internal
AS 'MODULE_PATHNAME', 'mpp_add_distinct_value' LANGUAGE C IMMUTABLE PARALLEL SAFE;
CREATE FUNCTION mpp.estimate_distinct_count(internal) RETURNS bigint
AS 'MODULE_PATHNAME', 'mpp_estimate_distinct_count' LANGUAGE C IMMUTABLE PARALLEL SAFE;
CREATE AGGREGATE mpp.approx_count_distinct(value anyelement) (
  SFUNC = mpp.add_distinct_value, STYPE = internal, FINALFUNC = mpp.estimate_distinct_count,
  PARALLEL = SAFE);
COMMENT ON AGGREGATE mpp.approx_count_distinct(anyelement) IS
  'count(DISTINCT value): exact up to 1,024, then with a standard error of 0.81%';

CREATE FUNCTION mpp.add_percentile_value(internal, float8, float8) RETURNS internal
AS 'MODULE_PATHNAME', 'mpp_add_percentile_value' LANGUAGE C IMMUTABLE PARALLEL SAFE;
CREATE FUNCTION mpp.estimate_percentile(internal) RETURNS float8
AS 'MODULE_PATHNAME', 'mpp_estimate_percentile' LANGUAGE C IMMUTABLE STRICT PARALLEL SAFE;
CREATE AGGREGATE mpp.approx_percentile(value float8, fraction float8) (
  SFUNC = mpp.add_percentile_value, STYPE = internal, FINALFUNC = mpp.estimate_percentile,
  PARALLEL = SAFE);
COMMENT ON AGGREGATE mpp.approx_percentile(float8, float8) IS
  'A value of the input that is at most 0.4% below percentile_disc(fraction)';

-- PostgreSQL checks the privileges of an aggregate's owner on these.
REVOKE EXECUTE ON FUNCTION mpp.add_distinct_value, mpp.estimate_distinct_count,
  mpp.add_percentile_value, mpp.estimate_percentile FROM PUBLIC;
