"""The short paths of small transactions: queued outcomes and held-back updates."""

import os
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from harness.accounts import ACCOUNT_COUNT, create_accounts, run_in_background

ENGINE = "pg_mpp engine"
IDS = range(1, ACCOUNT_COUNT + 1)


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    return start_module_cluster(2, {"mpp.peer_timeout": "60s"})


@pytest.fixture
def cluster(module_cluster):
    module_cluster.start()
    module_cluster.wait_until_available()
    create_accounts(module_cluster)
    yield module_cluster
    for node in module_cluster.nodes:
        node.disarm_all_faults()
    module_cluster.close_connections()


@pytest.fixture
def connect(cluster):
    return cluster.connect


def read_balance(connection, account_id):
    query = "SELECT balance FROM accounts WHERE id = %s"
    return connection.execute(query, [account_id]).fetchone()[0]


def deposit(connection, account_id, amount=1):
    statement = "UPDATE accounts SET balance = balance + %s WHERE id = %s"
    assert connection.execute(statement, [amount, account_id]).rowcount == 1


def deposit_to_all(connection):
    with connection.transaction():
        for account_id in IDS:
            deposit(connection, account_id)


def fetch_total(cluster):
    return cluster.fetch_value("SELECT sum(balance) FROM accounts")


def wait_until_blocked(cluster, connection):
    query = f"SELECT pg_blocking_pids({connection.info.backend_pid})"
    wait_until(lambda: cluster.fetch_value(query))


def test_session_reconnects_after_a_restart_of_the_node(cluster, connect):
    connection = connect()
    deposit_to_all(connection)
    cluster.data_nodes[0].kill()
    cluster.start()
    cluster.wait_until_available()
    deposit_to_all(connection)
    assert fetch_total(cluster) == 2 * ACCOUNT_COUNT


def test_wait_for_a_paused_node_can_be_cancelled(cluster, connect):
    connection = connect()
    deposit_to_all(connection)
    connection.execute("SET statement_timeout = '100ms'")
    with (
        cluster.data_nodes[0].pause(ENGINE),
        cluster.data_nodes[1].pause(ENGINE),
        pytest.raises(psycopg.errors.QueryCanceled),
    ):
        deposit(connection, 1)
    # The late reply must not be taken for that of another request.
    cluster.wait_until_available()
    connection.execute("RESET statement_timeout")
    deposit(connection, 1, 10)
    assert read_balance(connection, 1) == 11


def test_short_and_large_requests_stay_in_order(cluster):
    cluster.execute(
        "DROP TABLE IF EXISTS notes; CREATE TABLE notes (id integer PRIMARY KEY, body text);"
        " INSERT INTO notes VALUES (1, '')"
    )
    connection = cluster.connect()
    expected_body = ""
    for _ in range(5):
        with connection.transaction():
            for suffix in ["a", "b", "c" * 50_000, "d"]:
                connection.execute("UPDATE notes SET body = body || %s WHERE id = 1", [suffix])
                expected_body += suffix
        assert cluster.execute("SELECT body FROM notes") == [(expected_body,)]
        connection.execute("UPDATE notes SET body = '' WHERE id = 1")
        expected_body = ""


def test_outcomes_travel_with_requests(cluster, connect):
    connection = connect()
    # The dispatcher's main thread then neither empties the queues nor answers a node's question.
    cluster.coordinator.arm_fault("resolver_before_round", "pause")
    cluster.coordinator.wait_for_fault("resolver_before_round")
    for account_id in IDS:
        deposit(connection, account_id)
        assert read_balance(connection, account_id) == 1
    deposit_to_all(connection)
    assert fetch_total(cluster) == 2 * ACCOUNT_COUNT


def test_outcomes_beyond_a_full_queue_are_sent_at_once(cluster):
    connections = [cluster.connect() for _ in range(48)]
    cluster.coordinator.arm_fault("resolver_before_round", "pause")
    cluster.coordinator.wait_for_fault("resolver_before_round")
    cluster.coordinator.arm_fault("commit_after_decision", "pause")
    commits = [run_in_background(deposit, *pair) for pair in zip(connections, IDS, strict=False)]
    query = "SELECT count(*) FROM mpp.prepared_transactions"
    wait_until(lambda: cluster.fetch_value(query) >= len(connections))
    cluster.coordinator.disarm_fault("commit_after_decision")
    for commit in commits:
        commit.result()
    assert fetch_total(cluster) == len(connections)


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO accounts VALUES (1, 7)",
        "INSERT INTO accounts VALUES (1, 7) ON CONFLICT DO NOTHING",
    ],
)
def test_insert_waits_for_an_update_that_is_held_back(cluster, connect, statement):
    updater, inserter = connect(autocommit=False), connect()
    deposit(updater, 1)
    insert = run_in_background(inserter.execute, statement)
    wait_until_blocked(cluster, inserter)
    updater.execute("DELETE FROM accounts WHERE id = 1")
    updater.commit()
    assert insert.result().rowcount == 1
    assert read_balance(inserter, 1) == 7


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT FROM accounts WHERE id = 1 FOR NO KEY UPDATE",
        "SAVEPOINT first; UPDATE accounts SET balance = 1 WHERE id = 1; ROLLBACK TO first",
    ],
)
def test_insert_does_not_wait_without_an_update(connect, statement):
    holder = connect(autocommit=False)
    holder.execute(statement)
    with pytest.raises(psycopg.errors.UniqueViolation):
        connect().execute("INSERT INTO accounts VALUES (1, 7)")


def test_held_back_updates_follow_savepoints(cluster, connect):
    connection = connect(autocommit=False)
    for account_id in IDS:
        deposit(connection, account_id, 1)
        connection.execute("SAVEPOINT first")
        deposit(connection, account_id, 10)
        connection.execute("ROLLBACK TO first" if account_id % 2 else "RELEASE first")
        deposit(connection, account_id, 100)
    connection.commit()
    expected_rows = [(account_id, 101 if account_id % 2 else 111) for account_id in IDS]
    assert cluster.execute("SELECT * FROM accounts ORDER BY id") == expected_rows


def test_held_back_update_is_not_lost_silently_in_a_restart(cluster, connect):
    connection = connect(autocommit=False)
    deposit(connection, 1)
    for node in cluster.data_nodes:
        node.kill()
    cluster.start()
    with pytest.raises(psycopg.Error):
        connection.commit()
    cluster.wait_until_available()
    assert fetch_total(cluster) == 0


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_unflushed_gxid_is_not_reused_after_a_crash(cluster, has_checkpoint):
    # Nothing flushes the WAL between the writes and the crash.
    cluster.execute("ALTER SYSTEM SET wal_writer_delay = '10s'")
    cluster.execute("SELECT pg_reload_conf()")
    cluster.coordinator.arm_fault("resolver_before_round", "pause")
    cluster.coordinator.wait_for_fault("resolver_before_round")
    if has_checkpoint:
        cluster.execute("CHECKPOINT")
    connection = cluster.connect()
    # Enough ids to cross the end of a block.
    for _ in range(1000):
        with connection.transaction(force_rollback=True):
            deposit(connection, 2)
    connection.autocommit = False
    deposit(connection, 1)
    assert read_balance(connection, 1) == 1
    (gxid,) = connection.execute("SELECT txid_current()").fetchone()
    cluster.coordinator.kill()
    cluster.coordinator.disarm_fault("resolver_before_round")
    cluster.start()
    assert cluster.fetch_value(f"SELECT txid_status({gxid})") == "aborted"
    cluster.execute("ALTER SYSTEM RESET wal_writer_delay")
    deposit_to_all(cluster.connect())
    assert fetch_total(cluster) == ACCOUNT_COUNT


def test_update_by_key_uses_the_version_that_its_snapshot_sees(cluster, connect):
    other = connect()
    # The identifiers are those of an updated, a deleted and reinserted, and a new row.
    expected_errors = {1: "concurrent update", 2: "concurrent delete", 1000: None}
    readers = {account_id: connect() for account_id in expected_errors}
    for reader in readers.values():
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    for _ in range(3):
        deposit(other, 1)
    other.execute("DELETE FROM accounts WHERE id = 2")
    other.execute("INSERT INTO accounts VALUES (2, 0), (1000, 0)")
    for account_id, expected_error in expected_errors.items():
        statement = f"UPDATE accounts SET balance = 9 WHERE id = {account_id}"
        if expected_error is None:
            assert readers[account_id].execute(statement).rowcount == 0
        else:
            with pytest.raises(psycopg.errors.SerializationFailure, match=expected_error):
                readers[account_id].execute(statement)


def test_update_by_key_waits_for_a_running_update(cluster, connect):
    holder, waiter = connect(autocommit=False), connect()
    holder.execute("UPDATE accounts SET balance = 5 WHERE id = 1")
    assert read_balance(holder, 1) == 5
    update = run_in_background(deposit, waiter, 1)
    wait_until_blocked(cluster, waiter)
    holder.commit()
    update.result()
    assert read_balance(waiter, 1) == 6


def test_update_of_a_missing_key_changes_nothing(cluster, connect):
    connection = connect(autocommit=False)
    connection.execute("DELETE FROM accounts WHERE id = 1")
    connection.commit()
    connection.execute("DELETE FROM accounts WHERE id = 2")
    for account_id in [1, 2, 1000]:
        for statement in [
            "UPDATE accounts SET balance = 1 WHERE id = %s RETURNING id",
            "DELETE FROM accounts WHERE id = %s RETURNING id",
            "SELECT id FROM accounts WHERE id = %s FOR UPDATE",
        ]:
            assert connection.execute(statement, [account_id]).fetchall() == []
    connection.commit()
    assert cluster.execute("SELECT count(*), sum(balance) FROM accounts") == [
        (ACCOUNT_COUNT - 2, 0)
    ]


def test_threads_of_short_requests_have_priority_over_the_others(cluster):
    (pid,) = cluster.data_nodes[0].get_worker_pids(ENGINE)

    def get_nice_values(name):
        return {
            os.getpriority(os.PRIO_PROCESS, int(task.name)) - os.getpriority(os.PRIO_PROCESS, pid)
            for task in Path(f"/proc/{pid}/task").iterdir()
            if (task / "comm").read_text().strip() == name
        }

    expected = {"mpp network": {0}, "mpp-request": {0}, "mpp executor": {5}, "mpp-compact": {5}}
    wait_until(
        lambda: {name: get_nice_values(name) for name in expected} == expected,
        ignored_errors=(OSError,),
    )
