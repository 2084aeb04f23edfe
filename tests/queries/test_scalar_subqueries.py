"""A scalar subquery with several rows raises an error, however few outer rows are read."""

import psycopg
import pytest

RATE = "(SELECT rate FROM rates r WHERE r.currency = o.currency)"


def test_second_row_is_an_error_below_a_limit(oracle):
    oracle.execute(
        """
        CREATE TABLE orders AS SELECT n AS id, 1 AS currency FROM generate_series(1, 100000) n;
        CREATE TABLE rates (currency int, rate int);
        INSERT INTO rates VALUES (1, 2), (1, 3);
        CREATE TABLE totals (amount int);
        ANALYZE orders, rates;
        """
    )
    for statement in [
        "SELECT id * (SELECT rate FROM rates) FROM orders LIMIT 10",
        f"SELECT id * {RATE} FROM orders o LIMIT 10",
        f"SELECT id FROM orders o WHERE {RATE} = 2 LIMIT 10",
        f"SELECT id FROM orders o WHERE {RATE} = id",
        f"SELECT {RATE} AS rate FROM orders o ORDER BY rate LIMIT 1",
        f"SELECT {RATE}, count(*) FROM orders o GROUP BY 1 LIMIT 1",
        f"SELECT EXISTS (SELECT FROM orders o WHERE id > {RATE})",
        "SELECT (SELECT rate FROM rates WHERE rate <= id + 2) FROM orders LIMIT 10",
        f"INSERT INTO totals SELECT id * {RATE} FROM orders o LIMIT 10",
        f"DO $$ DECLARE x int; BEGIN SELECT id * {RATE} INTO x FROM orders o; END $$",
    ]:
        assert oracle.assert_same_error(statement) == "21000"


def test_second_row_in_a_later_chunk_of_a_spilled_join(start_cluster):
    connection = start_cluster(1, {"mpp.memory_limit": "1MB"}).connect()
    connection.execute(
        """
        CREATE TABLE orders AS SELECT generate_series(1, 3) AS id;
        CREATE TABLE rates AS SELECT n, md5(n::text) AS name FROM generate_series(1, 400000) n;
        ANALYZE orders, rates;
        """
    )
    query = "SELECT (SELECT name FROM rates WHERE (n + id) % {} = 10) FROM orders"
    assert len(set(connection.execute(query.format(400000)))) == 3
    with pytest.raises(psycopg.errors.CardinalityViolation):
        connection.execute(query.format(390000) + " LIMIT 1")
