
CREATE FUNCTION mpp.get_standby() RETURNS TABLE (state text, voter_count integer)
AS 'MODULE_PATHNAME', 'mpp_get_standby' LANGUAGE C ROWS 1;

CREATE VIEW mpp.standby AS SELECT * FROM mpp.get_standby();
COMMENT ON VIEW mpp.standby IS
  'The standby coordinator as this server sees it: attached, attaching, lost, detached or promoting';
GRANT SELECT ON mpp.standby TO PUBLIC;

CREATE FUNCTION mpp.run_succession_command(command text, timeout_seconds integer) RETURNS text
AS 'MODULE_PATHNAME', 'mpp_run_succession_command' LANGUAGE C STRICT;
REVOKE EXECUTE ON FUNCTION mpp.run_succession_command FROM PUBLIC;
COMMENT ON FUNCTION mpp.run_succession_command IS
  'Attaches, detaches or promotes the standby coordinator; used by mppctl';
