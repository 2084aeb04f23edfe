
-- mpp.voters replaces these.
DROP VIEW IF EXISTS mpp.witnesses;
DROP FUNCTION IF EXISTS mpp.get_witnesses();
