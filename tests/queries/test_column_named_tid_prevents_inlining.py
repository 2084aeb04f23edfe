"""A SQL set function is inlined although its body has a column named tid."""

import pytest


@pytest.mark.parametrize("column", ["tid", "teller_id"], ids=["tid", "control"])
@pytest.mark.parametrize("method", ["", "USING heap"], ids=["distributed", "heap"])
@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ("SELECT id FROM list_prices() ORDER BY 1", [(1,), (2,)]),
        ("SELECT price FROM list_prices() WHERE id = 2", [(100,)]),
        ("SELECT * FROM lock_tellers() ORDER BY 1", [(1,), (2,)]),
    ],
    ids=["unused_column", "excluded_row", "for_update"],
)
def test_set_function_is_inlined(connection, column, method, query, expected):
    connection.execute(
        f"""CREATE TABLE tellers ({column} int PRIMARY KEY, quantity int) {method};
            INSERT INTO tellers VALUES (1, 0), (2, 1);
            CREATE FUNCTION list_prices() RETURNS TABLE (id int, price int) STABLE LANGUAGE sql
                AS 'SELECT {column}, 100 / quantity FROM tellers';
            CREATE FUNCTION lock_tellers() RETURNS SETOF int STABLE LANGUAGE sql
                AS 'SELECT {column} FROM tellers FOR UPDATE'"""
    )
    assert connection.execute(query).fetchall() == expected
