"""mppctl resize adds and drains data nodes while transactions and reports go on."""

import subprocess

import pytest

from harness import wait_until
from harness.hosts import Hosts
from harness.paths import BIN_DIRECTORY
from harness.shards import list_copy_counts, list_segment_files, list_shards
from harness.transfers import TransferWorkload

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
    command = [BIN_DIRECTORY / "mppctl", "resize", "--dir", cluster.directory, "--nodes=4"]
    # The open transaction keeps one shard from being split, and so the resize from ending.
    writer = cluster.connect(autocommit=False)
    writer.execute("INSERT INTO parcels VALUES (-1); SELECT FROM parcels WHERE id = -1")
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: len(list_copy_counts(cluster)) > 8)
            cluster.nodes[victim_index].kill()
        finally:
            process.kill()
    writer.close()
    cluster.start()
    cluster.resize(4)
    assert list_copy_counts(cluster) == [2] * 16
    cluster.data_nodes[0].kill()
    assert cluster.execute(REPORT) == rows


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
        hosts.run("attach-standby", hosts.standby)
        hosts.start()

        lost, removed = hosts.data_nodes[0], hosts.data_nodes[3]
        lost.kill()
        hosts.set_data_nodes(3, drained_index=0)
        hosts.run("resize", hosts.coordinator)
        assert not list_segment_files(removed)
        hosts.run("stop", removed)
        assert list_copy_counts(hosts) == [2] * 16
        hosts.data_nodes[1].kill()
        assert hosts.execute(REPORT) == rows
