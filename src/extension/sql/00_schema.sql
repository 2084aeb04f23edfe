-- As a member of the extension, the schema is not part of a dump.
CREATE SCHEMA mpp;
GRANT USAGE ON SCHEMA mpp TO PUBLIC;
