"""mppctl resize adds and drains data nodes while transactions and reports go on."""

import subprocess
from contextlib import contextmanager

import pytest

from harness import wait_until
from harness.hosts import Hosts
from harness.paths import BIN_DIRECTORY
from harness.shards import list_copy_counts, list_segment_files, list_shards
from harness.transfers import TransferWorkload

# Copies then send files, and not only records.
SMALL_FILES = {"mpp.segment_file_min_rows": 1000}
TABLES = """
    CREATE TABLE parcels (id bigint PRIMARY KEY, carrier int, label text);
    INSERT INTO parcels SELECT id, id % 7, md5(id::text) FROM generate_series(1, 200000) id;
    DELETE FROM parcels WHERE id % 10 = 3;
    CREATE TABLE scans AS SELECT id % 1000 AS parcel_id FROM generate_series(1, 50000) id;
    CREATE TABLE carriers WITH (mpp.replicated) AS SELECT generate_series(0, 6) AS carrier;
"""
REPORT = """
    SELECT carrier, count(*), sum(id), min(label), count(parcel_id)
    FROM parcels JOIN carriers USING (carrier) LEFT JOIN scans ON parcel_id = id
    GROUP BY carrier ORDER BY carrier
"""


@contextmanager
def start_resize(cluster, node_count):
    """Runs the command in the background, and kills it at the end of the block."""
    arguments = ["resize", "--dir", cluster.directory, f"--nodes={node_count}"]
    with subprocess.Popen([BIN_DIRECTORY / "mppctl", *arguments]) as process:
        try:
            yield
        finally:
            process.kill()


def check_keys(session):
    """A row that is in the wrong shard would escape the lookups and the unique key."""
    for key in range(1, 200000, 9970):
        assert session.execute("SELECT id FROM parcels WHERE id = %s", [key]).fetchall() == [(key,)]
    insertion = "INSERT INTO parcels SELECT id + 0 FROM parcels ON CONFLICT DO NOTHING"
    assert session.execute(insertion).rowcount == 0


@pytest.mark.parametrize("has_mirrors", [False, True])
def test_growing_and_shrinking_fail_no_transaction(start_cluster, has_mirrors):
    cluster = start_cluster(2, has_mirrors=has_mirrors, max_node_count=5)
    cluster.execute(TABLES)
    session, old_snapshot = cluster.connect(), cluster.connect()
    workload = TransferWorkload(cluster)
    old_snapshot.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    old_rows = old_snapshot.execute(REPORT).fetchall()
    session.execute("UPDATE parcels SET carrier = 0 WHERE id % 100 = 1")
    rows = session.execute(REPORT, prepare=True).fetchall()
    try:
        for node_count in (5, 3):
            cluster.resize(node_count)
            copy_counts = list_copy_counts(cluster)
            assert set(copy_counts) == {1 + has_mirrors}
            assert len(copy_counts) >= 4 * node_count
            loads = [len(list_shards(cluster, node)) for node in cluster.data_nodes]
            assert max(loads) - min(loads) <= 1
            assert cluster.fetch_value("SELECT count(*) FROM mpp.nodes") == node_count
            assert session.execute(REPORT, prepare=True).fetchall() == rows
            assert old_snapshot.execute(REPORT).fetchall() == old_rows
            check_keys(session)
        workload.finish()
    finally:
        workload.stop()
    assert workload.transfer_errors == workload.report_errors == []
    removed = cluster.nodes[-1]
    assert removed.get_pid() is None
    assert not list_segment_files(removed)
    cluster.restart()
    assert cluster.execute(REPORT) == rows


@pytest.mark.parametrize("victim_index", [0, 1, 3], ids=["coordinator", "old_node", "new_node"])
def test_interrupted_resize_can_be_repeated(start_cluster, victim_index):
    cluster = start_cluster(2, has_mirrors=True, max_node_count=4)
    cluster.execute(TABLES)
    rows = cluster.execute(REPORT)
    cluster.set_node_count(4)
    # The open transaction keeps one shard from being split, and so the resize from ending.
    writer = cluster.connect(autocommit=False)
    writer.execute("INSERT INTO parcels VALUES (-1); SELECT FROM parcels WHERE id = -1")
    with start_resize(cluster, 4):
        wait_until(lambda: len(list_copy_counts(cluster)) > 8)
        cluster.nodes[victim_index].kill()
    writer.close()
    cluster.start()
    cluster.resize(4)
    assert list_copy_counts(cluster) == [2] * 16
    cluster.data_nodes[0].kill()
    assert cluster.execute(REPORT) == rows


@pytest.mark.parametrize(
    ("node_counts", "point_name", "paused_index", "victim_index"),
    [
        pytest.param((2, 4), "segment_before_send", 0, 0, id="grow_source"),
        pytest.param((2, 4), "segment_before_send", 0, 3, id="grow_target"),
        pytest.param((2, 4), "replica_before_install", 0, 0, id="grow_split"),
        pytest.param((2, 4), "segment_before_send", 0, None, id="grow_command"),
        pytest.param((4, 2), "replica_before_install", 0, 3, id="shrink_drained_node"),
        pytest.param((4, 2), "replica_before_install", 0, 0, id="shrink_target"),
        pytest.param((4, 2), "replica_before_drop", 3, 3, id="shrink_drop"),
        pytest.param((4, 2), "replica_before_install", 0, None, id="shrink_command"),
    ],
)
@pytest.mark.parametrize("has_mirrors", [False, True])
def test_kill_during_a_move_loses_no_transaction(
    start_cluster, has_mirrors, node_counts, point_name, paused_index, victim_index
):
    """The command is always killed, and so is the data node `victim_index` unless it is None."""
    old_count, new_count = node_counts
    cluster = start_cluster(old_count, SMALL_FILES, has_mirrors=has_mirrors, max_node_count=4)
    cluster.execute(TABLES)
    rows = cluster.execute(REPORT)
    cluster.set_node_count(4)
    nodes = list(cluster.data_nodes)
    nodes[paused_index].arm_fault(point_name, "pause")
    workload = TransferWorkload(cluster)
    try:
        with start_resize(cluster, new_count):
            nodes[paused_index].wait_for_fault(point_name)
            if victim_index is not None:
                nodes[victim_index].kill()
        nodes[paused_index].disarm_all_faults()
        cluster.start()
        cluster.resize(new_count)
        workload.finish()
    finally:
        workload.stop()
    assert list_copy_counts(cluster) == [1 + has_mirrors] * 16
    assert cluster.execute(REPORT) == rows
    check_keys(cluster.connect())


def test_impossible_targets_are_refused_before_anything_moves(start_cluster):
    cluster = start_cluster(3, has_mirrors=True, max_node_count=4)
    cluster.execute(TABLES)
    cluster.settings["mpp.reserved_disk_space"] = "2000GB"
    cluster.restart()
    query = "SELECT shard, node FROM mpp.shards"
    replicas = cluster.execute(query)
    for node_count, message in [
        (1, "cannot hold 2 copies"),
        (2, "of disk space"),
        (4, "of disk space"),
    ]:
        with pytest.raises(RuntimeError, match=message):
            cluster.resize(node_count)
        assert cluster.execute(query) == replicas
        assert cluster.execute("SELECT is_drained FROM mpp.nodes") == [(False,)] * 3
    assert cluster.nodes[-1].get_pid() is None


def test_hosts_are_added_drained_and_removed(tmp_path):
    with Hosts(tmp_path / "hosts", has_mirrors=True) as hosts:
        hosts.start()
        hosts.execute(TABLES)
        rows = hosts.execute(REPORT)
        hosts.set_data_nodes(4)
        refusal = hosts.run("resize", hosts.coordinator, "--timeout=1", check=False)
        assert "is down" in refusal.stderr
        for node in hosts.data_nodes[2:]:
            hosts.run("start", node)
        hosts.run("resize", hosts.coordinator)
        assert list_copy_counts(hosts) == [2] * 16

        # The standby was started with a list of two data nodes.
        hosts.coordinator.kill()
        hosts.promote()
        assert hosts.execute(REPORT) == rows
        hosts.run("backup", hosts.coordinator, "--to", tmp_path / "backup")
        hosts.run("attach-standby", hosts.standby)
        hosts.start()

        lost, removed = hosts.data_nodes[0], hosts.data_nodes[3]
        lost.kill()
        hosts.set_data_nodes(3, drained_index=0)
        hosts.run("resize", hosts.coordinator)
        assert not list_segment_files(removed)
        hosts.run("stop", removed)
        # The coordinator's start does not wait for the drained node.
        hosts.run("stop", hosts.coordinator)
        hosts.run("start", hosts.coordinator)
        assert list_copy_counts(hosts) == [2] * 16
        hosts.data_nodes[1].kill()
        assert hosts.execute(REPORT) == rows
