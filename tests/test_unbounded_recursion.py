"""A query ends if it needs only the first rows of an unbounded recursive CTE."""

import psycopg
import pytest


@pytest.mark.xfail(
    strict=True, raises=psycopg.errors.QueryCanceled, reason="the engine reads a source to its end"
)
def test_partial_read_of_an_unbounded_recursion_ends(connection):
    connection.execute("CREATE TABLE items AS SELECT generate_series(1, 100) AS id; ANALYZE items")
    connection.execute("SET statement_timeout = '3s'")
    query = """WITH RECURSIVE numbers (n) AS
            (SELECT min(id) FROM items UNION ALL SELECT n + 1 FROM numbers JOIN items ON id = 1)
        SELECT count(*) FROM items WHERE EXISTS (SELECT FROM numbers WHERE n > id)"""
    assert connection.execute(query).fetchone() == (100,)
