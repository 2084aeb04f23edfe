"""A closed range of ctid blocks returns all rows or is refused, also through a SQL function."""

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
OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ctid leaves its statement")


@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=[OPEN] * (name == "function_result")) for name in QUERIES]
)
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
    assert outcome.sqlstate == "0A000" or outcome.rows == [("3000",)]
