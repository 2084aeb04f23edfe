
CREATE FUNCTION mpp.get_cluster_version() RETURNS integer
AS 'MODULE_PATHNAME', 'mpp_get_cluster_version' LANGUAGE C;
COMMENT ON FUNCTION mpp.get_cluster_version() IS
  'Returns the active version of the wire and disk formats';
