"""A closed range of ctid blocks returns all rows, also through a SQL function."""

import pytest

from harness.oracle import capture_outcome

QUERIES = {
    "function_result": "SELECT count(*) FROM list_addresses() WHERE address < '(1000,0)'",
    "function_over_view": "SELECT count(*) FROM read_blocks(1000)",
    "offset_from_first_block": """SELECT count(*)
        FROM events, (SELECT (min(ctid)::text::point)[0] AS first FROM events) s
        WHERE (ctid::text::point)[0] < first + 1000""",
    "control": "SELECT count(*) FROM addresses WHERE address < '(1000,0)'",
}


@pytest.mark.parametrize("name", QUERIES)
def test_closed_range_misses_no_row(connection, name):
    connection.execute(
        """CREATE TABLE events AS SELECT generate_series(1, 3000) AS id;
           CREATE VIEW addresses AS SELECT ctid AS address, id FROM events;
           CREATE FUNCTION list_addresses() RETURNS TABLE (address tid) STABLE LANGUAGE sql
               AS 'SELECT ctid FROM events';
           CREATE FUNCTION read_blocks(int) RETURNS SETOF int STABLE LANGUAGE sql
               AS 'SELECT id FROM addresses WHERE (address::text::point)[0] < $1'"""
    )
    outcome = capture_outcome(connection, QUERIES[name])
    assert outcome.rows == [("3000",)]


def test_result_of_a_ctid_function_can_be_joined_and_filtered(oracle):
    oracle.execute(
        """CREATE TABLE events AS SELECT generate_series(1, 300) AS id;
           CREATE FUNCTION find_rows(int) RETURNS TABLE (address tid, id int) STABLE LANGUAGE sql
               AS 'SELECT ctid, id FROM events WHERE id <= $1';
           CREATE FUNCTION find_same(tid) RETURNS SETOF int STABLE LANGUAGE sql
               AS 'SELECT id FROM events WHERE ctid = $1'"""
    )
    for query in [
        "SELECT e.id FROM events e, find_rows(e.id) r WHERE e.ctid = address AND r.id < 9",
        "SELECT same FROM events, find_same(ctid) same WHERE same < 9",
    ]:
        oracle.assert_same_result(query)
