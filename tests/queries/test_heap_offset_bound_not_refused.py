"""A comparison of a ctid with a heap's last offset returns the block's rows or raises 0A000."""

import pytest

from harness.oracle import capture_outcome

BLOCK_TIDS = "'{" + ",".join(f'"(0,{offset})"' for offset in range(1, 292)) + "}'::tid[]"
QUERIES = {
    "function_with_union": "SELECT count(*) FROM read_union() WHERE address <= '(0,291)'",
    "function_with_limit": "SELECT count(*) FROM read_first() WHERE address <= '(0,291)'",
    "unnest_join": f"SELECT count(*) FROM events JOIN unnest({BLOCK_TIDS}) a ON ctid = a",
    "unnest_subquery": f"SELECT count(*) FROM events WHERE ctid IN (SELECT unnest({BLOCK_TIDS}))",
    "list_on_union_view": f"SELECT count(*) FROM addresses WHERE address = ANY ({BLOCK_TIDS})",
    "control_list": f"SELECT count(*) FROM events WHERE ctid = ANY ({BLOCK_TIDS})",
    "control_view": "SELECT count(*) FROM addresses WHERE address <= '(0,291)'",
    "control_next_block": "SELECT count(*) FROM read_union() WHERE address < '(1,0)'",
}


@pytest.mark.parametrize("query", QUERIES)
def test_first_block_is_complete_or_refused(connection, query):
    connection.execute("""
        CREATE TABLE events AS SELECT generate_series(1, 200) AS id;
        CREATE TABLE archive (id int);
        CREATE VIEW addresses AS
            SELECT ctid AS address FROM events UNION ALL SELECT ctid FROM archive;
        CREATE FUNCTION read_union() RETURNS TABLE (address tid) STABLE LANGUAGE sql
            AS 'SELECT ctid FROM events UNION ALL SELECT ctid FROM archive';
        CREATE FUNCTION read_first() RETURNS TABLE (address tid) STABLE LANGUAGE sql
            AS 'SELECT ctid FROM events LIMIT 1000'""")
    outcome = capture_outcome(connection, QUERIES[query])
    is_refused = outcome.sqlstate == "0A000" and query != "control_next_block"
    assert is_refused or outcome.rows == [("200",)]
