"""A planned stop fails no cursor whose result exceeds the coordinator's free disk space."""

import random
import tempfile
from pathlib import Path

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


@pytest.mark.parametrize(
    ("memory_limit", "condition", "is_stopped"),
    [
        ("1MB", "true", True),
        ("64MB", "true", True),
        ("1MB", POSTGRES_CALL, False),
        ("64MB", POSTGRES_CALL, True),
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


@pytest.mark.parametrize("seed", range(2))
def test_cursors_without_room_for_their_new_rows_equal_postgres(start_cluster, seed):
    generator = random.Random(seed)
    cluster = start_cluster(2, has_mirrors=True)
    cluster.execute("CREATE SCHEMA reference")
    reference = cluster.connect(
        options="-c search_path=reference -c default_table_access_method=heap"
    )
    for session in (cluster, reference):
        session.execute("CREATE TABLE parcels (id int, weight float8, note text)")
        for first_id in range(0, 40000, 5000):
            # Each row has a duplicate.
            session.execute(
                "INSERT INTO parcels SELECT n / 2, n / 2 % 977, repeat(md5((n / 2)::text), 16)"
                f" FROM generate_series({first_id}, {first_id + 4999}) n"
            )
    cursors = []
    for column in ("id", "weight * 0.5", "to_char(id, '99999')") * 2:
        condition = f"to_char(id % {generator.randint(5, 20)}, 'FM99') <> '1'"
        query = f"SELECT id, {column}, note FROM parcels WHERE {condition}"
        reader = cluster.connect(autocommit=False)
        reader.execute("SET temp_file_limit = 0; SET work_mem = '64MB'")
        reader.execute(f"DECLARE export NO SCROLL CURSOR FOR {query}")
        rows = reader.execute(f"FETCH {generator.randint(2000, 20000)} FROM export").fetchall()
        cursors.append((reader, query, rows))
    # Under temp_file_limit, a planned stop would wait for these cursors.
    cluster.stop(generator.choice(cluster.data_nodes), is_immediate=True)
    for reader, query, rows in cursors:
        while next_rows := reader.execute("FETCH 3000 FROM export").fetchall():
            rows += next_rows
        is_equal = sorted(rows) == sorted(reference.execute(query).fetchall())
        assert is_equal, query
