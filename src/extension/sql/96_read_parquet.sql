
CREATE FUNCTION mpp.scan_parquet(url text, allow_missing_columns boolean DEFAULT false)
RETURNS SETOF record AS 'MODULE_PATHNAME', 'mpp_scan_parquet' LANGUAGE C STABLE STRICT ROWS 1000000;
COMMENT ON FUNCTION mpp.scan_parquet IS 'The rows of Parquet files, with the columns that the query lists';

-- The parser converts the literal of read_parquet() to this type, which infers the columns.
CREATE TYPE mpp.parquet_url;
CREATE FUNCTION mpp.input_parquet_url(cstring) RETURNS mpp.parquet_url
AS 'MODULE_PATHNAME', 'mpp_input_parquet_url' LANGUAGE C STABLE STRICT;
CREATE FUNCTION mpp.output_parquet_url(mpp.parquet_url) RETURNS cstring
AS 'textout' LANGUAGE internal IMMUTABLE STRICT;
CREATE TYPE mpp.parquet_url (INPUT = mpp.input_parquet_url, OUTPUT = mpp.output_parquet_url, LIKE = text);
REVOKE EXECUTE ON FUNCTION mpp.input_parquet_url, mpp.output_parquet_url FROM PUBLIC;
CREATE FUNCTION pg_catalog.read_parquet(url mpp.parquet_url) RETURNS SETOF text
AS 'MODULE_PATHNAME', 'mpp_read_parquet' LANGUAGE C;
COMMENT ON FUNCTION pg_catalog.read_parquet(mpp.parquet_url) IS 'The rows of Parquet files, with their own columns';
