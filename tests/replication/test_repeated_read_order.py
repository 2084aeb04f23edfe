"""A read that is repeated after the loss of a node keeps its ORDER BY, or fails with 08006."""

from itertools import pairwise

import psycopg
import pytest

# About one in four repetitions has an additional row before the last returned one, and lacks none.
CURSOR_COUNT = 40
QUERY = "SELECT id, padding FROM items WHERE random() < 0.99995 ORDER BY id"


@pytest.mark.parametrize("is_node_killed", [False, True])
def test_repeated_read_with_a_random_filter_keeps_its_order(start_cluster, is_node_killed):
    cluster = start_cluster(3, has_mirrors=True)
    cluster.execute(
        "CREATE TABLE items AS SELECT id, md5(id::text) || md5((-id)::text) AS padding"
        " FROM generate_series(1, 150000) id; ANALYZE items"
    )
    cursors = []
    for _ in range(CURSOR_COUNT):
        connection = cluster.connect()
        connection.execute(f"BEGIN; DECLARE report NO SCROLL CURSOR FOR {QUERY}")
        cursors.append((connection, connection.execute("FETCH 10000 FROM report").fetchall()))
    if is_node_killed:
        cluster.data_nodes[1].kill()

    descending_pairs = []
    for connection, first_rows in cursors:
        try:
            rows = first_rows + connection.execute("FETCH ALL FROM report").fetchall()
        except psycopg.errors.ConnectionFailure:
            assert is_node_killed
            continue
        ids = [row[0] for row in rows]
        descending_pairs += [(left, right) for left, right in pairwise(ids) if left > right]
    assert descending_pairs == []
