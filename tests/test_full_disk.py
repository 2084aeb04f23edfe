"""A server whose file system is full. The tests need the permission to mount a tmpfs."""

import errno
import itertools
import subprocess
import time
from contextlib import ExitStack

import psycopg
import pytest

from harness import Cluster, wait_until
from history.runs import check_recording, record_in_background

DISK_MEGABYTES = 160


@pytest.fixture(params=["coordinator", "data0"])
def cluster_and_disk(request, tmp_path):
    """The cluster, in which one server's data directory is on the small disk."""
    disk = tmp_path / "disk"
    disk.mkdir()
    command = ["mount", "-t", "tmpfs", "-o", f"size={DISK_MEGABYTES}m", "tmpfs", disk]
    if subprocess.run(command, capture_output=True).returncode != 0:
        pytest.skip("cannot mount a tmpfs")
    with ExitStack() as cleanup:
        cleanup.callback(subprocess.run, ["umount", "--lazy", disk])
        # The host panics if it cannot extend its WAL, which the usual fixtures would reject.
        cluster = Cluster(tmp_path / "cluster", 2, {"mpp.reserved_disk_space": "8MB"})
        cleanup.callback(cluster.close)
        cluster.start()
        cluster.stop()
        subprocess.run(["mv", cluster.directory / request.param, disk], check=True)
        (cluster.directory / request.param).symlink_to(disk / request.param)
        cluster.start()
        yield cluster, disk
        for node in cluster.nodes:
            assert "terminated by signal 11" not in node.read_log()


def fill_disk(disk):
    with (disk / "filler").open("ab", buffering=0) as file, pytest.raises(OSError) as error:
        for _ in itertools.count():
            file.write(bytes(1 << 20))
    assert error.value.errno == errno.ENOSPC


def test_history_across_a_full_disk(cluster_and_disk):
    cluster, disk = cluster_and_disk
    with record_in_background(cluster, duration=10) as path:
        time.sleep(2)
        for _ in range(20):
            fill_disk(disk)
            time.sleep(0.2)
        (disk / "filler").unlink()
        # A server that has panicked, and found no space to recover, has exited.
        cluster.start()
    history, violations = check_recording(path)
    assert violations == set()
    assert any(failure.sqlstate == "53100" for failure in history.failures)


def test_statements_fail_or_are_complete_while_the_disk_is_full(cluster_and_disk):
    cluster, disk = cluster_and_disk
    cluster.execute(
        "CREATE TABLE labels AS SELECT md5(n::text) AS label FROM generate_series(1, 50000) n;"
        "CREATE TABLE notes (label text) USING heap"
    )
    copy_rows = "INSERT INTO labels TABLE labels; INSERT INTO notes TABLE labels"
    fill_disk(disk)
    with pytest.raises(psycopg.errors.DiskFull):
        cluster.execute(copy_rows)
    assert cluster.fetch_value("SELECT count(DISTINCT label) FROM labels") == 50000
    (disk / "filler").unlink()
    wait_until(lambda: cluster.execute(copy_rows) == [], ignored_errors=(psycopg.errors.DiskFull,))
    assert cluster.fetch_value("SELECT count(*) FROM labels") == 100000
