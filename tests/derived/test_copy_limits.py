"""Differences of a copy that exceed the memory of a data node."""

import pytest

SETUP = """
    CREATE TABLE t (shard_key integer, id integer, k integer, note text,
        PRIMARY KEY (shard_key, id)) WITH (mpp.distributed_by = 'shard_key');
    CREATE INDEX c ON t USING mpp_copy (k) INCLUDE (note);
    SET mpp.force_view_rewrite = on"""
# Rows of 1 kB on one node, for both nodes of the copy.
INSERT = """INSERT INTO t SELECT {}, i, i, repeat(md5(i::text), 32)
            FROM generate_series(1, {}) AS i"""
COPY_USE_COUNT = "SELECT use_count FROM mpp.incremental_views WHERE kind = 'copy'"
SMALL_MEMORY_LIMIT = "64MB"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(
        2, {"mpp.enable_view_maintenance": "off", "mpp.memory_limit": SMALL_MEMORY_LIMIT}
    )


def test_query_and_advance_restart_without_the_copy(connection):
    connection.execute(f"""{SETUP};
        CREATE TABLE d AS SELECT i AS k, 0 AS tier FROM generate_series(1, 9000) AS i;
        CREATE MATERIALIZED VIEW m WITH (mpp.incremental) AS
            SELECT tier, sum(length(note)) FROM t JOIN d USING (k) GROUP BY tier""")
    connection.execute(f"{INSERT.format(0, 24000)}; ANALYZE")
    assert connection.execute("SELECT count(DISTINCT note) FROM t").fetchone() == (24000,)
    assert connection.execute(COPY_USE_COUNT).fetchone() == (0,)
    connection.execute("SELECT mpp.advance_view('m')")
    connection.execute("UPDATE d SET tier = 1")
    connection.execute("SELECT mpp.advance_view('m')")
    assert connection.execute(COPY_USE_COUNT).fetchone() > (0,)
    assert connection.execute("TABLE m").fetchall() == [(1, 9000 * 1024)]


def test_senders_apply_the_limit_of_the_smallest_node(cluster, connect):
    """A receiver's own error could follow rows that the client has already got."""
    cluster.execute("ALTER SYSTEM SET mpp.memory_limit = '2GB'", cluster.data_nodes[0])
    cluster.restart(cluster.data_nodes[0])
    session = connect()
    session.execute(SETUP)
    # One of these keys is on the large node.
    for shard_key in range(4):
        session.execute(f"DELETE FROM t; {INSERT.format(shard_key, 8000)}")
        assert session.execute("SELECT count(DISTINCT note) FROM t").fetchone() == (8000,)
    assert session.execute(COPY_USE_COUNT).fetchone() == (0,)
