
CREATE FUNCTION mpp.get_witnesses() RETURNS TABLE (node text, is_active boolean)
AS 'MODULE_PATHNAME', 'mpp_get_witnesses' LANGUAGE C ROWS 5;

CREATE VIEW mpp.witnesses AS SELECT * FROM mpp.get_witnesses();
COMMENT ON VIEW mpp.witnesses IS 'The data nodes that store the position of each commit';
GRANT SELECT ON mpp.witnesses TO PUBLIC;
