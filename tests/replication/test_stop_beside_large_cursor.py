"""A planned stop fails no cursor whose result exceeds the coordinator's free disk space."""

import tempfile
from pathlib import Path

import psycopg
import pytest

from harness.cluster import run_mppctl
from harness.disks import Disk

# About 400 MB, and the coordinator's disk has 192 MB.
ROW_COUNT = 400_000
CREATE_PARCELS = f"""
    CREATE TABLE parcels AS
    SELECT id, repeat(md5(id::text), 32) AS note FROM generate_series(1, {ROW_COUNT}) id"""


@pytest.fixture
def disk():
    with tempfile.TemporaryDirectory() as directory:
        Path(directory).chmod(0o755)
        disk = Disk(Path(directory) / "disk", 192)
        yield disk
        disk.close()


# With this condition, a repetition has to hold back its new rows, which could differ.
POSTGRES_CALL = "to_char(id, 'RN') <> ''"
HELD_ROWS = pytest.mark.xfail(
    strict=False, raises=psycopg.errors.DiskFull, reason="the held rows may exceed the disk"
)


@pytest.mark.parametrize(
    ("memory_limit", "condition", "is_stopped"),
    [
        ("1MB", "true", True),
        ("64MB", "true", True),
        ("1MB", POSTGRES_CALL, False),
        pytest.param("64MB", POSTGRES_CALL, True, marks=HELD_ROWS),
    ],
)
def test_planned_stop_fails_no_large_cursor(
    disk, start_cluster, memory_limit, condition, is_stopped
):
    cluster = start_cluster(3, {"mpp.reserved_disk_space": "16MB"}, has_mirrors=True)
    cluster.stop()
    disk.adopt_node(cluster.coordinator)
    cluster.start()
    cluster.execute(CREATE_PARCELS)
    reader = cluster.connect(autocommit=False)
    reader.execute(f"SET mpp.session_memory_limit = '{memory_limit}'")
    reader.execute(f"DECLARE export NO SCROLL CURSOR FOR SELECT * FROM parcels WHERE {condition}")
    row_count = reader.execute(f"MOVE {ROW_COUNT // 3} IN export").rowcount
    timeout = [] if is_stopped else ["--timeout=5"]
    stop = run_mppctl("stop", "--dir", cluster.directory, "--node=data0", *timeout, check=False)
    assert (stop.returncode == 0) == is_stopped, stop.stderr
    row_count += reader.execute("MOVE ALL IN export").rowcount
    assert row_count == ROW_COUNT
