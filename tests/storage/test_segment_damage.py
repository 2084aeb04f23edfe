"""Segment files that are damaged while their node runs, and the cache that reads them."""

import os
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from harness.shards import get_file_size

ROW_COUNT = 60_000
# A replicated table has one shard, and so one file.
CREATE_TABLE = f"""CREATE TABLE notes WITH (mpp.replicated, autovacuum_enabled = off) AS
    SELECT id, sha512(id::text::bytea) AS body FROM generate_series(1, {ROW_COUNT}) id"""
CHECKSUM_QUERY = f"SELECT sum(hashbytea(body)) FROM notes WHERE id > {ROW_COUNT // 3}"
SETTINGS = {"mpp.segment_file_min_rows": 1}


def damage_largest_file(node):
    """Flip one bit and keep the modification time. Return the path and its intact bytes."""
    directory = node.data_directory / "mpp_segments"
    path = max(directory.iterdir(), key=get_file_size)
    status, intact_bytes = path.stat(), path.read_bytes()
    offset = len(intact_bytes) * 3 // 4
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(bytes([intact_bytes[offset] ^ 1]))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    return path, intact_bytes


def test_damage_of_a_cached_file_changes_no_result_or_merge(start_cluster):
    cluster = start_cluster(1, SETTINGS)
    cluster.execute(CREATE_TABLE)
    expected_checksum = cluster.fetch_value(CHECKSUM_QUERY)
    path, _ = damage_largest_file(cluster.data_nodes[0])
    assert cluster.fetch_value(CHECKSUM_QUERY) == expected_checksum
    cluster.execute(f"DELETE FROM notes WHERE id <= {ROW_COUNT // 3}")
    wait_until(lambda: not path.exists())
    cluster.stop()
    cluster.start()
    assert cluster.fetch_value(CHECKSUM_QUERY) == expected_checksum


def test_damage_of_an_evicted_file_fails_reads_and_merges(start_cluster):
    cluster = start_cluster(1, SETTINGS | {"mpp.memory_limit": "256kB"})
    cluster.execute(CREATE_TABLE)
    expected_checksum = cluster.fetch_value(CHECKSUM_QUERY)
    # Reading another column evicts the bodies.
    assert cluster.fetch_value("SELECT count(DISTINCT ctid) FROM notes WHERE id < 3") == 2
    path, intact_bytes = damage_largest_file(cluster.data_nodes[0])
    with pytest.raises(psycopg.errors.DataCorrupted, match=path.name):
        cluster.execute(CHECKSUM_QUERY)
    cluster.execute(f"DELETE FROM notes WHERE id <= {ROW_COUNT // 3}")
    wait_until(lambda: "failed: segment file" in cluster.data_nodes[0].read_log())
    path.write_bytes(intact_bytes)
    assert cluster.fetch_value(CHECKSUM_QUERY) == expected_checksum


def test_scrubber_reports_a_file_that_no_query_reads(start_cluster):
    cluster = start_cluster(1, SETTINGS | {"mpp.scrub_pause": "100ms"})
    cluster.execute(CREATE_TABLE)
    path, _ = damage_largest_file(cluster.data_nodes[0])
    wait_until(lambda: f'{path.name}" is corrupt' in cluster.data_nodes[0].read_log())


def test_scanned_files_hold_no_mapping_or_descriptor(start_cluster):
    cluster = start_cluster(1, SETTINGS | {"mpp.scrub_rate": 0})
    cluster.execute(CREATE_TABLE)
    cluster.execute(CHECKSUM_QUERY)
    pid_query = "SELECT pid FROM pg_stat_activity WHERE backend_type LIKE '%engine%'"
    process = Path("/proc", str(cluster.fetch_value(pid_query, cluster.data_nodes[0])))
    assert ".segment" not in (process / "maps").read_text()
    assert not [link for link in (process / "fd").iterdir() if link.resolve().suffix == ".segment"]
