
CREATE FUNCTION mpp.get_voters() RETURNS TABLE (node text, is_active boolean)
AS 'MODULE_PATHNAME', 'mpp_get_voters' LANGUAGE C ROWS 5;

CREATE VIEW mpp.voters AS SELECT * FROM mpp.get_voters();
COMMENT ON VIEW mpp.voters IS 'The data nodes that store the position of each commit';
GRANT SELECT ON mpp.voters TO PUBLIC;
