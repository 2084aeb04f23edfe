"""A replaced or copied coordinator returns no stale result, and cannot cause a loss of commits."""

import subprocess
from contextlib import ExitStack

import psycopg
import pytest

from harness import run_mppctl, wait_until
from harness.accounts import create_accounts, make_balance_query, run_in_background
from harness.cluster import Cluster
from harness.hosts import Hosts

BALANCE = make_balance_query()
DEPOSIT = "UPDATE accounts SET balance = balance + 1"
UNCONFIRMED = "standby coordinator did not confirm"
COMMITTERS = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query = 'COMMIT'"
# Each reveals stored data through another kind of protocol message.
REVEALING_STATEMENTS = [
    BALANCE,
    "SELECT balance FROM accounts WHERE id = 1",
    "SELECT * FROM notes",
    "SELECT * FROM notes WHERE id = 7",
    "SELECT count_notes()",
    "SELECT rolname FROM pg_roles",
    "COPY notes TO '/dev/null'",
    "UPDATE notes SET id = 2 WHERE id = 7",
    "INSERT INTO notes VALUES (1)",
    "SELECT 1 / (id - 1) FROM notes",
    "SELECT * FROM missing_table",
    "DO $$ BEGIN RAISE NOTICE '%', count_notes(); END $$",
    "SET synchronous_commit = off; INSERT INTO notes VALUES (5)",
]


@pytest.fixture
def hosts(tmp_path):
    with Hosts(tmp_path / "hosts", has_mirrors=True) as hosts:
        hosts.start()
        create_accounts(hosts)
        hosts.execute(
            "CREATE TABLE notes (id int PRIMARY KEY) USING heap; INSERT INTO notes VALUES (1);"
            "CREATE FUNCTION count_notes() RETURNS bigint RETURN (SELECT count(*) FROM notes)"
        )
        yield hosts


def test_no_result_without_a_confirmation(hosts):
    notices: list[object] = []

    def run_statement(statement):
        with hosts.connect() as connection:
            connection.add_notice_handler(notices.append)
            connection.execute(statement)

    with hosts.standby.pause():
        runs = {text: run_in_background(run_statement, text) for text in REVEALING_STATEMENTS}
        for statement, run in runs.items():
            assert UNCONFIRMED in str(run.exception()), statement
        assert hosts.execute("SELECT count(*) > 0 FROM mpp.nodes, pg_stat_activity") == [(True,)]
    assert not notices
    assert hosts.fetch_balance() == 0
    assert hosts.execute("SELECT * FROM notes") == [(1,)]


def test_statement_does_not_share_a_round_from_before_the_promotion(hosts):
    old = hosts.coordinator
    with hosts.connect(autocommit=False) as connection:
        assert connection.execute("SELECT id FROM notes", prepare=True).fetchall() == [(1,)]
        with old.pause("pg_mpp"):
            hosts.promote()
            hosts.execute("UPDATE notes SET id = 2")
            with pytest.raises(psycopg.OperationalError, match=UNCONFIRMED):
                connection.execute("SELECT id FROM notes", prepare=True)


def test_row_of_a_terminated_commit_is_not_read_before_it_is_replicated(hosts):
    with hosts.connect(autocommit=False) as connection, hosts.standby.pause("walreceiver"):
        connection.execute("INSERT INTO notes VALUES (2)")
        hosts.coordinator.arm_fault("terminated_commit_visible", "pause")
        commit = run_in_background(connection.commit)
        wait_until(lambda: hosts.execute(f"SELECT pg_terminate_backend(pid) FROM ({COMMITTERS})"))
        hosts.coordinator.wait_for_fault("terminated_commit_visible")
        with pytest.raises(psycopg.OperationalError, match=UNCONFIRMED):
            hosts.execute("SELECT * FROM notes")
        hosts.coordinator.kill()
        assert commit.exception()


def test_recovered_heap_row_is_not_read_before_it_is_replicated(hosts):
    with hosts.connect(autocommit=False) as connection, hosts.standby.pause("walreceiver"):
        connection.execute("INSERT INTO notes VALUES (2)")
        commit = run_in_background(connection.commit)
        wait_until(lambda: hosts.execute(COMMITTERS))
        hosts.coordinator.kill()
        assert commit.exception()
        hosts.run("start", hosts.coordinator, "--timeout=2", check=False)
        wait_until(lambda: hosts.execute("SELECT 1"), ignored_errors=(psycopg.Error,))
        with pytest.raises(psycopg.OperationalError, match=UNCONFIRMED):
            hosts.execute("SELECT * FROM notes")


@pytest.mark.parametrize("is_standby_restarted", [False, True])
def test_commits_survive_the_repair_of_a_two_site_partition(hosts, is_standby_restarted):
    """Pauses emulate a partition with a coordinator and a copy of every row on each side."""
    old = hosts.coordinator
    new_side, old_side = (
        [node for node in hosts.nodes if node.data_directory.parent == data.data_directory.parent]
        for data in hosts.data_nodes
    )
    with ExitStack() as old_pauses:
        with ExitStack() as new_pauses:
            if is_standby_restarted:
                hosts.standby.kill()
            else:
                hosts.wait_for_replay()
                hosts.execute("TABLE notes", hosts.standby)
                new_pauses.enter_context(hosts.standby.pause())
                # The socket would otherwise deliver the WAL of the partition afterwards.
                termination = "SELECT pg_terminate_backend(pid) FROM pg_stat_replication"
                wait_until(lambda: not hosts.execute(termination))
            for node in new_side:
                new_pauses.enter_context(node.pause())
            with pytest.raises(psycopg.OperationalError):
                hosts.execute(BALANCE)
            for node in [old, *old_side]:
                old_pauses.enter_context(node.pause())
        if is_standby_restarted:
            hosts.run("start", hosts.standby)
            # One of two data nodes cannot confirm the disk of a restarted standby.
            refusal = hosts.run("promote", hosts.standby, "--timeout=2", check=False)
            assert "did not get enough votes" in refusal.stderr
            hosts.promote("--force")
        else:
            hosts.promote()
        wait_until(lambda: hosts.execute(DEPOSIT) == [], ignored_errors=(psycopg.Error,))
    with pytest.raises(psycopg.OperationalError):
        hosts.execute(BALANCE, old)
    for run in [
        run_in_background(hosts.run, "start", node, "--timeout=30") for node in hosts.data_nodes
    ]:
        run.result()
    hosts.run("attach-standby", old)
    assert hosts.fetch_balance() == 1


def test_mirrors_are_added_to_a_cluster_that_was_restored_without_them(start_cluster, tmp_path):
    source = start_cluster(2, has_mirrors=True)
    create_accounts(source)
    source.data_nodes[0].kill()
    wait_until(lambda: source.execute(DEPOSIT) == [], ignored_errors=(psycopg.Error,))
    run_mppctl("backup", "--dir", source.directory, "--to", tmp_path / "backup")
    restored = Cluster(tmp_path / "restored", 2, has_mirrors=True)
    try:
        layout = ("--dir", restored.directory, "--port", restored.port)
        run_mppctl("restore", "--from", tmp_path / "backup", *layout)
        restored.restart()
        restored.execute(DEPOSIT)
        assert restored.fetch_value(BALANCE) == 2
    finally:
        restored.close()


@pytest.mark.parametrize("node_index", [0, 1], ids=["coordinator", "data_node"])
@pytest.mark.needs_release_build
def test_copy_of_a_server_does_not_start(start_cluster, tmp_path, node_index):
    cluster = start_cluster(1)
    create_accounts(cluster)
    node, copy = cluster.nodes[node_index], tmp_path / "copy"
    cluster.stop(node)
    subprocess.run(["cp", "-a", node.data_directory, copy], check=True)
    program = (copy / "postmaster.opts").read_text().partition(' "')[0]
    result = subprocess.run(
        [program, "-D", "/proc/self/cwd"],
        cwd=copy,
        user=copy.stat().st_uid,
        capture_output=True,
        text=True,
        timeout=60,
    )
    assert "is a copy of a server of a pg_mpp cluster" in result.stderr
    # A copy that mppctl starts replaces the original.
    node.data_directory.rename(tmp_path / "original")
    copy.rename(node.data_directory)
    cluster.start(node)
    assert cluster.fetch_value(BALANCE) == 0
