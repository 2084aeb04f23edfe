"""A SQL set function with a ctid raises no error for a row or column that its caller excludes."""

import pytest

FUNCTIONS = {
    "control": ("int", "SELECT id, quantity, 100 / quantity FROM items"),
    "ctid": ("tid", "SELECT ctid, quantity, 100 / quantity FROM items"),
    "view": ("tid", "SELECT locator, quantity, 100 / quantity FROM located_items"),
}


@pytest.mark.parametrize("access_method", ["heap", "mpp"])
@pytest.mark.parametrize("function", FUNCTIONS)
@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(price) FROM list_prices() WHERE quantity > 0",
        "SELECT sum(quantity) FROM list_prices()",
    ],
    ids=["excluded_row", "unused_column"],
)
def test_excluded_value_raises_no_error(connection, query, function, access_method):
    key_type, body = FUNCTIONS[function]
    connection.execute(f"""
        CREATE TABLE items USING {access_method} AS
            SELECT id, mod(id, 2) AS quantity FROM generate_series(1, 10) id;
        CREATE VIEW located_items AS SELECT ctid AS locator, * FROM items;
        CREATE FUNCTION list_prices() RETURNS TABLE (key {key_type}, quantity int, price int)
            STABLE LANGUAGE sql AS '{body}'""")
    assert connection.execute(query).fetchall() == [(5,)]


@pytest.mark.parametrize("access_method", ["heap", "mpp"])
@pytest.mark.parametrize(("key", "key_type"), [("id", "int"), ("ctid", "tid")])
def test_stable_function_can_lock_rows(connection, key, key_type, access_method):
    connection.execute(f"""
        CREATE TABLE jobs USING {access_method} AS SELECT id FROM generate_series(1, 10) id;
        CREATE FUNCTION claim_jobs() RETURNS SETOF {key_type} STABLE LANGUAGE sql
            AS 'SELECT {key} FROM jobs ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED'""")
    assert (
        connection.execute(f"DELETE FROM jobs WHERE {key} IN (SELECT * FROM claim_jobs())").rowcount
        == 3
    )
