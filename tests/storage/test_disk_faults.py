"""Power loss and full disks on real file systems. The tests need the permission to mount one."""

import os
import random
import subprocess
import time
from contextlib import ExitStack, suppress
from functools import partial

import psycopg
import pytest

from harness import Cluster, wait_until
from harness.accounts import create_accounts, make_balance_query, run_in_background
from harness.disks import Disk
from harness.shards import wait_for_balance, wait_for_removal
from history.runs import check_recording, record_in_background

DEPOSIT = "UPDATE accounts SET balance = balance + 1"
DISK_MEGABYTES = 256
POWER_LOSS_DURATION = float(os.environ.get("MPP_HISTORY_DURATION", "20"))
SEED = int(os.environ.get("MPP_HISTORY_SEED", "1"))
# With these, most merges write files, and checkpoints fall between the faults.
SETTINGS = {
    "mpp.reserved_disk_space": "8MB",
    "mpp.segment_file_min_rows": 8,
    "mpp.failover_delay": "100ms",
    "min_wal_size": "32MB",
    "max_wal_size": "32MB",
}


@pytest.fixture
def has_mirrors():
    return False


@pytest.fixture
def cluster_and_disks(tmp_path, has_mirrors):
    """Each server has a disk of its own.

    PostgreSQL panics if it cannot extend its WAL, which the fixture `start_cluster` would reject.
    """
    with ExitStack() as cleanup:
        cluster = Cluster(tmp_path / "cluster", 2, SETTINGS, has_mirrors)
        disks = {}
        for node in cluster.nodes:
            try:
                disks[node.name] = Disk(tmp_path / node.name, DISK_MEGABYTES)
            except (OSError, subprocess.CalledProcessError) as error:
                cluster.close()
                pytest.skip(f"cannot mount a file system: {error}")
            cleanup.callback(disks[node.name].close)
        cleanup.callback(cluster.close)
        cluster.start()
        cluster.stop()
        for node in cluster.nodes:
            disks[node.name].adopt_node(node)
        cluster.start()
        yield cluster, disks
        for node in cluster.nodes:
            assert "Segmentation fault" not in node.read_log()
            assert "Bus error" not in node.read_log()


@pytest.mark.parametrize("has_mirrors", [False, True])
def test_history_under_power_loss(cluster_and_disks):
    cluster, disks = cluster_and_disks
    generator = random.Random(SEED)
    with record_in_background(cluster, POWER_LOSS_DURATION, SEED) as path:
        end_time = time.monotonic() + POWER_LOSS_DURATION - 3
        while time.monotonic() < end_time:
            time.sleep(generator.uniform(0.5, 2))
            victims = generator.sample(cluster.nodes, generator.randint(1, len(cluster.nodes)))
            print(f"power loss on {[node.name for node in victims]}")
            for node in victims:
                node.kill()
                unsynced_path = disks[node.name].directory / "unsynced"
                unsynced_path.write_text("lost")
                disks[node.name].drop_unsynced_writes()
                unsynced_path.touch()
                assert unsynced_path.read_text() != "lost"
            cluster.start()
    assert check_recording(path)[1] == set()


@pytest.mark.parametrize("has_mirrors", [True])
@pytest.mark.parametrize("is_copied", [False, True], ids=["voted", "copied"])
def test_last_replica_survives_power_loss(cluster_and_disks, is_copied):
    cluster, disks = cluster_and_disks
    survivor, lost = cluster.data_nodes
    if is_copied:
        survivor.kill()
        wait_for_removal(cluster, survivor)
    cluster.execute("CREATE TABLE labels AS SELECT md5(n::text) FROM generate_series(1, 50000) n")
    cluster.start()
    wait_for_balance(cluster)
    with lost.pause():
        survivor.kill()
        lost.kill()
    disks[survivor.name].drop_unsynced_writes()
    cluster.start(survivor)
    assert cluster.fetch_value("SELECT count(DISTINCT md5) FROM labels") == 50000


@pytest.mark.parametrize("name", ["coordinator", "data0"])
def test_full_disk_gives_errors_and_recovers(cluster_and_disks, name):
    cluster, disks = cluster_and_disks
    (node,) = (node for node in cluster.nodes if node.name == name)
    cluster.execute(
        "CREATE TABLE labels AS SELECT md5(n::text) AS label FROM generate_series(1, 50000) n;"
        "CREATE TABLE notes (label text) USING heap"
    )
    copy_rows = "INSERT INTO labels TABLE labels; INSERT INTO notes TABLE labels"
    disks[name].fill_free_space()
    with pytest.raises(psycopg.errors.DiskFull):
        cluster.execute(copy_rows)
    assert cluster.fetch_value("SELECT count(DISTINCT label) FROM labels") == 50000
    disks[name].release_filled_space()
    wait_until(lambda: cluster.execute(copy_rows) == [], ignored_errors=(psycopg.errors.DiskFull,))
    assert cluster.fetch_value("SELECT count(*) FROM labels") == 100000

    with record_in_background(cluster, duration=8) as path:
        time.sleep(2)
        for _ in range(15):
            disks[name].fill_free_space()
            time.sleep(0.2)
            # This uses up the recycled WAL segments.
            with suppress(psycopg.Error):
                cluster.execute("SELECT pg_switch_wal()", node)
        disks[name].release_filled_space()
    history, violations = check_recording(path)
    assert violations == set()
    assert "No space left on device" in node.read_log()
    assert any(failure.sqlstate != "40001" for failure in history.failures)


@pytest.mark.parametrize("name", ["coordinator", "data0"])
def test_server_that_cannot_extend_its_wal_resumes_when_space_is_freed(cluster_and_disks, name):
    cluster, disks = cluster_and_disks
    (node,) = (node for node in cluster.nodes if node.name == name)
    create_accounts(cluster)
    postmaster_pid = node.get_pid()

    def exhaust_wal(wait_count):
        disks[name].fill_free_space()
        with suppress(psycopg.Error):
            cluster.execute("SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()", node)
        return node.read_log().count("recovery waits until the disk has") > wait_count

    for wait_count in range(2):
        wait_until(partial(exhaust_wal, wait_count))
        with pytest.raises(psycopg.OperationalError):
            cluster.execute(DEPOSIT)
        assert node.get_pid() == postmaster_pid
        if wait_count == 1:
            cluster.stop(node)
        disks[name].release_filled_space()
        if wait_count == 1:
            cluster.start()
        cluster.wait_until_available()
        cluster.execute(DEPOSIT)
    assert cluster.fetch_value(make_balance_query()) == 2


def test_redo_waits_for_free_space(cluster_and_disks):
    cluster, disks = cluster_and_disks
    node, disk = cluster.coordinator, disks["coordinator"]
    cluster.execute("CHECKPOINT")
    cluster.execute(
        "CREATE TABLE notes USING heap AS SELECT repeat('x', 100) FROM generate_series(1, 50000)"
    )
    path = node.data_directory / cluster.fetch_value("SELECT pg_relation_filepath('notes')")
    node.kill()
    # As after a power loss, redo must extend the file again.
    os.truncate(path, 0)
    (disk.directory / "reserve").write_bytes(bytes(2 << 20))
    disk.fill_free_space()
    (disk.directory / "reserve").unlink()
    log_length = len(node.read_log())
    start = run_in_background(cluster.start)
    wait_until(lambda: start.done() or "recovery waits" in node.read_log()[log_length:])
    disk.release_filled_space()
    start.result()
    assert cluster.fetch_value("SELECT count(*) FROM notes") == 50000
    cluster.execute("DROP TABLE notes")
