"""Slow host expressions occupy neither the executor threads nor all evaluators."""

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background

ROW_COUNT = 50_000
# A back reference makes PostgreSQL try every split of the text.
SLOW_CONDITION = r"repeat('x', {}) || id ~ '^(x*)(x*)(x*)(x*)\1\2\3\4\d+$'"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(1, {"mpp.executor_threads": 1})
    cluster.execute(f"CREATE TABLE items AS SELECT generate_series(1, {ROW_COUNT}) AS id")
    return cluster


@pytest.mark.parametrize("text_length", [31, 3001], ids=["slow_batches", "slow_rows"])
def test_queries_finish_beside_endless_expressions(cluster, text_length):
    slow_query = f"SELECT count(*) FROM items WHERE {SLOW_CONDITION.format(text_length)}"
    connections = [cluster.connect() for _ in range(4)]
    futures = [run_in_background(connection.execute, slow_query) for connection in connections]
    active_count = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE '%repeat(%'"
    wait_until(lambda: cluster.fetch_value(active_count) > len(connections))
    for _ in range(5):
        assert cluster.fetch_value("SELECT count(DISTINCT md5(id::text)) FROM items") == ROW_COUNT
    for connection, future in zip(connections, futures, strict=True):
        connection.cancel_safe()
        assert isinstance(future.exception(), psycopg.errors.QueryCanceled)


def test_slow_rows_give_the_right_answer(cluster):
    condition = SLOW_CONDITION.format("50 + id")
    query = f"SELECT array_agg(id ORDER BY id) FROM items WHERE id <= 4 AND {condition}"
    assert cluster.fetch_value(query) == [2, 4]
