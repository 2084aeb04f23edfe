"""Batches of wide values and temporary files stay within their limits."""

import re
import shutil
from pathlib import Path

import psycopg
import pytest

from harness.oracle import capture_outcome

# Each query processes at least 1.5 GB of values.
MAX_PROCESS_MEMORY_MB = 700
JOIN = "items JOIN documents USING (document_id)"
SETUP = """
    CREATE TABLE items AS
        SELECT id, id % 20 AS document_id, md5(id::text) AS name FROM generate_series(1, 3000) id;
    CREATE TABLE documents AS
        SELECT id AS document_id, repeat(md5(id::text), 16000) AS body
        FROM generate_series(0, 19) id;
    ANALYZE"""
# Each query with its only value.
QUERIES = {
    "top_rows": (
        f"SELECT sum(length(body)) FROM (SELECT body FROM {JOIN} ORDER BY name LIMIT 5)",
        5 * 512_000,
    ),
    "host_call": ("SELECT max(length(repeat(name, 16000))) FROM items", 512_000),
    "host_call_result": ("SELECT length(max(repeat(name, 16000))) FROM items", 512_000),
    "memoized_host_call": ("SELECT max(length(repeat(md5(''), 14000 + id))) FROM items", 544_000),
    "scan_filter": ("SELECT count(*) FROM items WHERE repeat(name, 16000) > name", 3000),
    "kernel": (f"SELECT length(max(name || body)) FROM {JOIN}", 512_032),
    "constant": ("SELECT length(max(name || repeat('x', 512000))) FROM items", 512_032),
    "padding": ("SELECT max(octet_length(name::char(512000))) FROM items", 512_000),
    "join_condition": (f"SELECT count(*) FROM {JOIN} WHERE name || body > name", 3000),
    "set_function": (
        "SELECT count(*) FROM items, generate_subscripts(ARRAY[repeat(name, 16000)], 2)",
        0,
    ),
    "coordinator_call": (
        "SELECT max(length(repeat(name, 16000 + (random() * 0)::int))) FROM items",
        512_000,
    ),
}
SPILLING_QUERIES = [
    "SELECT count(*) FROM (SELECT DISTINCT hash FROM hashes)",
    "SELECT count(*) FROM hashes a JOIN hashes b USING (hash)",
    "SELECT hash FROM hashes ORDER BY hash OFFSET 199999",
    "SELECT sum(position) FROM (SELECT rank() OVER (ORDER BY hash) AS position FROM hashes)",
]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(1, {"mpp.memory_limit": "64MB"})
    cluster.execute(SETUP)
    return cluster


def read_peak_memory_mb(pid):
    """Also resets the peak, for the next test."""
    (peak_kb,) = re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    Path(f"/proc/{pid}/clear_refs").write_text("5")
    return int(peak_kb) >> 10


def assert_memory_is_bounded(cluster, connection):
    node = cluster.data_nodes[0]
    pids = node.get_worker_pids("pg_mpp engine") + node.get_worker_pids("pg_mpp evaluator")
    for pid in [*pids, connection.info.backend_pid]:
        assert read_peak_memory_mb(pid) < MAX_PROCESS_MEMORY_MB


@pytest.mark.needs_release_build
@pytest.mark.parametrize("name", QUERIES)
def test_wide_values_are_processed_a_few_at_a_time(cluster, name):
    query, expected = QUERIES[name]
    connection = cluster.connect()
    assert connection.execute(query).fetchall() == [(expected,)]
    assert_memory_is_bounded(cluster, connection)


@pytest.mark.needs_release_build
@pytest.mark.parametrize(
    "query",
    [
        f"SELECT length(string_agg(body, ',')) FROM {JOIN}",
        "SELECT length(repeat(name, 4000000)) FROM items WHERE id = 1",
    ],
)
def test_value_beyond_the_memory_limit_is_refused(cluster, query):
    connection = cluster.connect()
    with pytest.raises(psycopg.errors.OutOfMemory, match=r"mpp\.memory_limit"):
        connection.execute(query)
    assert_memory_is_bounded(cluster, connection)


@pytest.mark.needs_release_build
def test_analyze_does_not_keep_all_wide_values(start_cluster):
    cluster = start_cluster(1, {"mpp.write_buffer": "16MB", "autovacuum": "off"})
    cluster.execute(
        "CREATE TABLE pages AS"
        " SELECT id, id || repeat('x', 400000) AS body FROM generate_series(1, 2000) id"
    )
    connection = cluster.connect()
    connection.execute("ANALYZE pages")
    assert read_peak_memory_mb(connection.info.backend_pid) < MAX_PROCESS_MEMORY_MB
    assert connection.execute(
        "SELECT null_frac, n_distinct FROM pg_stats WHERE tablename = 'pages' AND attname = 'id'"
    ).fetchall() == [(0, -1)]


def start_spilling_cluster(start_cluster):
    cluster = start_cluster(1, {"mpp.memory_limit": "1MB"})
    cluster.execute("CREATE TABLE hashes AS SELECT md5(generate_series(1, 200000)::text) AS hash")
    return cluster


def test_spilling_obeys_temp_file_limit(start_cluster):
    connection = start_spilling_cluster(start_cluster).connect()
    for limit, expected in (("1MB", "53400"), ("100MB", None)):
        connection.execute(f"SET temp_file_limit = '{limit}'")
        for query in SPILLING_QUERIES:
            assert capture_outcome(connection, query).sqlstate == expected, query


def test_spilling_leaves_disk_space_for_inserts(start_cluster):
    cluster = start_spilling_cluster(start_cluster)
    free_kb = shutil.disk_usage(cluster.directory).free >> 10
    cluster.settings["mpp.reserved_disk_space"] = free_kb * 7 // 10
    cluster.restart()
    connection = cluster.connect()
    for query in SPILLING_QUERIES:
        assert capture_outcome(connection, query).sqlstate == "53100", query
    assert connection.execute("INSERT INTO hashes VALUES ('new')").rowcount == 1


@pytest.mark.needs_release_build
def test_row_locks_return_a_bounded_size(cluster):
    connection = cluster.connect()
    connection.execute(f"""
        CREATE TABLE attachments (id int PRIMARY KEY, body text);
        INSERT INTO attachments SELECT id, name || body FROM {JOIN} WHERE id <= 1500;
        CREATE TABLE links (id int REFERENCES attachments)""")
    connection.execute("INSERT INTO links SELECT generate_series(1, 1500)")
    assert_memory_is_bounded(cluster, connection)
    locked = connection.execute("SELECT count(*) FROM (SELECT FROM attachments FOR UPDATE)")
    assert locked.fetchone() == (1500,)
    assert_memory_is_bounded(cluster, connection)
