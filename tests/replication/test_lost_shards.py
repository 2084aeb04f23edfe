"""The recovery of shards whose last synchronized replica is lost."""

import re
import shutil

import psycopg
import pytest

from harness import run_mppctl, wait_until
from harness.accounts import run_in_background
from harness.shards import wait_for_balance, wait_for_removal

ROW_COUNT = 200_000
TOTALS = "SELECT count(*), sum(amount) FROM facts"
LATE_INSERT = "INSERT INTO facts SELECT -n, 0 FROM generate_series(1, 1000) n"


def create_facts(cluster):
    cluster.execute(
        "CREATE TABLE facts (id int PRIMARY KEY, amount int);"
        f"INSERT INTO facts SELECT generate_series(1, {ROW_COUNT}), 1"
    )
    return cluster


@pytest.fixture
def cluster(start_cluster):
    return create_facts(start_cluster(3, {"mpp.repair_delay": "1h"}, has_mirrors=True))


def stop_and_remove(cluster, node):
    cluster.stop(node)
    wait_for_removal(cluster, node)


def lose_disk(node):
    node.kill()
    return node.data_directory.rename(node.data_directory.with_suffix(".lost"))


def return_disk(cluster, node, disk):
    node.kill()
    shutil.rmtree(node.data_directory, ignore_errors=True)
    disk.rename(node.data_directory)
    cluster.start(node)


def run_command(cluster, command, *arguments):
    return run_mppctl(command, "--dir", cluster.directory, *arguments, check=False)


def accept_data_loss(cluster, *arguments):
    result = run_command(cluster, "recover-shard", "--accept-data-loss", *arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def assert_all_replicas_have(cluster, totals):
    for node in cluster.data_nodes:
        wait_for_balance(cluster)
        cluster.stop(node)
        assert cluster.execute(TOTALS) == totals
        cluster.start(node)


@pytest.mark.parametrize(("node_count", "is_restarted"), [(2, False), (3, True)])
def test_start_recovers_unwritten_shards(start_cluster, node_count, is_restarted):
    cluster = create_facts(start_cluster(node_count, {"mpp.repair_delay": "1h"}, has_mirrors=True))
    stop_and_remove(cluster, cluster.data_nodes[0])
    if is_restarted:
        cluster.coordinator.kill()
    lose_disk(cluster.data_nodes[1])
    cluster.start()
    assert cluster.execute(TOTALS) == [(ROW_COUNT, ROW_COUNT)]
    assert run_command(cluster, "recover-shard").stdout == "No shard is lost.\n"
    cluster.execute("UPDATE facts SET amount = 2")
    assert_all_replicas_have(cluster, [(ROW_COUNT, 2 * ROW_COUNT)])


def test_recovered_replica_settles_its_last_vote(cluster):
    first, second, _ = cluster.data_nodes
    cluster.coordinator.arm_fault("commit_after_votes", "pause")
    insert = run_in_background(cluster.execute, LATE_INSERT)
    cluster.coordinator.wait_for_fault("commit_after_votes")
    first.kill()
    wait_for_removal(cluster, first)
    cluster.coordinator.disarm_fault("commit_after_votes")
    insert.result()
    disk = lose_disk(second)
    cluster.start(first)
    wait_for_removal(cluster, second)
    assert cluster.execute(TOTALS) == [(ROW_COUNT + 1000, ROW_COUNT)]
    cluster.execute("DELETE FROM facts WHERE id < 0")
    return_disk(cluster, second, disk)
    assert_all_replicas_have(cluster, [(ROW_COUNT, ROW_COUNT)])


def test_stale_replica_waits_for_the_current_disk(cluster):
    first, second, _ = cluster.data_nodes
    stop_and_remove(cluster, first)
    cluster.execute(LATE_INSERT)
    cluster.coordinator.kill()
    disk = lose_disk(second)
    assert "recover-shard" in run_command(cluster, "start").stderr
    result = run_command(cluster, "recover-shard")
    assert result.returncode == 1
    assert "nothing was changed" in result.stderr
    assert 'the stale replica of node "data0"' in result.stdout
    with pytest.raises(psycopg.OperationalError, match="its disk is empty"):
        cluster.execute(TOTALS)
    return_disk(cluster, second, disk)
    assert cluster.execute(TOTALS) == [(ROW_COUNT + 1000, ROW_COUNT)]


def test_old_disk_of_a_removed_replica_does_not_take_over(cluster):
    first, second, _ = cluster.data_nodes
    old_disk = first.copy_disk()
    cluster.execute(LATE_INSERT)
    stop_and_remove(cluster, first)
    first.restore_disk(old_disk)
    disk = lose_disk(second)
    cluster.start(first)
    query = "SELECT DISTINCT state, source FROM mpp.lost_shards"
    wait_until(lambda: cluster.execute(query) == [("needs acceptance", "old disk")])
    return_disk(cluster, second, disk)
    assert_all_replicas_have(cluster, [(ROW_COUNT + 1000, ROW_COUNT)])


def test_accepted_loss_names_its_start_and_fences_the_lost_disk(cluster):
    first, second, _ = cluster.data_nodes
    stop_and_remove(cluster, first)
    start_time = cluster.fetch_value("SELECT now()")
    cluster.execute(LATE_INSERT)
    end_time = cluster.fetch_value("SELECT now()")
    disk = lose_disk(second)
    cluster.start(first)
    timestamps = re.findall("commits since (.*) may be missing", accept_data_loss(cluster))
    assert timestamps
    for timestamp in timestamps:
        assert start_time < cluster.fetch_value(f"SELECT '{timestamp}'::timestamptz") < end_time
    [(row_count, total)] = cluster.execute(TOTALS)
    assert total == ROW_COUNT < row_count < ROW_COUNT + 1000
    return_disk(cluster, second, disk)
    assert_all_replicas_have(cluster, [(row_count, total)])


def test_operator_chooses_among_copies_of_unknown_age(cluster):
    first, second, _ = cluster.data_nodes
    stop_and_remove(cluster, first)
    cluster.execute("UPDATE facts SET amount = 3")
    recent_disk = second.copy_disk()
    cluster.execute(LATE_INSERT)
    second.restore_disk(recent_disk)
    assert run_command(cluster, "start").returncode == 1
    wait_until(lambda: cluster.execute("SELECT 1 FROM mpp.lost_shards WHERE node = 'data0'"))
    assert "--from NODE" in run_command(cluster, "recover-shard", "--accept-data-loss").stderr
    accept_data_loss(cluster, "--from", second.name)
    assert cluster.fetch_value("SELECT sum(amount) FROM facts") == 3 * ROW_COUNT


@pytest.mark.parametrize("node_count", [1, 3])
def test_shard_without_a_copy_becomes_empty(start_cluster, node_count):
    cluster = create_facts(start_cluster(node_count))
    lose_disk(cluster.data_nodes[0])
    assert run_command(cluster, "start").returncode == 1
    assert "all its rows would be lost" in accept_data_loss(cluster)
    cluster.start()
    assert cluster.fetch_value("SELECT count(*) FROM facts") < ROW_COUNT
    cluster.execute(
        f"INSERT INTO facts SELECT generate_series(1, {ROW_COUNT}), 1 ON CONFLICT DO NOTHING"
    )
    assert cluster.execute(TOTALS) == [(ROW_COUNT, ROW_COUNT)]
    cluster.execute("DROP TABLE facts")


def test_old_disk_is_kept_if_it_is_the_only_copy(start_cluster):
    cluster = create_facts(start_cluster(2))
    node = cluster.data_nodes[0]
    old_disk = node.copy_disk()
    cluster.execute(LATE_INSERT)
    node.kill()
    node.restore_disk(old_disk)
    assert run_command(cluster, "start").returncode == 1
    assert 'the old disk of node "data0"' in accept_data_loss(cluster)
    cluster.restart()
    assert cluster.fetch_value("SELECT sum(amount) FROM facts") == ROW_COUNT


def test_only_copy_on_a_stopped_node_needs_force(start_cluster):
    cluster = create_facts(start_cluster(3))
    node = cluster.data_nodes[0]
    node.kill()
    wait_until(lambda: cluster.execute("TABLE mpp.lost_shards"))
    result = run_command(cluster, "recover-shard", "--accept-data-loss")
    assert "(data0) may have the only copy" in result.stderr
    cluster.start(node)
    assert cluster.execute(TOTALS) == [(ROW_COUNT, ROW_COUNT)]

    node.kill()
    wait_until(lambda: cluster.execute("TABLE mpp.lost_shards"))
    accept_data_loss(cluster, "--force")
    totals = cluster.execute(TOTALS)
    assert 0 < totals[0][0] < ROW_COUNT
    cluster.start(node)
    wait_for_balance(cluster)
    assert cluster.execute(TOTALS) == totals
