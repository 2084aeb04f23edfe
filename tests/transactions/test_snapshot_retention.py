"""A transaction retains the snapshots that it can still read, and does not fill their list."""

import pytest

from harness import wait_until
from harness.cleanup import wait_for_cleanup

TOTAL = "SELECT sum(balance) FROM accounts"
DEPOSIT = "UPDATE accounts SET balance = balance + 1"
ROW_COUNT = 100


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(1, {"max_locks_per_transaction": 256, "fsync": "off"})


@pytest.fixture(autouse=True)
def accounts(cluster, connection):
    connection.execute(f"""
        CREATE TABLE accounts AS SELECT generate_series(1, {ROW_COUNT}) AS id, 0 AS balance;
        CREATE MATERIALIZED VIEW totals WITH (mpp.incremental)
        AS SELECT id % 3 AS branch, sum(balance) FROM accounts GROUP BY 1""")
    yield
    cluster.close_connections()
    cluster.execute("SELECT mpp.drop_snapshot(name) FROM mpp.snapshots")


def count_dead_rows(connection):
    connection.execute("VACUUM accounts")
    query = "SELECT sum(dead_row_count) FROM mpp.get_node_sizes('accounts')"
    return connection.execute(query).fetchone()[0]


def get_list_size(cluster):
    cluster.execute("CHECKPOINT")
    return (cluster.coordinator.data_directory / "global/9882").stat().st_size


def test_rollback_to_a_savepoint_keeps_the_past_snapshot(cluster, connection, connect):
    connection.execute("SELECT mpp.create_snapshot('base')")
    connection.execute(DEPOSIT)
    reader = connect()
    reader.execute("SET mpp.read_as_of = 'base'")
    reader.execute(f"BEGIN; SAVEPOINT s; {TOTAL}; ROLLBACK TO s")
    connection.execute("SELECT mpp.drop_snapshot('base')")
    for _ in range(2):
        wait_for_cleanup(cluster)
    assert reader.execute(TOTAL).fetchone() == (0,)


def test_finished_queries_retain_no_base(connection, connect):
    reader = connect()
    reader.execute("BEGIN")
    for _ in range(5):
        reader.execute("TABLE totals")
        connection.execute(DEPOSIT)
        connection.execute("SELECT mpp.advance_view('totals')")
    wait_until(lambda: count_dead_rows(connection) == 0)


def test_links_of_temporary_and_heap_tables_are_not_recorded(cluster, connection, connect):
    initial_size = get_list_size(cluster)
    other = connect()
    for kind, method in (("TEMPORARY", "mpp"), ("UNLOGGED", "heap")):
        parents = [f"{method}_parent_{index}" for index in range(70)]
        for parent in parents:
            other.execute(f"CREATE {kind} TABLE {parent} () USING {method}")
        inheritance = f"INHERITS ({', '.join(parents)}) USING heap"
        for parent in parents:
            other.execute(f"CREATE {kind} TABLE child_of_{parent} () {inheritance}")
    connection.execute("SELECT mpp.create_snapshot('base')")
    connection.execute(DEPOSIT)
    connection.execute("SELECT mpp.advance_view('totals')")
    # Each of the two sets of links would take 39 kB.
    assert get_list_size(cluster) <= max(initial_size, 32768)


def test_long_reports_do_not_fill_the_list(start_cluster):
    """The reports see more than 1 MB of dropped bases, because each base lists the open loaders."""
    loader_count, view_count, report_count = 400, 12, 30
    cluster = start_cluster(1, {"max_prepared_transactions": loader_count, "fsync": "off"})
    writer = cluster.connect()
    writer.execute("CREATE TABLE accounts AS SELECT 1 AS id, 0 AS balance")
    for index in range(view_count):
        writer.execute(f"""
            CREATE MATERIALIZED VIEW view_{index} WITH (mpp.incremental)
            AS SELECT id, sum(balance + {index}) FROM accounts GROUP BY 1""")
    for index in range(loader_count):
        writer.execute(f"BEGIN; SELECT pg_current_xact_id(); PREPARE TRANSACTION '{index}'")
    reports = []
    for balance in range(report_count):
        reports.append(cluster.connect())
        reports[-1].execute(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE c CURSOR FOR SELECT sum FROM view_0"
        )
        writer.execute(DEPOSIT)
        for index in range(view_count):
            writer.execute(f"SELECT mpp.advance_view('view_{index}')")
        # The dispatcher removes entries in its rounds.
        if balance % 10 == 9:
            wait_for_cleanup(cluster)
    for balance, report in enumerate(reports):
        for query in ("FETCH c", "SELECT sum FROM view_0"):
            assert report.execute(query).fetchall() == [(balance,)]


def test_automatic_snapshot_expires_without_the_extension(start_cluster):
    cluster = start_cluster(1, {"mpp.history_interval": "1s", "mpp.history_retention": "1h"})
    cluster.execute("CREATE DATABASE trial")
    session, observer = cluster.connect(dbname="trial"), cluster.connect(dbname="trial")
    session.execute("CREATE EXTENSION IF NOT EXISTS pg_mpp")
    list_names = "SELECT name FROM mpp.get_automatic_snapshots()"
    session.execute("BEGIN; DROP EXTENSION pg_mpp CASCADE")
    cluster.execute("CREATE TABLE entries AS SELECT generate_series(1, 1000) AS id")
    start_time = cluster.fetch_value("SELECT now()")
    wait_until(
        lambda: (
            len(observer.execute(f"{list_names} WHERE created_at > '{start_time}'").fetchall()) >= 2
        )
    )
    session.execute("COMMIT")
    cluster.execute("ALTER SYSTEM SET mpp.history_retention = 0")
    cluster.execute("SELECT pg_reload_conf()")
    cluster.execute("DELETE FROM entries")

    def is_released():
        cluster.execute("VACUUM entries")
        return not cluster.fetch_value(
            "SELECT sum(dead_row_count) FROM mpp.get_node_sizes('entries')"
        )

    wait_until(is_released)
