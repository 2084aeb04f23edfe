"""A SQL set function that bounds a view's ctid returns all rows."""

import pytest

from harness.oracle import capture_outcome

CONDITIONS = {
    "block": "block_number BETWEEN 0 AND $1",
    "cast": "row_id < CAST('(' || $1 || ',0)' AS tid)",
}


@pytest.mark.parametrize("volatility", ["STABLE", "VOLATILE"], ids=["inlined", "control"])
@pytest.mark.parametrize("condition", CONDITIONS)
def test_closed_range_has_all_rows(connection, condition, volatility):
    connection.execute(f"""
        CREATE TABLE items AS SELECT id FROM generate_series(1, 3000) id;
        CREATE VIEW located_items AS
            SELECT ctid AS row_id, (ctid::text::point)[0]::bigint AS block_number, id FROM items;
        CREATE FUNCTION list_items(bigint) RETURNS SETOF int {volatility} LANGUAGE sql
            AS $$ SELECT id FROM located_items WHERE {CONDITIONS[condition]} $$""")
    (block_count,) = connection.execute("SELECT pg_relation_size('items') / 8192 + 1").fetchone()
    outcome = capture_outcome(connection, f"SELECT count(*) FROM list_items({block_count})")
    assert outcome.rows == [("3000",)]
