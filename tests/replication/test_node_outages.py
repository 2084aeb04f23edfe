"""Work that needs an unreachable node fails with its name; other work goes on; nothing hangs."""

import signal
import stat

import psycopg
import pytest

from harness import wait_until
from harness.accounts import ACCOUNT_COUNT, create_accounts, make_balance_query, run_in_background

BALANCE = make_balance_query()
DEPOSIT = "UPDATE accounts SET balance = balance + 1"
DISPATCHER = "pg_mpp dispatcher"


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    return start_module_cluster(2, {"mpp.peer_timeout": "2s"})


@pytest.fixture
def cluster(module_cluster):
    module_cluster.wait_until_available()
    create_accounts(module_cluster)
    yield module_cluster
    module_cluster.close_connections()


def start_paused_query(cluster):
    cluster.data_nodes[1].arm_fault("query_start", "pause")
    query = run_in_background(cluster.execute, BALANCE)
    cluster.data_nodes[1].wait_for_fault("query_start")
    return query


def test_paused_node(cluster):
    cluster.execute("CREATE TABLE rates WITH (mpp.replicated) AS SELECT 7 AS rate")
    with cluster.data_nodes[1].pause():
        with pytest.raises(psycopg.OperationalError, match='"data1".*mpp.peer_timeout'):
            cluster.execute(DEPOSIT)
        wait_until(lambda: cluster.execute("SELECT 1 FROM mpp.nodes WHERE state = 'down'"))
        assert [cluster.fetch_value("TABLE rates") for _ in range(4)] == [7] * 4
        connection = cluster.connect()
        committed_count = 0
        for account_id in range(1, ACCOUNT_COUNT + 1):
            try:
                connection.execute(f"{DEPOSIT} WHERE id = {account_id}")
                committed_count += 1
            except psycopg.OperationalError as error:
                assert "data1" in str(error)
        assert 0 < committed_count < ACCOUNT_COUNT
    cluster.wait_until_available()
    assert cluster.fetch_value("SELECT sum(balance) FROM accounts") == committed_count


def test_node_whose_disk_hangs_fails_the_commit(cluster):
    cluster.data_nodes[1].arm_fault("vote_before_flush", "pause")
    with pytest.raises(psycopg.OperationalError, match='"data1".*did not flush'):
        cluster.execute(DEPOSIT)
    cluster.data_nodes[1].disarm_fault("vote_before_flush")
    cluster.wait_until_available()
    assert cluster.fetch_value(BALANCE) == 0


def test_node_that_dies_during_a_query_fails_it(cluster):
    query = start_paused_query(cluster)
    cluster.data_nodes[1].kill()
    cluster.data_nodes[1].disarm_fault("query_start")
    assert "data1" in str(query.exception())
    cluster.start()
    assert cluster.fetch_value(BALANCE) == 0


def test_dispatcher_that_exits_during_a_query_fails_it(cluster):
    query = start_paused_query(cluster)
    cluster.coordinator.kill(DISPATCHER, signal.SIGTERM)
    assert isinstance(query.exception(), psycopg.OperationalError)
    cluster.data_nodes[1].disarm_fault("query_start")
    cluster.wait_until_available()
    assert cluster.fetch_value(BALANCE) == 0


def test_wait_for_a_paused_dispatcher_can_be_canceled(cluster):
    connection = cluster.connect()
    connection.execute("SET statement_timeout = 100")
    with cluster.coordinator.pause(DISPATCHER), pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute(DEPOSIT)
    connection.execute("RESET statement_timeout")
    assert connection.execute(BALANCE).fetchone() == (0,)


@pytest.mark.parametrize(
    "statement",
    [BALANCE, DEPOSIT, "INSERT INTO accounts SELECT -n, 0 FROM generate_series(1, 300000) n"],
    ids=["read", "update", "bulk_insert"],
)
def test_wait_for_a_paused_dispatcher_fails(cluster, statement):
    connection = cluster.connect()
    with (
        cluster.coordinator.pause(DISPATCHER),
        pytest.raises(psycopg.errors.ConnectionFailure, match="dispatcher process has not run"),
    ):
        connection.execute(statement)
    assert wait_until(
        lambda: connection.execute(BALANCE).fetchone(), ignored_errors=(psycopg.OperationalError,)
    ) == (0,)


def test_wait_for_a_paused_node_fails_while_the_dispatcher_is_paused(cluster):
    with (
        cluster.coordinator.pause(DISPATCHER),
        cluster.data_nodes[0].pause(),
        cluster.data_nodes[1].pause(),
        pytest.raises(psycopg.errors.ConnectionFailure, match="dispatcher process has not run"),
    ):
        cluster.execute(f"{DEPOSIT} WHERE id = 1")
    assert wait_until(
        lambda: cluster.execute(BALANCE), ignored_errors=(psycopg.OperationalError,)
    ) == [(0,)]


def open_cursor_and_kill_node(cluster):
    cluster.execute("CREATE TABLE wide AS SELECT md5(n::text) FROM generate_series(1, 400000) AS n")
    connection = cluster.connect(autocommit=False)
    connection.execute("DECLARE rows NO SCROLL CURSOR FOR TABLE wide")
    first_rows = connection.execute("FETCH 1 FROM rows").fetchall()
    cluster.data_nodes[0].kill()
    return connection, first_rows


def test_open_cursor_never_returns_a_partial_result(start_cluster):
    # Keeps the shard map, however long the restart takes.
    cluster = start_cluster(2, {"mpp.peer_timeout": "2s", "mpp.failover_delay": "10min"})
    connection, _ = open_cursor_and_kill_node(cluster)
    cluster.start()
    with pytest.raises(psycopg.OperationalError, match="data0"):
        connection.execute("MOVE ALL FROM rows")


def test_open_cursor_that_is_repeated_on_a_new_shard_map_returns_every_row(cluster):
    log_size = len(cluster.coordinator.read_log())
    connection, rows = open_cursor_and_kill_node(cluster)
    wait_until(lambda: "removing the replica" in cluster.coordinator.read_log()[log_size:])
    cluster.start()
    rows += connection.execute("FETCH ALL FROM rows").fetchall()
    assert sorted(rows) == sorted(connection.execute("TABLE wide").fetchall())
    assert len(rows) == 400000


def test_only_the_owner_can_reach_the_dispatcher(cluster):
    socket_path = cluster.coordinator.data_directory / "pgsql_tmp_mpp_dispatcher"
    assert stat.S_IMODE(socket_path.stat().st_mode) == 0o600
