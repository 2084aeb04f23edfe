
CREATE FUNCTION mpp.get_last_export_id() RETURNS text
AS 'MODULE_PATHNAME', 'mpp_get_last_export_id' LANGUAGE C;
COMMENT ON FUNCTION mpp.get_last_export_id IS
  'The {export_id} of this session''s last successful COPY TO with ON_NODES';
