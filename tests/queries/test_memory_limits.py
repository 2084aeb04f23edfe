"""Operators with ten times more data than the memory limit, and many stalled clients."""

import re
from pathlib import Path

import pytest

from harness import wait_until
from harness.explain import explain, iterate_nodes

ROW_COUNT = 400_000
MEMORY_LIMIT_MB = 1
STALLED_CLIENT_COUNT = 100

# Each query's operator holds the 33 bytes of every label: more than 12 MB.
QUERIES = {
    "join": "SELECT count(*), max(a.label || b.label) FROM items a JOIN items b USING (label)",
    "aggregate": "SELECT count(*), sum(total) FROM"
    " (SELECT sum(id) AS total FROM items GROUP BY label) groups",
    "sort": f"SELECT id, label FROM items ORDER BY label OFFSET {ROW_COUNT - 3}",
    "window": """
        SELECT sum(id * number), sum(id * total), sum(id * bucket), max(previous || least) FROM (
            SELECT id, row_number() OVER w AS number, sum(id) OVER w AS total,
                   ntile(7) OVER w AS bucket, lag(label) OVER w AS previous,
                   min(label) OVER (w ROWS BETWEEN 2 PRECEDING AND 2 FOLLOWING) AS least
            FROM items WINDOW w AS (PARTITION BY id > 5 ORDER BY label)) numbered""",
}


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    settings = {"mpp.memory_limit": f"{MEMORY_LIMIT_MB}MB", "max_connections": 120}
    cluster = start_module_cluster(1, settings)
    cluster.execute(
        f"""CREATE SCHEMA reference;
            CREATE TABLE reference.items USING heap AS
                SELECT id::bigint, md5(id::text) AS label FROM generate_series(1, {ROW_COUNT}) id;
            CREATE TABLE items AS TABLE reference.items;
            ANALYZE items, reference.items"""
    )
    return cluster


@pytest.fixture
def cluster(module_cluster):
    yield module_cluster
    module_cluster.close_connections()


def get_engine_memory_mb(cluster):
    (pid,) = cluster.data_nodes[0].get_worker_pids("pg_mpp engine")
    return int(re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) / 1024


@pytest.mark.parametrize("name", QUERIES)
def test_operator_spills_and_gives_the_right_answer(cluster, name):
    connection = cluster.connect()
    reference = cluster.connect(options="-c search_path=reference -c work_mem=64MB")
    query = QUERIES[name]
    assert connection.execute(query).fetchall() == reference.execute(query).fetchall()
    nodes = iterate_nodes(explain(connection, query, ", ANALYZE"))
    assert sum(node.get("Spilled Bytes", 0) for node in nodes) > 5 * MEMORY_LIMIT_MB << 20


def test_large_window_partition_is_held_in_files(cluster):
    connection = cluster.connect(autocommit=False)
    connection.execute(
        "DECLARE numbered NO SCROLL CURSOR FOR SELECT rank() OVER (ORDER BY label) FROM items"
    )
    assert connection.execute("FETCH numbered").fetchone() == (1,)
    # The session evaluates a window without partitions, above the merge of the sorted rows.
    mappings = Path(f"/proc/{connection.info.backend_pid}/maps")
    assert "pgsql_tmp" in mappings.read_text()
    connection.commit()
    wait_until(lambda: "pgsql_tmp" not in mappings.read_text())


def test_sessions_share_one_budget_on_the_coordinator(start_cluster):
    cluster = start_cluster(2, {"mpp.memory_limit": "32MB"})
    cluster.execute(
        "CREATE TABLE items AS SELECT md5(id::text) AS label FROM generate_series(1, 100000) id"
    )
    # The LIMIT keeps the sort on the coordinator.
    query = "SELECT label FROM (SELECT label FROM items LIMIT 100000) ORDER BY label"

    def is_spilled():
        nodes = iterate_nodes(explain(cluster.connect(), query, ", ANALYZE"))
        return any(node.get("Spilled Bytes") for node in nodes)

    assert not is_spilled()
    holders = [cluster.connect(autocommit=False) for _ in range(5)]
    for holder in holders:
        holder.execute(f"DECLARE sorted NO SCROLL CURSOR FOR {query}; FETCH sorted")
    assert is_spilled()
    for holder in holders:
        cluster.execute(f"SELECT pg_terminate_backend({holder.info.backend_pid}, 60000)")
    assert not is_spilled()


def count_engine_read_bytes(cluster):
    (pid,) = cluster.data_nodes[0].get_worker_pids("pg_mpp engine")
    return int(re.findall(r"rchar: (\d+)", Path(f"/proc/{pid}/io").read_text())[0])


@pytest.mark.parametrize(("target", "is_cached"), [("4GB", True), ("48MB", False)])
def test_cache_exceeds_the_limit_up_to_the_resident_target(start_cluster, target, is_cached):
    settings = {"mpp.memory_limit": "4MB", "mpp.resident_memory_target": target}
    cluster = start_cluster(1, settings | {"mpp.scrub_rate": 0})
    row_count = 4_000_000
    cluster.execute(
        "CREATE TABLE items AS"
        " SELECT hashint8extended(id, 1) AS low, hashint8extended(id, 2) AS high"
        f" FROM (SELECT generate_series(1, {row_count}) AS id)"
    )
    query = "SELECT bit_xor(low), bit_xor(high) FROM items"
    expected = cluster.execute(
        "SELECT bit_xor(hashint8extended(id, 1)), bit_xor(hashint8extended(id, 2))"
        f" FROM generate_series(1, {row_count}) id"
    )

    def measure_scan():
        initial_count = count_engine_read_bytes(cluster)
        assert cluster.execute(query) == expected
        return count_engine_read_bytes(cluster) - initial_count

    measure_scan()
    # Each row has 16 bytes.
    wait_until(lambda: (measure_scan() < row_count) == is_cached)


def test_stalled_clients_and_idle_cursors_do_not_stop_other_sessions(cluster):
    initial_memory_mb = get_engine_memory_mb(cluster)
    for _ in range(STALLED_CLIENT_COUNT // 2):
        cluster.connect().pgconn.send_query(b"TABLE items")
        holder = cluster.connect(autocommit=False)
        holder.execute("DECLARE rows NO SCROLL CURSOR FOR TABLE items; FETCH rows")
    running_count_query = "SELECT count(*) FROM mpp.queries WHERE state <> 'suspended'"
    wait_until(lambda: cluster.fetch_value(running_count_query) == 0)
    assert cluster.execute(QUERIES["aggregate"]) == [(ROW_COUNT, ROW_COUNT * (ROW_COUNT + 1) // 2)]
    cluster.execute("UPDATE items SET label = label WHERE id = 1")
    assert get_engine_memory_mb(cluster) - initial_memory_mb < 2 * STALLED_CLIENT_COUNT
    assert holder.execute("MOVE ALL FROM rows").rowcount == ROW_COUNT - 1
