
CREATE FUNCTION mpp.validate_store_options(options text[], catalog oid) RETURNS void
AS 'MODULE_PATHNAME', 'mpp_validate_store_options' LANGUAGE C STRICT;
CREATE FOREIGN DATA WRAPPER mpp_s3 VALIDATOR mpp.validate_store_options;
COMMENT ON FOREIGN DATA WRAPPER mpp_s3 IS 'Endpoints and keys for s3:// URLs';
