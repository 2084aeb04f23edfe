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
    for statement in (
        "DROP DATABASE other",
        "INSERT INTO notes VALUES (1)",
        "BEGIN; INSERT INTO notes VALUES (1); PREPARE TRANSACTION 'later'",
        "COMMIT PREPARED 'earlier'",
    ):
        with pytest.raises(psycopg.OperationalError, match=r"needs half of the data nodes.*data0"):
            cluster.execute(statement)
    assert cluster.execute("TABLE notes") == []
    cluster.connect(dbname="other")

    # The ways out for an operator.
    cluster.execute("ALTER SYSTEM SET work_mem = '5MB'")
    cluster.execute("SET synchronous_commit = local; INSERT INTO notes VALUES (2)")
    run_mppctl("start", "--dir", cluster.directory, "--node=coordinator", "--force")
    cluster.execute("COMMIT PREPARED 'earlier'")
    assert cluster.execute("TABLE notes ORDER BY id") == [(0,), (2,)]


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_commit_that_loses_its_nodes_after_the_decision_waits(start_cluster, is_cancelled):
    cluster = start_cluster(1, SETTINGS)
    create_accounts(cluster)
    cluster.coordinator.arm_fault("commit_after_decision", "pause")
    connection = cluster.connect()
    pid = connection.info.backend_pid
    deposit = run_in_background(connection.execute, DEPOSIT)
    cluster.coordinator.wait_for_fault("commit_after_decision")
    cluster.data_nodes[0].kill()
    cluster.coordinator.disarm_fault("commit_after_decision")
    wait_for_up_count(cluster, 0)
    waiter = f"SELECT 1 FROM pg_stat_activity WHERE pid = {pid} AND wait_event = 'Extension'"
    wait_until(lambda: deposit.done() or cluster.execute(waiter))
    assert not deposit.done()
    if is_cancelled:
        cluster.execute(f"SELECT pg_cancel_backend({pid})")
        wait_until(deposit.done)
    cluster.start()
    assert isinstance(deposit.exception(), psycopg.OperationalError if is_cancelled else type(None))
    assert cluster.fetch_value(BALANCE) == 1


def test_detachment_of_a_local_standby_keeps_the_quorum(start_cluster):
    cluster = start_cluster(1, SETTINGS)
    cluster.add_standby()
    cluster.data_nodes[0].kill()
    wait_for_up_count(cluster, 0)
    run_mppctl("detach-standby", "--dir", cluster.directory)
    with pytest.raises(psycopg.OperationalError, match="needs half of the data nodes"):
        cluster.execute("CREATE SCHEMA unconfirmed")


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
    answers = "SELECT 1 FROM mpp.nodes WHERE last_error ~ 'is empty|waits for most' OR state = 'up'"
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
    remove_node(cluster, second_node)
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
    wait_for_up_count(cluster, 1)
    with pytest.raises(psycopg.OperationalError, match="needs half of the data nodes"):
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


def test_commit_that_waits_for_its_nodes_blocks_no_reader_and_times_out(start_cluster):
    cluster = start_cluster(1, SETTINGS)
    cluster.execute("CREATE TABLE events (id int); CREATE TABLE notes (id int) USING heap")
    cluster.coordinator.arm_fault("commit_after_decision", "pause")
    statements = ["SET statement_timeout = '5s'", "SET transaction_timeout = '5s'", "LOCK notes"]
    connections = [cluster.connect() for _ in statements]
    pids = ", ".join(str(connection.info.backend_pid) for connection in connections)
    for connection, statement in zip(connections, statements, strict=True):
        connection.execute("BEGIN; INSERT INTO events VALUES (1)")
        (gxid,) = connection.execute("SELECT pg_current_xact_id()").fetchone()
        connection.pgconn.send_query(f"{statement}; COMMIT".encode())
        status = f"SELECT pg_xact_status('{gxid}')"
        wait_until(lambda status=status: cluster.fetch_value(status) == "committed")
    cluster.data_nodes[0].kill()
    cluster.coordinator.disarm_fault("commit_after_decision")
    assert cluster.connect(options="-c lock_timeout=20s").execute("TABLE notes").fetchall() == []

    connections.pop().close()
    wait_until(lambda: not cluster.execute(f"SELECT 1 FROM pg_stat_activity WHERE pid IN ({pids})"))
    for connection in connections:
        results = list(iter(connection.pgconn.get_result, None))
        assert [result.command_status for result in results].count(b"COMMIT") == 0
    assert 'needs half of the data nodes, and data node "data0"' in cluster.coordinator.read_log()
    cluster.start()
    assert cluster.fetch_value("SELECT count(*) FROM events") == len(statements)


def test_empty_coordinator_beside_used_nodes_serves_nothing(start_cluster):
    cluster = start_cluster(1, SETTINGS)
    cluster.coordinator.destroy()
    shutil.rmtree(cluster.coordinator.data_directory)
    start_nodes(cluster, cluster.nodes)
    wait_until(lambda: "replaced by an empty one" in cluster.coordinator.read_log())
    for statement in ("SELECT count(*) FROM pg_class", "CREATE TABLE notes (id int) USING heap"):
        with pytest.raises(psycopg.OperationalError, match="replaced by an empty one"):
            cluster.execute(statement)
