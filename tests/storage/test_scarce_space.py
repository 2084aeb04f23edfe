"""Copies and backups beside a disk that is nearly full, and a backup whose client has vanished."""

import os
import re
import subprocess
import tempfile
from pathlib import Path

import psycopg
import pytest

from harness import run_mppctl, wait_until
from harness.commands import spawn_mppctl
from harness.disks import Disk
from harness.shards import get_file_size, list_copy_counts, list_segment_files

RESERVED_BYTES = 16 << 20
SETTINGS = {"mpp.reserved_disk_space": "16MB", "mpp.segment_file_min_rows": 1000}


@pytest.fixture
def disk(tmp_path):
    try:
        disk = Disk(tmp_path / "disk", 300)
    except (OSError, subprocess.CalledProcessError) as error:
        pytest.skip(f"cannot mount a file system: {error}")
    yield disk
    disk.close()


def leave_free_space(disk, byte_count):
    disk.fill_free_space()
    path = disk.directory / "filler"
    os.truncate(path, path.stat().st_size - byte_count)
    subprocess.run(["sync", path], check=True)


def test_returning_node_catches_up_with_room_for_one_shard(disk, start_cluster):
    cluster = start_cluster(2, SETTINGS, has_mirrors=True)
    node = cluster.data_nodes[1]
    names = [f"ledger{index}" for index in range(8)]

    def replace_files():
        for name in names:
            cluster.execute(f"CREATE TABLE IF NOT EXISTS {name} (id int, note text)")
            cluster.execute(f"DELETE FROM {name}")
            cluster.execute(f"VACUUM {name}")
            cluster.execute(
                f"INSERT INTO {name} SELECT n, md5(n::text) FROM generate_series(1, 120000) n"
            )

    replace_files()
    cluster.stop(node)
    disk.adopt_node(node)
    replace_files()
    shard_bytes = sum(map(get_file_size, list_segment_files(cluster.data_nodes[0]))) // 8
    leave_free_space(disk, RESERVED_BYTES + shard_bytes * 14 // 10)
    run_mppctl("start", "--dir", cluster.directory, "--node", node.name, check=False)
    wait_until(lambda: set(list_copy_counts(cluster)) == {2}, timeout=120)


def test_records_of_a_part_leave_the_reserve_free(start_cluster):
    cluster = start_cluster(1, {"mpp.reserved_disk_space": "2000GB"})
    node = cluster.data_nodes[0]
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o777)
        with pytest.raises(psycopg.errors.DiskFull):
            cluster.execute(f"SELECT mpp.begin_backup_part('{name}/part', '{{0}}')", node)
        assert not any(path.is_file() for path in Path(name).rglob("*"))


def test_node_probes_the_idle_connection_of_a_backup(start_cluster, tmp_path):
    cluster = start_cluster(1)
    node = cluster.data_nodes[0]
    cluster.connect(node).execute("SELECT pg_advisory_lock(x'6d7070'::integer)")
    query = (
        "SELECT max(client_port) FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE NOT granted"
    )
    with spawn_mppctl("backup", "--dir", cluster.directory, "--to", tmp_path / "backup"):
        client_port = wait_until(lambda: cluster.fetch_value(query, node))
        # In the kernel's table, the timer 02 is the keepalive, and counts hundredths of a second.
        pattern = rf":{node.port:04X} \w+:{client_port:04X} \w+ \S+ 02:(\w+)"
        timer = wait_until(lambda: re.search(pattern, Path("/proc/net/tcp").read_text()))
        assert int(timer[1], 16) <= 1000
