-- The columns of these two have changed.
DROP VIEW mpp.nodes;
DROP FUNCTION mpp.get_nodes;
