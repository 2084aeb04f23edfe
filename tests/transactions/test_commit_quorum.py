"""A commit is acknowledged only if every start of the coordinator meets a node that knows it."""

import shutil
import time

import psycopg
import pytest

from harness import run_mppctl, wait_until
from harness.accounts import create_accounts, make_balance_query, run_in_background
from harness.shards import keep_three_copies, list_copy_counts, wait_for_balance, wait_for_removal

BALANCE = make_balance_query()
DEPOSIT = "UPDATE accounts SET balance = balance + 1"
NOTE = "INSERT INTO notes VALUES (1)"
WAITERS = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
SETTINGS = {"mpp.peer_timeout": "3s", "max_prepared_transactions": 2}
MIRROR_SETTINGS = {**SETTINGS, "mpp.failover_delay": "100ms"}


def wait_for_up_count(cluster, up_count):
    query = "SELECT count(*) FROM mpp.nodes WHERE state = 'up'"
    wait_until(lambda: cluster.fetch_value(query) == up_count, ignored_errors=(psycopg.Error,))


def remove_node(cluster, node):
    node.kill()
    wait_for_removal(cluster, node)


def copy_idle_disk(coordinator):
    """Waits for the resolver's last new transaction id, which would give the old disk away."""
    time.sleep(2)
    return coordinator.copy_disk()


def start_nodes(cluster, nodes):
    selection = [f"--node={node.name}" for node in nodes]
    run_mppctl("start", "--dir", cluster.directory, *selection, check=False)


def test_commit_is_refused_while_most_nodes_are_down(start_cluster):
    cluster = start_cluster(1, SETTINGS)
    cluster.execute("CREATE TABLE notes (id int) USING heap")
    cluster.execute("BEGIN; INSERT INTO notes VALUES (0); PREPARE TRANSACTION 'earlier'")
    cluster.execute("CREATE DATABASE other")
    cluster.data_nodes[0].kill()
    wait_for_up_count(cluster, 0)
    wait_until(lambda: cluster.execute("SELECT 1 FROM mpp.voters WHERE NOT is_active"))
    for statement in (
        "DROP DATABASE other",
        "INSERT INTO notes VALUES (1)",
        "BEGIN; INSERT INTO notes VALUES (1); PREPARE TRANSACTION 'later'",
        "COMMIT PREPARED 'earlier'",
    ):
        with pytest.raises(psycopg.OperationalError, match=r"needs half of the voters.*data0"):
            cluster.execute(statement)
    assert cluster.execute("TABLE notes") == []
    cluster.connect(dbname="other")

    # The ways out for an operator.
    cluster.execute("ALTER SYSTEM SET work_mem = '5MB'")
    cluster.execute("SET synchronous_commit = local; INSERT INTO notes VALUES (2)")
    run_mppctl("start", "--dir", cluster.directory, "--node=coordinator", "--force")
    cluster.execute("COMMIT PREPARED 'earlier'")
    assert cluster.execute("TABLE notes ORDER BY id") == [(0,), (2,)]


def begin_unpublished_commit(cluster, connection, statement):
    """Kills the only voter after the decision. Returns the run of `statement`."""
    cluster.coordinator.arm_fault("commit_before_decision", "pause")
    commit = run_in_background(connection.execute, statement)
    cluster.coordinator.wait_for_fault("commit_before_decision")
    with cluster.data_nodes[0].pause():
        cluster.coordinator.disarm_fault("commit_before_decision")
        wait_until(lambda: cluster.execute(f"{WAITERS} AND pid = {connection.info.backend_pid}"))
        cluster.data_nodes[0].kill()
    return commit


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_commit_that_loses_its_voters_after_the_decision_waits(start_cluster, is_cancelled):
    cluster = start_cluster(1, {**SETTINGS, "mpp.peer_timeout": "8s"})
    create_accounts(cluster)
    connection = cluster.connect()
    pid = connection.info.backend_pid
    deposit = begin_unpublished_commit(cluster, connection, DEPOSIT)
    wait_for_up_count(cluster, 0)
    assert not deposit.done()
    if is_cancelled:
        cluster.execute(f"SELECT pg_cancel_backend({pid})")
        wait_until(deposit.done)
    cluster.start()
    assert isinstance(deposit.exception(), psycopg.OperationalError if is_cancelled else type(None))
    wait_until(lambda: not cluster.execute(f"{WAITERS} AND pid = {pid}"))
    assert cluster.fetch_value(BALANCE) == 1


def test_detachment_needs_the_voters(start_cluster):
    cluster = start_cluster(1, SETTINGS)
    cluster.add_standby()
    cluster.data_nodes[0].kill()
    wait_until(lambda: cluster.execute("TABLE mpp.voters") == [("data0", False)])
    with pytest.raises(psycopg.OperationalError, match="needs half of the voters"):
        cluster.execute("CREATE SCHEMA unconfirmed")
    refusal = run_mppctl("detach-standby", "--dir", cluster.directory, "--timeout=2", check=False)
    assert "did not get enough votes" in refusal.stderr
    assert cluster.fetch_value("SELECT state FROM mpp.standby") == "attached"


def test_unconfirmed_old_disk_does_not_serve_heap_tables(start_cluster):
    cluster = start_cluster(1, SETTINGS)
    cluster.execute("CREATE TABLE notes (id int) USING heap")
    old_disk = cluster.coordinator.copy_disk()
    cluster.execute("INSERT INTO notes VALUES (1)")
    cluster.kill()
    cluster.coordinator.restore_disk(old_disk)
    start_nodes(cluster, [cluster.coordinator])
    with pytest.raises(psycopg.OperationalError, match="have not confirmed"):
        cluster.execute("TABLE notes")


def test_node_with_an_empty_disk_does_not_confirm_an_old_disk(start_cluster):
    cluster = start_cluster(3, SETTINGS)
    coordinator, (stale_node, empty_node, _) = cluster.coordinator, cluster.data_nodes
    create_accounts(cluster)
    cluster.execute("CREATE TABLE notes (id int) USING heap")
    with coordinator.pause():
        stale_node.kill()
        old_disk = coordinator.copy_disk()
    cluster.execute("INSERT INTO notes VALUES (1)")
    cluster.kill()
    coordinator.restore_disk(old_disk)
    empty_node.destroy()
    shutil.rmtree(empty_node.data_directory)
    start_nodes(cluster, [coordinator, stale_node, empty_node])
    answers = (
        "SELECT 1 FROM mpp.nodes WHERE last_error ~ 'is empty|waits for data nodes' OR state = 'up'"
    )
    wait_until(lambda: len(cluster.execute(answers)) == 2)
    with pytest.raises(psycopg.OperationalError, match="have not confirmed"):
        cluster.execute("TABLE notes")


def test_nodes_that_were_removed_in_turn_do_not_confirm_an_old_disk(start_cluster):
    cluster = start_cluster(3, MIRROR_SETTINGS, has_mirrors=True)
    coordinator, (first_node, second_node, _) = cluster.coordinator, cluster.data_nodes
    keep_three_copies(cluster)
    create_accounts(cluster)
    cluster.execute("CREATE TABLE notes (id int) USING heap")
    old_disk = copy_idle_disk(coordinator)
    remove_node(cluster, first_node)
    second_node.kill()
    run_mppctl("start", "--dir", cluster.directory, "--node=coordinator", "--force")
    wait_for_removal(cluster, second_node)
    cluster.execute("INSERT INTO notes VALUES (1)")
    cluster.kill()
    coordinator.restore_disk(old_disk)
    start_nodes(cluster, [coordinator, first_node, second_node])
    with pytest.raises(psycopg.OperationalError, match=r"disk is an old copy|have not confirmed"):
        cluster.execute("TABLE notes")


def pause_within_removal(cluster, node):
    """Kills `node`, and pauses the dispatcher when the layout without it is flushed."""
    coordinator = cluster.coordinator
    wait_for_balance(cluster)
    coordinator.arm_fault("shard_map_after_flush", "pause")
    node.kill()
    coordinator.wait_for_fault("shard_map_after_flush")


def test_restart_publishes_no_layout_that_most_nodes_lack(start_cluster):
    cluster = start_cluster(3, MIRROR_SETTINGS, has_mirrors=True)
    coordinator, (first_node, second_node, _) = cluster.coordinator, cluster.data_nodes
    keep_three_copies(cluster)
    cluster.execute("CREATE TABLE notes (id int) USING heap")
    pause_within_removal(cluster, first_node)
    second_node.kill()
    coordinator.kill("pg_mpp dispatcher")
    coordinator.disarm_all_faults()
    waiting_nodes = "SELECT 1 FROM mpp.nodes WHERE last_error ~ 'waits for data nodes'"
    wait_until(lambda: cluster.execute(waiting_nodes), ignored_errors=(psycopg.Error,))
    with pytest.raises(psycopg.OperationalError, match="have not confirmed"):
        cluster.execute(NOTE)

    start_nodes(cluster, [second_node])
    wait_for_up_count(cluster, 2)
    cluster.execute(NOTE)


def test_disk_from_within_a_removal_needs_most_of_the_previous_nodes(start_cluster):
    cluster = start_cluster(2, MIRROR_SETTINGS, has_mirrors=True)
    coordinator, (removed_node, _) = cluster.coordinator, cluster.data_nodes
    cluster.execute("CREATE TABLE notes (id int) USING heap")
    pause_within_removal(cluster, removed_node)
    coordinator.kill()
    coordinator.disarm_all_faults()
    start_nodes(cluster, [coordinator])
    with pytest.raises(psycopg.OperationalError, match="have not confirmed"):
        cluster.execute("TABLE notes")
    cluster.start()
    cluster.execute(NOTE)


def test_old_disk_that_does_not_list_a_returned_node_is_refused(start_cluster):
    cluster = start_cluster(2, MIRROR_SETTINGS, has_mirrors=True)
    coordinator, (stale_node, returned_node) = cluster.coordinator, cluster.data_nodes
    create_accounts(cluster)
    remove_node(cluster, returned_node)
    old_disk = copy_idle_disk(coordinator)
    cluster.start()
    wait_until(lambda: set(list_copy_counts(cluster)) == {2})
    remove_node(cluster, stale_node)
    cluster.execute(DEPOSIT)
    cluster.kill()
    coordinator.restore_disk(old_disk)
    start_nodes(cluster, cluster.nodes)
    with pytest.raises(psycopg.OperationalError, match="disk is an old copy"):
        cluster.execute(BALANCE)


def test_most_nodes_catch_up_with_empty_disks(start_cluster):
    cluster = start_cluster(3, SETTINGS, has_mirrors=True)
    keep_three_copies(cluster)
    create_accounts(cluster)
    with cluster.coordinator.pause():
        for node in cluster.data_nodes[1:]:
            node.destroy()
            shutil.rmtree(node.data_directory)
    start_nodes(cluster, cluster.nodes)
    wait_until(lambda: cluster.execute(DEPOSIT) == [], ignored_errors=(psycopg.Error,))
    assert cluster.fetch_value(BALANCE) == 1


@pytest.mark.parametrize("setting", ["statement_timeout", "transaction_timeout"])
def test_commit_that_waits_for_its_voters_is_invisible_and_times_out(start_cluster, setting):
    cluster = start_cluster(1, {**SETTINGS, "mpp.peer_timeout": "8s"})
    cluster.execute("CREATE TABLE events (id int); CREATE TABLE notes (id int) USING heap")
    connection = cluster.connect(options=f"-c {setting}=10s")
    commit = begin_unpublished_commit(cluster, connection, f"{NOTE}; INSERT INTO events VALUES (1)")
    assert isinstance(commit.exception(timeout=120), psycopg.OperationalError)
    assert connection.broken
    assert cluster.execute("TABLE notes") == []
    cluster.start()
    wait_until(lambda: cluster.execute("TABLE notes"))
    assert cluster.execute("TABLE events") == [(1,)]


def test_empty_coordinator_beside_used_nodes_serves_nothing(start_cluster):
    cluster = start_cluster(1, SETTINGS)
    cluster.coordinator.destroy()
    shutil.rmtree(cluster.coordinator.data_directory)
    start_nodes(cluster, cluster.nodes)
    wait_until(lambda: "replaced by an empty one" in cluster.coordinator.read_log())
    for statement in ("SELECT count(*) FROM pg_class", "CREATE TABLE notes (id int) USING heap"):
        with pytest.raises(psycopg.OperationalError, match="replaced by an empty one"):
            cluster.execute(statement)
