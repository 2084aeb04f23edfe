"""Data nodes spill the rows that stalled queries hold, and return the same results afterwards."""

import pytest

from harness import wait_until
from harness.memory import get_peak_memory_mb, get_process_peak_memory_mb

ROW_COUNT = 240_000
SETTINGS = {"mpp.memory_limit": "8MB", "mpp.exchange_memory": "256kB", "mpp.executor_threads": 3}
SCHEMA = f"""
    CREATE TABLE facts AS SELECT id, id * 7919 % {ROW_COUNT} AS k, id % 1000 AS g,
        (id % 977) / 8.0 AS amount, nullif(md5((id % 50021)::text), md5('7')) AS label
    FROM generate_series(1, {ROW_COUNT}) AS id;
    CREATE TABLE groups AS SELECT i % 1000 AS g, i FROM generate_series(1, 2000) AS i;
    ANALYZE facts, groups"""
LARGE_JOIN = "SELECT a.*, b.label FROM facts a FULL JOIN facts b ON a.k = b.id"
QUERIES = [
    "SELECT * FROM facts WHERE label > '2' AND g <> 3",
    "SELECT * FROM facts JOIN groups USING (g) WHERE id % 2 = 0",
    LARGE_JOIN,
    "SELECT label, g, sum(amount) FROM facts GROUP BY 1, 2",
    "SELECT * FROM facts ORDER BY label, id",
]
WIDE_ROWS = "SELECT repeat(md5(id::text), 30) FROM facts"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(3, SETTINGS)
    cluster.execute(SCHEMA)
    return cluster


def open_cursor(cluster, query):
    client = cluster.connect()
    client.execute(f"BEGIN; DECLARE report CURSOR FOR {query}")
    return client, client.execute("FETCH 1 FROM report").fetchall()


def list_temporary_files(cluster):
    pattern = "**/pgsql_tmp*.mpp*"
    return {path for node in cluster.data_nodes for path in node.data_directory.glob(pattern)}


@pytest.mark.parametrize("query", QUERIES)
def test_resumed_cursor_returns_all_rows(cluster, query):
    expected_rows = cluster.connect().execute(query).fetchall()
    cursors = [open_cursor(cluster, query) for _ in range(2)]
    for client, rows in cursors:
        while chunk := client.execute("FETCH 90000 FROM report").fetchall():
            rows += chunk
            # Each further stalled query makes the nodes spill the rows of the others.
            old_files = list_temporary_files(cluster)
            other_client, _ = open_cursor(cluster, WIDE_ROWS)
            wait_until(lambda old_files=old_files: list_temporary_files(cluster) - old_files)
            other_client.close()
        if "ORDER BY" in query:
            assert rows == expected_rows
        else:
            assert sorted(map(str, rows)) == sorted(map(str, expected_rows))
    cluster.close_connections()
    wait_until(lambda: not list_temporary_files(cluster))


@pytest.mark.needs_release_build
def test_memory_hardly_grows_with_stalled_joins(start_cluster):
    cluster = start_cluster(3, SETTINGS)
    cluster.execute(SCHEMA)
    for _ in range(20):
        open_cursor(cluster, LARGE_JOIN)
    first_peak_mb = get_peak_memory_mb(cluster.data_nodes[0])
    for _ in range(40):
        open_cursor(cluster, LARGE_JOIN)
    query = "SELECT count(*) FROM facts a JOIN facts b ON a.k = b.id"
    assert cluster.fetch_value(query) == ROW_COUNT - 1
    assert get_peak_memory_mb(cluster.data_nodes[0]) - first_peak_mb < 60


@pytest.mark.needs_release_build
def test_dispatcher_holds_small_messages(start_cluster):
    cluster = start_cluster(8, {"mpp.executor_threads": 1})
    cluster.execute("""CREATE TABLE documents AS
        SELECT id, repeat(md5(id::text), 30) AS body FROM generate_series(1, 80000) AS id""")
    (pid,) = cluster.coordinator.get_worker_pids("pg_mpp dispatcher")
    cluster.execute("VACUUM documents")
    initial_mb = get_process_peak_memory_mb(pid)
    for _ in range(30):
        open_cursor(cluster, "TABLE documents")
    assert get_process_peak_memory_mb(pid) - initial_mb < 110
