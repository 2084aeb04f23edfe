"""Another function in the statement does not make a ctid function evaluate excluded values."""

import pytest

QUERIES = {
    "control": "SELECT count(price) FROM list_prices() WHERE quantity > 0",
    "sql_set_function": "SELECT count(price) FROM list_prices(), list_regions() WHERE quantity > 0",
    "scalar_function": "SELECT count(price) FROM list_prices(), get_minimum() m WHERE quantity > 0",
    "series_argument": "SELECT count(price) FROM list_prices(),"
    " generate_series(0, get_minimum()) WHERE quantity > 0",
    "folded_condition": "SELECT (SELECT count(price) FROM list_prices() WHERE quantity > 0)"
    " + get_constant()",
    "wrapper": "SELECT count(price) FROM list_visible_prices() WHERE quantity > 0",
}


@pytest.mark.parametrize("access_method", ["heap", "mpp"])
@pytest.mark.parametrize(
    ("query", "key", "key_type"),
    [(query, *key) for key in [("id", "int"), ("ctid", "tid")] for query in QUERIES],
)
def test_excluded_row_raises_no_error(connection, query, key, key_type, access_method):
    connection.execute(f"""
        CREATE TABLE items USING {access_method} AS
            SELECT id, mod(id, 2) AS quantity FROM generate_series(1, 10) id;
        CREATE FUNCTION list_prices(min_id int DEFAULT 0)
            RETURNS TABLE (key {key_type}, quantity int, price int) STABLE LANGUAGE sql
            AS 'SELECT {key}, quantity, 100 / quantity FROM items WHERE id > min_id';
        CREATE FUNCTION list_visible_prices() RETURNS TABLE (quantity int, price int)
            STABLE LANGUAGE sql AS 'SELECT quantity, price FROM list_prices()';
        CREATE FUNCTION list_regions() RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT 1';
        CREATE FUNCTION get_minimum() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 0; END';
        CREATE FUNCTION get_constant() RETURNS int IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN 0; END'""")
    assert connection.execute(QUERIES[query]).fetchall() == [(5,)]
