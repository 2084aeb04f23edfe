
-- For mppctl. Returns the column's value between the two bounds that is nearest to final_value.
CREATE FUNCTION mpp.find_last_value(table_name regclass, column_number smallint, first_value bigint,
                                    final_value bigint) RETURNS bigint
AS 'MODULE_PATHNAME', 'mpp_find_last_value' LANGUAGE C STABLE STRICT;
REVOKE EXECUTE ON FUNCTION mpp.find_last_value FROM PUBLIC;
