"""Builds, advances and folds views, and compares them with their definitions."""

import random

import pytest

from harness import wait_until
from harness.derived_storage import get_storage_name

SETUP = """CREATE TABLE t (id integer, k integer, v text, n numeric(9, 2));
           CREATE TABLE d AS SELECT i AS k, i % 2 AS tier FROM generate_series(1, 6) AS i"""
INSERT = """INSERT INTO t SELECT i, nullif(i % 7, 0), 'v' || nullif(i % 3, 0), i
            FROM generate_series(1, 100) AS i"""
DEFINITIONS = {
    "sums": "SELECT k, v, count(*), sum(n), avg(id) FROM t GROUP BY k, v",
    "extremes": "SELECT k + 1 AS k, v, min(id), max(n), sum(id) FROM t GROUP BY 1, 2",
    "no_keys": "SELECT count(n), max(id) FROM t",
    "join": "SELECT tier, v, count(*), sum(n) FROM t JOIN d USING (k) GROUP BY tier, v",
}
ASSIGNMENTS = ["k = NULL", "k = id % 3", "v = NULL", "n = 'NaN'", "n = NULL", "n = -id"]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(
        2, {"mpp.view_advance_rows": "10", "mpp.view_advance_interval": "1s"}
    )


def create_view(connection, definition):
    connection.execute(f"{SETUP}; {INSERT}")
    connection.execute(f"CREATE MATERIALIZED VIEW m WITH (mpp.incremental) AS {definition}")


def check_view(connection, definition):
    results = []
    for setting in ("on", "off"):
        connection.execute(
            f"SET mpp.force_view_rewrite = on; SET mpp.enable_view_rewrite = {setting}"
        )
        results.append(sorted(connection.execute(f"SELECT r::text FROM ({definition}) AS r")))
    assert results[0] == results[1]
    assert connection.execute("SELECT 1 FROM mpp.incremental_views WHERE use_count > 0").fetchall()


def count_stored_rows(connection):
    query = f"SELECT count(*) FROM {get_storage_name(connection, 'm')}"
    return connection.execute(query).fetchone()[0]


@pytest.mark.parametrize("name", DEFINITIONS)
def test_random_changes(connection, name):
    generator = random.Random(name)
    create_view(connection, DEFINITIONS[name])
    for _ in range(30):
        condition = f"WHERE id % {generator.randint(2, 60)} = 1"
        statements = [
            INSERT,
            f"DELETE FROM t {condition}",
            f"UPDATE t SET {generator.choice(ASSIGNMENTS)} {condition}",
            f"UPDATE d SET tier = tier + 1 WHERE k = {generator.randint(1, 6)}",
        ]
        connection.execute("; ".join(generator.sample(statements, 2)))
        connection.execute(
            f"SELECT mpp.{generator.choice(['advance', 'advance', 'fold'])}_view('m')"
        )
        check_view(connection, DEFINITIONS[name])
    connection.execute("SELECT mpp.advance_view('m'), mpp.fold_view('m')")
    assert count_stored_rows(connection) == connection.execute(DEFINITIONS[name]).rowcount
    connection.execute("DELETE FROM t")
    connection.execute("SELECT mpp.advance_view('m'), mpp.fold_view('m')")
    assert count_stored_rows(connection) == 0


@pytest.mark.parametrize("node_index", [0, 1], ids=["coordinator", "data_node"])
def test_worker_folds_after_a_crash_during_a_fold(cluster, connect, node_index):
    cluster.coordinator.arm_fault("derived_after_delete", "pause")
    create_view(connect(), DEFINITIONS["sums"])
    group_count = count_stored_rows(connect())
    connect().execute(INSERT)
    cluster.coordinator.wait_for_fault("derived_after_delete")
    cluster.nodes[node_index].kill()
    cluster.coordinator.disarm_all_faults()
    cluster.start()
    session = connect()
    check_view(session, DEFINITIONS["sums"])
    session.execute(INSERT)
    session.execute("SELECT mpp.advance_view('m')")
    wait_until(lambda: count_stored_rows(session) == group_count)
    check_view(session, DEFINITIONS["sums"])


def test_error_suspends_only_its_view(connection):
    def wait_for_states(expected_rows):
        query = "SELECT state, last_error, pending_rows FROM mpp.incremental_views ORDER BY name"
        wait_until(lambda: connection.execute(query).fetchall() == expected_rows)

    create_view(connection, "SELECT k, sum(100 / id) FROM t GROUP BY k")
    connection.execute(
        f"CREATE MATERIALIZED VIEW o WITH (mpp.incremental) AS {DEFINITIONS['sums']}"
    )
    connection.execute("INSERT INTO t SELECT 0 FROM generate_series(1, 20)")
    wait_for_states([("suspended", "division by zero", 20), ("valid", None, 0)])
    connection.execute("DELETE FROM t WHERE id = 0")
    wait_for_states([("valid", None, 0)] * 2)
