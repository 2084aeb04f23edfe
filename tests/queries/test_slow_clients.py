"""The rows that wait for slow clients count toward the memory limits."""

import hashlib

import pytest

from harness import wait_until

CLIENT_COUNT, ROW_COUNT = 30, 60_000
SETTINGS = {"mpp.memory_limit": "16MB", "mpp.exchange_memory": "4MB", "mpp.executor_threads": 2}


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    cluster = start_module_cluster(2, SETTINGS)
    cluster.execute(
        f"""CREATE TABLE documents AS
          SELECT id, repeat(md5(id::text), 24) AS body FROM generate_series(1, {ROW_COUNT}) id;
        CREATE TABLE digits AS SELECT generate_series(0, 9) AS digit;
        ANALYZE documents, digits"""
    )
    return cluster


@pytest.fixture
def cluster(module_cluster):
    yield module_cluster
    module_cluster.close_connections()
    wait_until(lambda: not list_temporary_files([module_cluster.coordinator]))
    wait_until(lambda: not list_temporary_files(module_cluster.data_nodes))


def list_temporary_files(nodes):
    return [path for node in nodes for path in node.data_directory.glob("**/pgsql_tmp*.mpp*")]


def open_cursor(cluster, query):
    client = cluster.connect()
    client.execute(f"BEGIN; DECLARE report CURSOR FOR {query}")
    return client, client.execute("FETCH 1 FROM report").fetchall()


def assert_cursor_has_all_rows(client, first_rows):
    rows = first_rows + client.execute("FETCH ALL FROM report").fetchall()
    assert sorted(rows) == [
        (row_id, hashlib.md5(str(row_id).encode()).hexdigest() * 24)
        for row_id in range(1, ROW_COUNT + 1)
    ]


def test_coordinator_spills_the_rows_that_it_holds_back(cluster):
    # The plan is replaced if its broadcast is too large, so the session holds back all 46 MB.
    cursor = open_cursor(cluster, "SELECT id, body FROM documents JOIN digits ON digit = id % 10")
    assert list_temporary_files([cluster.coordinator])
    assert_cursor_has_all_rows(*cursor)


def test_data_nodes_charge_and_spill_unsent_rows(cluster):
    charged_bytes = "SELECT sum(memory_bytes) FROM mpp.queries"
    # These batches are too small to be spilled.
    open_cursor(cluster, "SELECT md5(id::text), md5((-id)::text) FROM documents")
    wait_until(lambda: cluster.fetch_value(charged_bytes))
    cursors = [open_cursor(cluster, "SELECT id, body FROM documents") for _ in range(CLIENT_COUNT)]
    wait_until(lambda: list_temporary_files(cluster.data_nodes))
    # An eighth of the limit on each node.
    wait_until(lambda: cluster.fetch_value(charged_bytes) <= 4 << 20)
    query = "SELECT count(*) FROM documents a JOIN documents b ON a.id = b.id + 1"
    assert cluster.fetch_value(query) == ROW_COUNT - 1
    assert_cursor_has_all_rows(*cursors[0])
    assert_cursor_has_all_rows(*cursors[-1])
