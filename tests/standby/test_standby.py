"""A standby coordinator has every outcome that a client or a data node has heard of."""

import json
import os
import signal
from contextlib import suppress

import psycopg
import pytest

from harness import run_mppctl, wait_until
from harness.accounts import create_accounts, make_balance_query, run_in_background
from harness.hosts import Hosts
from harness.node import is_process_alive

BALANCE = make_balance_query()
DEPOSIT = "UPDATE accounts SET balance = balance + 1"
SYNC_WAITERS = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query = 'COMMIT'"


@pytest.fixture(scope="module")
def module_hosts(tmp_path_factory):
    with Hosts(tmp_path_factory.mktemp("standby") / "hosts") as hosts:
        hosts.start()
        yield hosts


@pytest.fixture
def hosts(module_hosts):
    """Each test starts with an attached standby, in whichever role the previous one left."""
    module_hosts.replace_stopped_standby()
    create_accounts(module_hosts)
    return module_hosts


def begin_unreplicated_commit(hosts, last_statement="SELECT"):
    """Returns a session whose commit record the stopped standby lacks, and its COMMIT."""
    connection = hosts.connect(autocommit=False)
    connection.execute(DEPOSIT)
    connection.execute(last_statement)
    hosts.standby.kill()
    commit = run_in_background(connection.commit)
    wait_until(lambda: hosts.execute(SYNC_WAITERS))
    return connection, commit


def promote_after_loss(hosts):
    hosts.coordinator.kill()
    hosts.run("start", hosts.standby)
    hosts.promote()


def test_standby_refuses_distributed_tables(hosts):
    wait_until(lambda: hosts.execute("SELECT to_regclass('accounts')", hosts.standby) != [(None,)])
    for statement in [BALANCE, "SELECT * FROM accounts WHERE id = 1"]:
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="standby coordinator"):
            hosts.execute(statement, hosts.standby)
    (status,) = json.loads(hosts.run("status", hosts.standby, "--json").stdout)
    assert (status["role"], status["state"]) == ("standby", "running")


def test_paused_coordinator_is_fenced_under_load(hosts):
    old = hosts.coordinator
    acknowledged = []
    client_count = 3

    def deposit_until_error():
        with suppress(psycopg.Error), hosts.connect(old) as connection:
            while True:
                with connection.transaction():
                    connection.execute("LOCK accounts IN EXCLUSIVE MODE")
                    connection.execute(DEPOSIT)
                acknowledged.append(1)

    clients = [run_in_background(deposit_until_error) for _ in range(client_count)]
    early_reader = hosts.connect(hosts.standby)
    wait_until(lambda: len(acknowledged) > 30)
    early_reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    with old.pause():
        hosts.promote()
        balance = hosts.fetch_balance()
        with early_reader, pytest.raises(psycopg.errors.FeatureNotSupported, match="began on a"):
            early_reader.execute(BALANCE)
        hosts.execute(DEPOSIT)
    wait_until(lambda: not old.get_pid())
    for client in clients:
        client.result(timeout=60)
    assert len(acknowledged) <= balance <= len(acknowledged) + 1
    assert hosts.fetch_balance() == balance + 1
    assert "its standby has been promoted" in old.read_log()
    refusal = hosts.run("start", old, "--node", old.name, check=False)
    assert "was replaced by its promoted standby" in refusal.stderr


@pytest.mark.parametrize("trigger", ["none", "cancel", "statement_timeout"])
def test_cancel_does_not_end_the_wait_for_the_standby(hosts, trigger):
    """The client is disconnected instead, which reports an unknown outcome."""
    setup = "SET statement_timeout = '2s'" if trigger == "statement_timeout" else "SELECT"
    connection, commit = begin_unreplicated_commit(hosts, setup)
    ((pid,),) = hosts.execute(SYNC_WAITERS)
    if trigger == "cancel":
        connection.cancel_safe()
    with pytest.raises(psycopg.OperationalError, match="standby coordinator did not confirm"):
        hosts.execute("INSERT INTO accounts VALUES (0, 0)")
    with pytest.raises(psycopg.OperationalError, match="standby coordinator did not confirm"):
        hosts.execute(BALANCE)
    if trigger == "none":
        assert not commit.done()
    else:
        wait_until(commit.done)
        assert isinstance(commit.exception(), psycopg.OperationalError)
        assert connection.broken
    is_visible = (
        "SELECT pg_visible_in_snapshot(backend_xid::text::xid8, pg_current_snapshot())"
        f" FROM pg_stat_activity WHERE pid = {pid}"
    )
    assert hosts.execute(is_visible) == [(False,)]
    assert hosts.execute(SYNC_WAITERS)
    assert hosts.count_prepared() == 2
    hosts.run("start", hosts.standby)
    if trigger == "none":
        commit.result(timeout=60)
    wait_until(lambda: not hosts.execute(f"SELECT 1 FROM pg_locks WHERE pid = {pid}"))
    assert hosts.fetch_balance() == 1
    connection.close()


def test_terminated_commit_reaches_no_node(hosts):
    connection, commit = begin_unreplicated_commit(hosts)
    hosts.execute(f"SELECT pg_terminate_backend({connection.info.backend_pid})")
    gxid = hosts.execute("SELECT gxid FROM mpp.prepared_transactions")[0][0]
    is_visible = f"SELECT pg_visible_in_snapshot('{gxid}', pg_current_snapshot())"
    wait_until(lambda: hosts.execute(is_visible) == [(True,)])
    assert "already committed locally" in hosts.coordinator.read_log()
    with pytest.raises(psycopg.OperationalError, match="standby coordinator did not confirm"):
        hosts.execute(f"SELECT pg_xact_status('{gxid}')")
    with pytest.raises(psycopg.OperationalError, match="standby coordinator did not confirm"):
        hosts.execute(BALANCE)
    assert hosts.count_prepared() == 2
    promote_after_loss(hosts)
    assert isinstance(commit.exception(timeout=60), psycopg.Error)
    assert hosts.fetch_balance() == 0
    wait_until(lambda: hosts.count_prepared() == 0)
    connection.close()


@pytest.mark.parametrize(
    "last_statement",
    ["SELECT", f"ROLLBACK; BEGIN; CREATE TEMP TABLE drafts (id int); COMMIT; BEGIN; {DEPOSIT}"],
    ids=["plain", "temporary_schema"],
)
def test_postmaster_death_during_the_wait_for_the_standby_is_no_panic(hosts, last_statement):
    connection, commit = begin_unreplicated_commit(hosts, last_statement)
    pids = list(hosts.coordinator.get_process_titles())
    os.kill(hosts.coordinator.get_pid(), signal.SIGKILL)
    assert isinstance(commit.exception(timeout=60), psycopg.OperationalError)
    wait_until(lambda: not any(map(is_process_alive, pids)))
    connection.close()
    assert "PANIC" not in hosts.coordinator.read_log()
    promote_after_loss(hosts)
    assert hosts.fetch_balance() == 0


def test_recovered_commit_reaches_no_node(hosts):
    connection, _ = begin_unreplicated_commit(hosts)
    hosts.coordinator.kill()

    def is_waiting_for_standby():
        start = hosts.run("start", hosts.coordinator, "--timeout=4", check=False)
        assert start.returncode != 0
        return "waiting for its standby" in start.stderr

    # On a slow disk, the first command times out during crash recovery.
    wait_until(is_waiting_for_standby)
    assert hosts.count_prepared() == 2
    promote_after_loss(hosts)
    assert hosts.fetch_balance() == 0
    connection.close()


def test_replicated_commit_survives_without_phase_two(hosts):
    hosts.coordinator.arm_fault("commit_after_decision", "pause")
    run_in_background(hosts.execute, DEPOSIT)
    hosts.coordinator.wait_for_fault("commit_after_decision")
    promote_after_loss(hosts)
    assert hosts.fetch_balance() == 1


def test_detached_standby_cannot_take_over(hosts):
    hosts.run("detach-standby", hosts.coordinator)
    hosts.execute(DEPOSIT)
    assert "is not attached" in hosts.run("promote", hosts.standby, check=False).stderr
    hosts.coordinator.kill()
    assert "lacks commits" in hosts.run("promote", hosts.standby, check=False).stderr
    # Without the election, the data nodes still refuse the standby's disk.
    refusal = hosts.run("promote", hosts.standby, "--force", check=False)
    assert "had been detached and lacks commits" in refusal.stderr
    hosts.run("start", hosts.coordinator)
    assert hosts.fetch_balance() == 1
    hosts.run("attach-standby", hosts.standby)
    promote_after_loss(hosts)
    assert hosts.fetch_balance() == 1


def test_promoted_standby_cannot_be_detached(hosts):
    old = hosts.coordinator
    old.kill()
    hosts.promote()
    hosts.execute(DEPOSIT)
    # The old coordinator cannot ask its partner, as in a partition.
    with hosts.coordinator.pause():
        refusal = hosts.run("detach-standby", old, check=False)
    assert f'have chosen node "{hosts.coordinator.name}"' in refusal.stderr
    assert not old.get_pid()
    assert hosts.fetch_balance() == 1


def test_node_that_lost_its_vote_cannot_elect_a_second_coordinator(tmp_path):
    with Hosts(tmp_path / "hosts") as hosts:
        hosts.start()
        first, _ = hosts.data_nodes
        hosts.standby.kill()
        hosts.run("detach-standby", hosts.coordinator)
        vote_paths = [node.data_directory / "mpp_election_votes" for node in hosts.data_nodes]
        wait_until(lambda: all(path.exists() for path in vote_paths))
        hosts.coordinator.kill()
        first.kill()
        for path in first.data_directory.glob("mpp_election_votes*"):
            path.unlink()
        for node in (first, hosts.standby):
            hosts.run("start", node)
        refusal = hosts.run("promote", hosts.standby, "--timeout=2", check=False)
        assert "did not get enough votes" in refusal.stderr


def test_promotion_and_detachment_with_one_data_node_each(tmp_path):
    """Each command reaches only one data node, as in a partition. The first one breaks the tie."""
    with Hosts(tmp_path / "hosts") as hosts:
        hosts.start()
        create_accounts(hosts)
        first, second = hosts.data_nodes
        hosts.coordinator.kill()
        with first.pause():
            refusal = hosts.run("promote", hosts.standby, "--timeout=1", check=False)
            assert hosts.execute("SELECT pg_is_in_recovery()", hosts.standby) == [(True,)]
            hosts.standby.kill()
        assert "did not get enough votes" in refusal.stderr
        with second.pause():
            hosts.run("detach-standby", hosts.coordinator)
            hosts.coordinator.kill()
        hosts.run("start", hosts.standby)
        refusal = hosts.run("promote", hosts.standby, check=False)
        assert 'have chosen node "coordinator"' in refusal.stderr
        # If the first node lost its vote in a crash, the standby would win unanimously.
        first.kill()
        hosts.run("start", first)
        refusal = hosts.run("promote", hosts.standby, "--timeout=2", check=False)
        assert "did not get enough votes" in refusal.stderr
        hosts.run("start", hosts.coordinator)
        hosts.execute(DEPOSIT)
        assert hosts.fetch_balance() == 1


def test_concurrent_promotion_and_detachment_have_one_winner(hosts):
    hosts.coordinator.kill()
    commands = {"promote": hosts.standby, "detach-standby": hosts.coordinator}
    runs = [run_in_background(hosts.run, *command) for command in commands.items()]
    is_promoted, is_detached = (run.exception() is None for run in runs)
    assert is_promoted != is_detached
    if is_promoted:
        hosts.coordinator, hosts.standby = hosts.standby, hosts.coordinator
    hosts.standby.kill()
    hosts.execute(DEPOSIT)
    assert hosts.fetch_balance() == 1


def test_standby_in_one_directory(start_cluster):
    cluster = start_cluster(1)
    create_accounts(cluster)
    assert "no standby" in run_mppctl("promote", "--dir", cluster.directory, check=False).stderr
    standby = cluster.add_standby()
    cluster.execute(DEPOSIT)
    run_mppctl("promote", "--dir", cluster.directory)
    assert not cluster.coordinator.get_pid()
    cluster.execute(DEPOSIT, standby)
    cluster.restart()
    assert not cluster.coordinator.get_pid()
    run_mppctl("attach-standby", "--dir", cluster.directory)
    cluster.restart()
    status = json.loads(run_mppctl("status", "--dir", cluster.directory, "--json").stdout)
    assert [node["role"] for node in status] == ["standby", "data", "coordinator"]
    assert cluster.fetch_value(BALANCE, standby) == 2


def test_promotion_after_a_failover_that_the_standby_has_missed(tmp_path):
    with Hosts(tmp_path / "hosts", has_mirrors=True) as hosts:
        hosts.start()
        create_accounts(hosts)
        hosts.execute(DEPOSIT)
        hosts.standby.kill()
        hosts.coordinator.arm_fault("shard_map_after_flush", "pause")
        with hosts.data_nodes[0].pause():
            hosts.coordinator.wait_for_fault("shard_map_after_flush")
            hosts.coordinator.disarm_fault("shard_map_after_flush")
            with pytest.raises(psycopg.OperationalError):
                hosts.execute(BALANCE)
            assert hosts.execute("SELECT shard FROM mpp.shards WHERE node = 'data0' AND is_leader")
            hosts.coordinator.kill()
        hosts.run("start", hosts.standby)
        hosts.promote()
        wait_until(lambda: hosts.execute(DEPOSIT) == [], ignored_errors=(psycopg.Error,))
        # Rows travel between the data nodes, which must agree on the primaries.
        hosts.execute("CREATE TABLE copied WITH (mpp.distributed_by = 'balance') AS TABLE accounts")
        assert hosts.execute(make_balance_query("copied")) == [(2,)]


def test_rebalance_times_out_while_the_standby_is_down(tmp_path):
    with Hosts(tmp_path / "hosts", has_mirrors=True) as hosts:
        hosts.start()
        create_accounts(hosts)
        node = hosts.data_nodes[0]
        node.kill()
        listed_query = "SELECT 1 FROM mpp.shards WHERE node = 'data0' AND state <> 'stale'"
        wait_until(lambda: hosts.execute(DEPOSIT) == [], ignored_errors=(psycopg.Error,))
        wait_until(lambda: not hosts.execute(listed_query))
        hosts.standby.kill()
        hosts.run("start", node, "--timeout=1", check=False)
        result = hosts.run("rebalance", hosts.coordinator, "--timeout=2", check=False)
        assert "the standby is not connected" in result.stderr
        hosts.run("start", hosts.standby)
        hosts.run("start", node)
        hosts.run("rebalance", hosts.coordinator)
