"""A query that reads a copy or a view keeps only the locks of the partitions that can affect it."""

import pytest
from psycopg import errors

from harness import wait_until
from harness.accounts import run_in_background
from harness.derived_storage import list_read_derived_tables

SCHEMA = """
    CREATE TABLE t (id integer, month integer, k integer, PRIMARY KEY (id, month))
        PARTITION BY LIST (month);
    CREATE TABLE t0 PARTITION OF t FOR VALUES IN (0);
    CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1);
    CREATE TABLE t2 PARTITION OF t FOR VALUES IN (2) PARTITION BY HASH (id);
    CREATE TABLE t20 PARTITION OF t2 FOR VALUES WITH (MODULUS 1, REMAINDER 0);
    CREATE TABLE other PARTITION OF t DEFAULT;
    INSERT INTO t SELECT i, i % 4, i % 7 FROM generate_series(1, 400) AS i"""
DEFINITIONS = {
    "copy": "CREATE INDEX derived ON t USING mpp_copy (k)",
    "view": """CREATE MATERIALIZED VIEW derived WITH (mpp.incremental) AS
               SELECT month, k, count(*), sum(id) FROM t GROUP BY month, k""",
}
QUERY = "SELECT k, count(*), sum(id) FROM t WHERE month = {} GROUP BY k ORDER BY k"
LOCKED_PARTITIONS = """
    SELECT DISTINCT relname FROM pg_locks JOIN pg_class ON oid = relation
    WHERE pid = pg_backend_pid() AND relispartition AND relkind IN ('r', 'p')"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2, {"mpp.view_advance_interval": "1h"})


@pytest.fixture(params=DEFINITIONS)
def session(request, connection):
    connection.execute(SCHEMA)
    connection.execute(DEFINITIONS[request.param])
    connection.execute("SET mpp.force_view_rewrite = on")
    # A transaction of a background process may have been older than the partitions.
    wait_until(
        lambda: (
            connection.execute("SELECT mpp.advance_view('derived')")
            and "other" not in list_locked_partitions(connection, QUERY.format(0))
        )
    )
    return connection


def list_locked_partitions(session, query):
    assert list_read_derived_tables(session, query) == ["derived"]
    with session.transaction():
        session.execute(query)
        return {name for (name,) in session.execute(LOCKED_PARTITIONS)}


def test_locks_remain_for_bounds_that_may_have_changed(session):
    assert list_locked_partitions(session, QUERY.format(0)) == {"t0", "t2"}
    session.execute("CREATE TABLE t5 PARTITION OF t FOR VALUES IN (5)")
    assert list_locked_partitions(session, QUERY.format(0)) == {"t0", "t2", "other", "t5"}


@pytest.mark.xfail(strict=True, raises=errors.LockNotAvailable, reason="the query keeps that lock")
@pytest.mark.parametrize("name", ["t2", "t5"], ids=["partitioned", "new"])
def test_no_pruned_partition_stays_locked(session, connect, name):
    session.execute("CREATE TABLE t5 PARTITION OF t FOR VALUES IN (5)")
    with session.transaction():
        session.execute(QUERY.format(0))
        connect().execute(f"BEGIN; LOCK {name} NOWAIT; COMMIT")


def test_default_partition_stays_locked_after_its_rows_have_moved(session):
    """The stored rows of month 3 are canceled by the deletions in the pruned partition."""
    session.execute("""DELETE FROM t WHERE month = 3;
        CREATE TABLE t3 PARTITION OF t FOR VALUES IN (3); INSERT INTO t VALUES (3, 3, 3)""")
    assert "other" in list_locked_partitions(session, QUERY.format(3))
    assert session.execute(QUERY.format(3)).fetchall() == [(3, 1, 3)]


def test_truncation_before_a_node_starts_the_query(cluster, session, connect):
    writer = connect()
    writer.execute("""UPDATE t SET month = 1 - month, id = id + 1000 WHERE month < 2 AND id < 100;
        UPDATE t SET k = k + 1 WHERE id % 3 = 0; SET mpp.enable_view_rewrite = off""")
    expected_rows = writer.execute(QUERY.format(0)).fetchall()
    assert list_read_derived_tables(session, QUERY.format(0)) == ["derived"]
    # Such a truncation subtracts no rows, and so runs no query on the paused node.
    writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL lock_timeout = '30s'")
    node = cluster.data_nodes[0]
    node.arm_fault("query_start", "pause")
    try:
        result = run_in_background(session.execute, QUERY.format(0))
        node.wait_for_fault("query_start")
        # The fault point may have stopped a query of the optimizer or of a worker.
        waits = f"SELECT wait_event FROM pg_stat_activity WHERE pid = {session.info.backend_pid}"
        wait_until(lambda: cluster.fetch_value(waits) not in (None, "ClientRead"))
        writer.execute("TRUNCATE t1, t20; COMMIT")
    finally:
        node.disarm_all_faults()
    assert result.result().fetchall() == expected_rows


def test_query_of_another_derived_table_releases_the_partitions(session):
    session.execute("""CREATE TABLE d (k integer PRIMARY KEY, id integer);
        INSERT INTO d SELECT i, i FROM generate_series(0, 6) AS i;
        CREATE INDEX by_id ON d USING mpp_copy (id) INCLUDE (k)""")
    query = "SELECT t.ctid, d.id FROM t, d WHERE month = 0 AND d.id = 3"
    assert list_read_derived_tables(session, query) == ["by_id"]
    with session.transaction():
        session.execute(query)
        assert session.execute(LOCKED_PARTITIONS).fetchall() == [("t0",)]
