
CREATE FUNCTION mpp.pause_commits() RETURNS void
AS 'MODULE_PATHNAME', 'mpp_pause_commits' LANGUAGE C;
REVOKE EXECUTE ON FUNCTION mpp.pause_commits() FROM PUBLIC;
COMMENT ON FUNCTION mpp.pause_commits() IS
  'Makes distributed commits wait until the calling transaction ends; used by mppctl backup';
