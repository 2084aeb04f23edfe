"""Joins and exchanges with one-byte stream windows and a memory limit that forces spilling."""

import re
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background

SETTINGS = {
    "mpp.stream_window": 1,
    "mpp.exchange_memory": "1kB",
    "mpp.memory_limit": "256kB",
    "mpp.executor_threads": 2,
    "mpp.peer_timeout": "60s",
}

# Three quarters of the facts have the key 7, and `tiny` is empty on most nodes.
TABLES = {
    "facts": """SELECT id, CASE WHEN id % 4 > 0 THEN 7 WHEN id % 100 > 0 THEN id / 3 END AS key,
                       md5((id % 9000)::text) AS label FROM generate_series(1, 80000) id""",
    "others": """SELECT id, id * 2 + 1 AS key, md5(id::text) AS label
                 FROM generate_series(1, 60000) id""",
    "tiny": "SELECT id, id + 6 AS key FROM generate_series(1, 2) id",
}

QUERIES = [
    """SELECT count(*), count(f.id), sum(o.id) FROM facts f FULL JOIN others o USING (key)""",
    """SELECT t.id, count(DISTINCT p.key), sum(f.id) FROM facts f JOIN others o USING (key)
       JOIN others p ON p.label = f.label LEFT JOIN tiny t ON t.key = o.key GROUP BY t.id""",
    """SELECT count(*) FILTER (WHERE key IN (SELECT key FROM facts)),
              count(*) FILTER (WHERE (key NOT IN (SELECT key FROM facts)) IS NULL) FROM others""",
    """SELECT (SELECT max(key) FROM tiny), count(*) FROM facts f
       JOIN others o ON o.key = f.key AND o.id < (SELECT avg(id) FROM facts)
       WHERE f.label IN (SELECT label FROM others) GROUP BY f.id % 2
       HAVING count(*) > (SELECT count(*) FROM tiny)""",
    """WITH totals AS (SELECT key, sum(id) AS total FROM facts GROUP BY key)
       SELECT a.total, b.total FROM totals a JOIN tiny t USING (key)
       LEFT JOIN totals b ON b.key = t.id""",
    """SELECT count(*) FROM (SELECT FROM facts JOIN others USING (key) LIMIT 10) first_rows
       UNION ALL SELECT count(*) FROM facts JOIN tiny USING (key) WHERE tiny.id < 0""",
]

ENDLESS_QUERY = "SELECT a.id, b.label FROM facts a JOIN facts b USING (key)"


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    cluster = start_module_cluster(5, SETTINGS)
    cluster.execute("CREATE SCHEMA reference")
    for name, query in TABLES.items():
        cluster.execute(
            f"""CREATE TABLE reference.{name} USING heap AS {query};
                CREATE TABLE {name} WITH (mpp.distributed_by = 'id') AS {query};
                ANALYZE {name}, reference.{name}"""
        )
    return cluster


@pytest.fixture
def cluster(module_cluster):
    yield module_cluster
    module_cluster.close_connections()
    wait_until(lambda: not list_spill_files(module_cluster))


def list_spill_files(cluster):
    return [path for node in cluster.data_nodes for path in node.data_directory.glob("**/spill/*")]


def get_engine_memory_kb(cluster):
    pids = [pid for node in cluster.data_nodes for pid in node.get_worker_pids("pg_mpp engine")]
    statuses = (Path(f"/proc/{pid}/status").read_text() for pid in pids)
    return max(int(re.findall(r"RssAnon:\s+(\d+)", status)[0]) for status in statuses)


def assert_reference_result(cluster, query, rows):
    reference = cluster.connect(options="-c search_path=reference -c work_mem=64MB")
    assert sorted(rows, key=repr) == sorted(reference.execute(query).fetchall(), key=repr)


@pytest.mark.parametrize("query", QUERIES, ids=range(len(QUERIES)))
def test_query_finishes_while_one_node_starts_late(cluster, query):
    late_node = cluster.data_nodes[QUERIES.index(query) % len(cluster.data_nodes)]
    late_node.arm_fault("query_start", "pause")
    future = run_in_background(lambda: cluster.execute(query))
    late_node.wait_for_fault("query_start")
    late_node.disarm_fault("query_start")
    assert_reference_result(cluster, query, future.result())


def test_stalled_clients_use_bounded_memory_and_block_no_other_query(cluster):
    initial_memory_kb = get_engine_memory_kb(cluster)
    client_count = 8
    for _ in range(client_count):
        cluster.connect().pgconn.send_query(ENDLESS_QUERY.encode())
    suspended_count_query = "SELECT count(*) FROM mpp.queries WHERE state = 'suspended'"
    wait_until(lambda: cluster.fetch_value(suspended_count_query) == client_count)
    assert_reference_result(cluster, QUERIES[0], cluster.execute(QUERIES[0]))
    assert get_engine_memory_kb(cluster) - initial_memory_kb < client_count * 8 * 1024


def test_cancel_removes_the_spill_files(cluster):
    connection = cluster.connect()
    query = f"SELECT max(id) FROM ({ENDLESS_QUERY} WHERE a.label > b.label || a.id) pairs"
    future = run_in_background(lambda: connection.execute(query))
    wait_until(lambda: list_spill_files(cluster))
    connection.cancel()
    with pytest.raises(psycopg.errors.QueryCanceled):
        future.result()
    wait_until(lambda: not list_spill_files(cluster))


def test_error_on_one_node_reaches_a_cursor(cluster):
    connection = cluster.connect(autocommit=False)
    connection.execute(
        """DECLARE quotients CURSOR FOR
           SELECT 1 / (f.id - o.id - 79996) FROM facts f JOIN others o USING (key)"""
    )
    with pytest.raises(psycopg.errors.DivisionByZero):
        connection.execute("FETCH ALL FROM quotients")


def test_wide_rows_cross_an_exchange(cluster):
    rows = cluster.execute("SELECT id, repeat(label, 2000) FROM others WHERE id <= 1000")
    assert sorted(row_id for row_id, _ in rows) == list(range(1, 1001))
    assert len({text for _, text in rows if text == text[:32] * 2000}) == 1000
