
-- On PostgreSQL 18.6, an upsert calls this for a conflicting row that its view hides. It raises 55000.
CREATE FUNCTION mpp.refuse_hidden_row(view_name text) RETURNS boolean
    LANGUAGE c STRICT STABLE AS 'MODULE_PATHNAME', 'mpp_refuse_hidden_row';
