"""A closed range in a SQL set function has all rows, whatever other calls the statement has."""

import pytest

from harness.oracle import capture_outcome


@pytest.mark.parametrize(
    "first_count",
    ["(SELECT count(*) FROM (SELECT min(ctid) FROM items) m (bound), list_below(bound))", "0"],
    ids=["other_call", "control"],
)
def test_closed_range_is_complete_or_refused(connection, first_count):
    connection.execute("""
        CREATE TABLE items AS SELECT id FROM generate_series(1, 3000) id;
        CREATE FUNCTION list_below(tid) RETURNS SETOF int STABLE LANGUAGE sql
            AS 'SELECT id FROM items WHERE ctid < $1';
        CREATE FUNCTION list_all() RETURNS SETOF int STABLE LANGUAGE sql
            AS $$ SELECT * FROM list_below('(1000,0)') $$""")
    outcome = capture_outcome(connection, f"SELECT {first_count} + count(*) FROM list_all()")
    assert outcome.rows == [("3000",)]


@pytest.mark.parametrize("volatility", ["IMMUTABLE", "STABLE"], ids=["folded", "control"])
def test_nested_planning_exempts_no_call(connection, volatility):
    connection.execute(f"""
        CREATE TABLE items AS SELECT id FROM generate_series(1, 3000) id;
        CREATE FUNCTION list_below(tid) RETURNS SETOF int STABLE LANGUAGE sql
            AS 'SELECT id FROM items WHERE ctid < $1';
        CREATE FUNCTION count_below_first() RETURNS int {volatility} LANGUAGE plpgsql AS $$ BEGIN
            RETURN (SELECT count(*) FROM (SELECT min(ctid) FROM items) m (b), list_below(b));
        END $$""")
    outcome = capture_outcome(
        connection, "SELECT (SELECT count(*) FROM list_below('(1000,0)')) + count_below_first()"
    )
    assert outcome.rows == [("3000",)]
