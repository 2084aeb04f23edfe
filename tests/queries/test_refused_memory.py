"""A data node under `ulimit -d` refuses inserts, and keeps running."""

import re
import subprocess
from collections import Counter
from pathlib import Path

import psycopg
import pytest

from harness import BIN_DIRECTORY

MAX_TABLE_COUNT = 1000
BATCH_ROW_COUNT = 300
ERROR_COUNT = 600
SOURCE = f"""
    CREATE TABLE source USING heap AS
    SELECT id, (SELECT string_agg(md5(id || '.' || part), '') FROM generate_series(1, 12) part) note
    FROM generate_series(1, {BATCH_ROW_COUNT}) id"""


def restart_with_limit(cluster, kilobyte_count):
    """Returns the pid of the data node's engine."""
    (node,) = cluster.data_nodes
    cluster.stop(node)
    command = [BIN_DIRECTORY / "mppctl", "start", "--dir", cluster.directory]
    script = f'ulimit -d {kilobyte_count} && exec "$@"'
    subprocess.run(["sh", "-c", script, "sh", *command], check=True)
    return node.get_worker_pids("pg_mpp engine")[0]


@pytest.mark.needs_release_build
def test_inserts_fail_with_an_error_before_the_limit(start_cluster):
    cluster = start_cluster(1)
    node, session = cluster.data_nodes[0], cluster.connect()
    session.execute(SOURCE)
    status = Path(f"/proc/{restart_with_limit(cluster, 10**8)}/status").read_text()
    engine_pid = restart_with_limit(cluster, int(re.search(r"VmData:\s+(\d+)", status)[1]) + 80_000)

    # Segments of this size stay in memory, also after their merge.
    row_counts, error_count = Counter(), 0
    for index in range(MAX_TABLE_COUNT * 4):
        table = f"items{index // 4}"
        session.execute(f"CREATE TABLE IF NOT EXISTS {table} (id int, note text)")
        try:
            session.execute(
                f"INSERT INTO {table} SELECT id, md5(random()::text) || note FROM source"
            )
            row_counts[table] += BATCH_ROW_COUNT
        except psycopg.errors.OutOfMemory:
            if (error_count := error_count + 1) == ERROR_COUNT:
                break
    assert row_counts and error_count == ERROR_COUNT
    assert node.get_worker_pids("pg_mpp engine") == [engine_pid]
    cluster.restart(node)
    for table, row_count in row_counts.items():
        assert session.execute(f"SELECT count(*) FROM {table}").fetchone() == (row_count,)
