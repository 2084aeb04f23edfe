"""A closed ctid range on a SQL set function that wraps the ctid's source misses no row."""

import pytest

from harness.oracle import capture_outcome

BODIES = {
    "control": "SELECT ctid, id FROM items",
    "function": "SELECT * FROM list_items()",
    "view": "SELECT * FROM located_items",
}


@pytest.mark.parametrize("body", BODIES)
def test_closed_range_is_complete_or_refused(connection, body):
    connection.execute(f"""
        CREATE TABLE items AS SELECT id FROM generate_series(1, 3000) id;
        CREATE VIEW located_items AS SELECT ctid AS locator, id FROM items;
        CREATE FUNCTION list_items() RETURNS TABLE (locator tid, id int) STABLE LANGUAGE sql
            AS 'SELECT ctid, id FROM items';
        CREATE FUNCTION export_items() RETURNS TABLE (locator tid, id int) STABLE LANGUAGE sql
            AS '{BODIES[body]}'""")
    outcome = capture_outcome(
        connection, "SELECT count(*) FROM export_items() WHERE locator < '(1000,0)'"
    )
    assert outcome.rows == [("3000",)]
