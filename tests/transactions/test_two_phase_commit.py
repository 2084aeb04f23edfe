"""Crashes, errors and pauses at each step of commit. Every transaction writes on all nodes."""

import signal

import psycopg
import pytest

from harness import wait_until
from harness.accounts import create_accounts, make_balance_query, run_in_background

BALANCE = make_balance_query()
DEPOSIT = "UPDATE accounts SET balance = balance + 1"
DISPATCHER = "pg_mpp dispatcher"
STEPS_BEFORE_DECISION = [
    "write_after_gxid",
    "commit_before_prepare",
    "commit_after_votes",
    "commit_before_decision",
]
STEPS_AFTER_DECISION = ["commit_after_decision", "commit_after_settle"]


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    return start_module_cluster(2)


@pytest.fixture
def cluster(module_cluster):
    module_cluster.start()
    module_cluster.wait_until_available()
    create_accounts(module_cluster)
    yield module_cluster
    for node in module_cluster.nodes:
        node.disarm_all_faults()
    module_cluster.close_connections()


def count_prepared(cluster, node=None):
    return cluster.fetch_value("SELECT count(*) FROM mpp.prepared_transactions", node)


def start_paused_deposit(cluster, point_name, node=None):
    node = node or cluster.coordinator
    node.arm_fault(point_name, "pause")
    deposit = run_in_background(cluster.execute, DEPOSIT)
    node.wait_for_fault(point_name)
    return deposit


def assert_settled(cluster, expected_balance):
    """Asserts the outcome before and after the resolver's sweep, and that the rows are writable."""
    cluster.wait_until_available()
    assert cluster.fetch_value(BALANCE) == expected_balance
    wait_until(lambda: count_prepared(cluster) == 0)
    cluster.execute(DEPOSIT)
    assert cluster.fetch_value(BALANCE) == expected_balance + 1


@pytest.mark.parametrize("step", STEPS_BEFORE_DECISION + STEPS_AFTER_DECISION)
def test_coordinator_crash(cluster, step):
    # The decision must be flushed whatever synchronous_commit says.
    with cluster.coordinator.crash_at(step), pytest.raises(psycopg.OperationalError):
        cluster.execute(f"SET synchronous_commit = off; {DEPOSIT}")
    assert_settled(cluster, int(step in STEPS_AFTER_DECISION))


@pytest.mark.parametrize("step", ["commit_before_decision", "commit_after_decision"])
def test_crash_of_all_servers_after_a_checkpoint(cluster, step):
    start_paused_deposit(cluster, step)
    for node in cluster.nodes:
        cluster.execute("CHECKPOINT", node)
    cluster.kill()
    cluster.coordinator.disarm_fault(step)
    cluster.start()
    assert_settled(cluster, int(step in STEPS_AFTER_DECISION))


@pytest.mark.parametrize("step", STEPS_BEFORE_DECISION)
def test_error_before_the_decision_aborts(cluster, step):
    cluster.coordinator.arm_fault(step, "error")
    with pytest.raises(psycopg.Error, match=step):
        cluster.execute(DEPOSIT)
    assert_settled(cluster, 0)


def test_lost_outcome_message_is_repaired(cluster):
    cluster.coordinator.arm_fault("commit_after_decision", "error")
    cluster.execute(DEPOSIT)
    assert_settled(cluster, 1)


@pytest.mark.parametrize(
    "step", ["write_before_apply", "vote_before_prepare", "vote_before_flush", "vote_after_flush"]
)
def test_node_crash_before_its_vote_arrives_aborts(cluster, step):
    cluster.data_nodes[1].arm_fault(step, "crash")
    with pytest.raises(psycopg.OperationalError, match="data1"):
        cluster.execute(DEPOSIT)
    assert_settled(cluster, 0)


@pytest.mark.parametrize("step", ["commit_after_votes", "commit_after_decision"])
def test_node_that_is_killed_after_its_vote_commits(cluster, step):
    deposit = start_paused_deposit(cluster, step)
    cluster.data_nodes[0].kill()
    cluster.coordinator.disarm_fault(step)
    deposit.result()
    cluster.start()
    assert_settled(cluster, 1)


@pytest.mark.parametrize("step", ["vote_after_reply", "settle_before_apply", "settle_after_apply"])
def test_node_crash_after_its_vote_arrives_commits(cluster, step):
    node = cluster.data_nodes[1]
    # This read makes the node settle the transaction that created the table.
    assert cluster.fetch_value(BALANCE) == 0
    node.arm_fault(step, "pause")
    cluster.execute(DEPOSIT)
    node.wait_for_fault(step)
    node.kill()
    node.disarm_fault(step)
    cluster.start()
    assert_settled(cluster, 1)


@pytest.mark.parametrize("step", ["commit_before_decision", "commit_after_decision"])
def test_resolver_crash_before_it_settles(cluster, step):
    start_paused_deposit(cluster, "commit_before_decision")
    # Otherwise a periodic round could settle the commit before the first crash.
    cluster.coordinator.arm_fault("resolver_before_settle", "pause")
    if step != "commit_before_decision":
        cluster.coordinator.arm_fault(step, "pause")
        cluster.coordinator.disarm_fault("commit_before_decision")
        cluster.coordinator.wait_for_fault(step)
    cluster.coordinator.kill()
    cluster.coordinator.disarm_fault(step)
    cluster.coordinator.arm_fault("resolver_before_settle", "pause")
    cluster.start(cluster.coordinator)
    cluster.coordinator.wait_for_fault("resolver_before_settle")
    cluster.coordinator.kill()
    cluster.coordinator.disarm_fault("resolver_before_settle")
    cluster.start()
    assert_settled(cluster, int(step in STEPS_AFTER_DECISION))


def test_second_crash_during_recovery_with_a_node_down(cluster):
    start_paused_deposit(cluster, "commit_after_decision")
    with cluster.coordinator.pause(DISPATCHER):
        cluster.kill()
    cluster.coordinator.disarm_fault("commit_after_decision")
    cluster.start(cluster.coordinator)
    cluster.coordinator.kill()
    cluster.start()
    assert_settled(cluster, 1)


def test_vote_that_is_late_across_a_coordinator_restart_is_aborted(cluster):
    node = cluster.data_nodes[0]
    deposit = start_paused_deposit(cluster, "vote_before_flush", node)
    cluster.coordinator.kill(DISPATCHER)
    assert isinstance(deposit.exception(), psycopg.OperationalError)
    wait_until(
        lambda: cluster.fetch_value("SELECT state = 'up' FROM mpp.nodes WHERE name = 'data1'"),
        ignored_errors=(psycopg.OperationalError,),
    )
    node.disarm_fault("vote_before_flush")
    assert_settled(cluster, 0)


@pytest.mark.parametrize("is_in_savepoint", [False, True])
def test_gxid_is_not_reused_after_a_crash(cluster, is_in_savepoint):
    connection = cluster.connect(autocommit=False)
    (gxid,) = connection.execute("SELECT txid_current()").fetchone()
    if is_in_savepoint:
        connection.execute("SAVEPOINT first")
    connection.execute(DEPOSIT)
    cluster.coordinator.kill(DISPATCHER)
    wait_until(lambda: cluster.fetch_value("SELECT true"), ignored_errors=(psycopg.Error,))
    assert cluster.fetch_value(f"SELECT txid_status({gxid})") == "aborted"
    assert_settled(cluster, 0)


def test_node_restart_dooms_the_transaction_that_wrote_there(cluster):
    connection = cluster.connect(autocommit=False)
    connection.execute(DEPOSIT)
    # A read waits for the acknowledgement of the writes.
    connection.execute(f"{BALANCE}; SAVEPOINT first")
    cluster.data_nodes[0].kill()
    cluster.start()
    with pytest.raises(psycopg.Error, match="restart"):
        connection.execute(BALANCE)
    connection.execute("ROLLBACK TO first")
    with pytest.raises(psycopg.Error, match="restart"):
        connection.commit()
    assert_settled(cluster, 0)


def test_transaction_survives_a_restart_of_the_dispatcher_alone(cluster):
    connection = cluster.connect(autocommit=False)
    connection.execute(f"{DEPOSIT}; {BALANCE}")
    cluster.coordinator.kill(DISPATCHER, signal.SIGTERM)
    cluster.wait_until_available()
    connection.execute(DEPOSIT)
    connection.commit()
    assert_settled(cluster, 2)


def test_terminated_session_aborts(cluster):
    node = cluster.data_nodes[0]
    deposit = start_paused_deposit(cluster, "vote_after_flush", node)
    cluster.execute(
        f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query = '{DEPOSIT}'"
    )
    assert isinstance(deposit.exception(), psycopg.errors.AdminShutdown)
    node.disarm_fault("vote_after_flush")
    assert_settled(cluster, 0)


def test_undecided_transaction_is_listed_invisible_and_left_alone(cluster):
    deposit = start_paused_deposit(cluster, "commit_before_decision")
    rows = cluster.execute("SELECT gxid::text, node FROM mpp.prepared_transactions ORDER BY node")
    assert [node for _, node in rows] == ["data0", "data1"]
    wait_until(lambda: count_prepared(cluster, cluster.data_nodes[0]) == 1)
    # A new connection makes the resolver sweep the node.
    cluster.data_nodes[0].kill()
    cluster.start()
    assert cluster.fetch_value(BALANCE) == 0
    cluster.coordinator.disarm_fault("commit_before_decision")
    deposit.result()
    assert_settled(cluster, 1)


def test_commit_is_visible_before_the_nodes_are_told(cluster):
    deposit = start_paused_deposit(cluster, "commit_after_decision")
    assert cluster.fetch_value(BALANCE) == 1
    # The second writer's version replaces the first, although that session has not ended.
    writer = cluster.connect(autocommit=False)
    writer.execute(DEPOSIT)
    assert writer.execute(BALANCE).fetchone() == (2,)
    assert cluster.fetch_value(BALANCE) == 1
    cluster.coordinator.disarm_fault("commit_after_decision")
    deposit.result()
    writer.commit()
    assert_settled(cluster, 2)


def test_failure_after_the_votes_aborts_heap_and_distributed_writes(cluster):
    cluster.execute("CREATE TABLE notes (id integer) USING heap")
    cluster.coordinator.arm_fault("commit_before_decision", "error")
    with pytest.raises(psycopg.Error):
        cluster.execute(f"INSERT INTO notes VALUES (1); {DEPOSIT}")
    assert cluster.execute("TABLE notes") == []
    assert_settled(cluster, 0)


def test_pg_xact_is_kept_while_a_node_is_down(cluster):
    def is_status_kept(vacuum):
        cluster.execute(f"{vacuum} mpp.transaction_status_hold")
        return cluster.fetch_value(
            f"SELECT age(relfrozenxid) >= age('{gxid}'::xid8::xid) FROM pg_class"
            " WHERE oid = 'mpp.transaction_status_hold'::regclass"
        )

    deposit = start_paused_deposit(cluster, "commit_after_votes")
    gxid = cluster.fetch_value("SELECT DISTINCT gxid::text FROM mpp.prepared_transactions")
    cluster.data_nodes[0].kill()
    cluster.coordinator.disarm_fault("commit_after_votes")
    deposit.result()
    assert all(map(is_status_kept, ["VACUUM FREEZE", "VACUUM FULL", "TRUNCATE"]))
    cluster.start()
    wait_until(lambda: not is_status_kept("VACUUM FREEZE"))
    assert_settled(cluster, 1)


def test_savepoints_roll_back_interleaved_writes(cluster):
    cluster.execute(
        f"""
        DO $$ BEGIN
            FOR step IN 1..30 LOOP
                BEGIN
                    {DEPOSIT};
                    BEGIN {DEPOSIT}; PERFORM 1 / (step % 2); EXCEPTION WHEN OTHERS THEN END;
                    PERFORM 1 / (step % 3);
                EXCEPTION WHEN division_by_zero THEN END;
            END LOOP;
        END $$
        """
    )
    assert_settled(cluster, sum(1 + step % 2 for step in range(1, 31) if step % 3))


@pytest.mark.parametrize(
    "statement",
    [
        f"BEGIN; {DEPOSIT}; PREPARE TRANSACTION 'name'",
        f"BEGIN ISOLATION LEVEL SERIALIZABLE; {BALANCE}",
        "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO accounts VALUES (0, 0); COMMIT",
    ],
)
def test_unsupported_transactions_are_refused(cluster, statement):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        cluster.execute(statement)
    assert_settled(cluster, 0)


def test_another_database_commits_and_recovers(cluster):
    cluster.execute("CREATE DATABASE other")
    connection = cluster.connect(dbname="other")
    connection.execute("CREATE TABLE numbers (id integer) WITH (mpp.distributed_by = 'id')")
    with (
        cluster.coordinator.crash_at("commit_after_decision"),
        pytest.raises(psycopg.OperationalError),
    ):
        connection.execute("INSERT INTO numbers SELECT generate_series(1, 100)")
    cluster.wait_until_available()
    connection = cluster.connect(dbname="other")
    assert connection.execute("SELECT count(*) FROM numbers").fetchone() == (100,)
