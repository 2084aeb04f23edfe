
CREATE FUNCTION mpp.validate_store_options(options text[], catalog oid) RETURNS void
AS 'MODULE_PATHNAME', 'mpp_validate_store_options' LANGUAGE C STRICT;
REVOKE EXECUTE ON FUNCTION mpp.validate_store_options FROM PUBLIC;
CREATE FOREIGN DATA WRAPPER mpp_s3 VALIDATOR mpp.validate_store_options;
COMMENT ON FOREIGN DATA WRAPPER mpp_s3 IS 'Endpoints and keys for s3:// URLs';

-- With this, "mppctl backup --to URL" makes a data node upload one of its segment files.
CREATE FUNCTION mpp.upload_backup_segment(access bytea, url_prefix text, path text, may_exist boolean)
RETURNS bytea AS 'MODULE_PATHNAME', 'mpp_upload_backup_segment' LANGUAGE C STRICT;
REVOKE EXECUTE ON FUNCTION mpp.upload_backup_segment FROM PUBLIC;
