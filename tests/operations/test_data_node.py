"""The PostgreSQL side of a data node: its record table, its WAL records and its evaluators."""

import signal

import psycopg
import pytest

from harness import wait_until

# This template has no native kernel.
EVALUATED_QUERY = "SELECT max(to_char(moment, 'IYYY-MM-DD HH24')) FROM t"
CREATE_MOMENTS = """
    CREATE TABLE t AS
    SELECT n, timestamptz '2024-01-01 00:00Z' AS moment, 'a' || n AS v
    FROM generate_series(1, 99) n"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    settings = {"autovacuum_naptime": 1, "mpp.executor_threads": 1}
    return start_module_cluster(1, settings)


def test_records_survive_vacuum_full_and_crash(cluster, connection):
    (node,) = cluster.data_nodes
    connection.execute("CREATE TABLE t (n int PRIMARY KEY, v text)")
    connection.execute("INSERT INTO t VALUES (1, 'a'), (2, repeat('b', 300000))")
    cluster.execute("VACUUM FULL mpp_internal.records", node)
    connection.execute("DELETE FROM t WHERE n = 1; INSERT INTO t VALUES (3, 'c')")
    node.kill()
    cluster.start(node)
    rows = connection.execute("SELECT n, length(v) FROM t ORDER BY n").fetchall()
    assert rows == [(2, 300000), (3, 1)]


def test_autovacuum_cleans_record_table(cluster, connection):
    query = "SELECT pg_stat_get_autovacuum_count('mpp_internal.records'::regclass)"
    initial_count = cluster.fetch_value(query, cluster.data_nodes[0])
    connection.execute("CREATE TABLE t (n int)")
    for _ in range(600):
        connection.execute("INSERT INTO t VALUES (1)")
    wait_until(lambda: cluster.fetch_value(query, cluster.data_nodes[0]) > initial_count)


def test_evaluator_applies_settings_and_survives_errors(connect):
    utc, tokyo = connect(), connect()
    utc.execute(CREATE_MOMENTS)
    tokyo.execute("SET TimeZone = 'Asia/Tokyo'")
    for _ in range(3):
        assert utc.execute(EVALUATED_QUERY).fetchone() == ("2024-01-01 00",)
        assert tokyo.execute(EVALUATED_QUERY).fetchone() == ("2024-01-01 09",)
        with pytest.raises(psycopg.errors.InvalidRegularExpression):
            utc.execute("SELECT count(*) FROM t WHERE v ~ (v || '(')")


def test_cancel_frees_evaluator(connection):
    connection.execute(CREATE_MOMENTS)
    # There are two evaluators, and each of these statements would occupy one for hours.
    for _ in range(3):
        connection.execute("SET statement_timeout = 300")
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute("SELECT max(length(factorial(30000 + n)::text)) FROM t, t AS u(m)")
    connection.execute("SET statement_timeout = '60s'")
    assert connection.execute(EVALUATED_QUERY).fetchone() == ("2024-01-01 00",)


@pytest.mark.parametrize("worker_name", ["pg_mpp evaluator", "pg_mpp engine"])
def test_terminated_worker_is_replaced(cluster, connection, worker_name):
    connection.execute(CREATE_MOMENTS)
    cluster.data_nodes[0].kill(worker_name, signal.SIGTERM)
    row = wait_until(
        lambda: connection.execute(EVALUATED_QUERY).fetchone(),
        ignored_errors=(psycopg.OperationalError,),
    )
    assert row == ("2024-01-01 00",)
