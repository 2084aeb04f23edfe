CREATE FUNCTION mpp.table_handler(internal) RETURNS table_am_handler
    LANGUAGE c AS 'MODULE_PATHNAME', 'mpp_table_handler';
CREATE ACCESS METHOD mpp TYPE TABLE HANDLER mpp.table_handler;
COMMENT ON ACCESS METHOD mpp IS 'column store on the data nodes';
