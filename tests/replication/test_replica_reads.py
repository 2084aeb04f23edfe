"""Reads succeed on other replicas while a node is lost, silent, slow or cut off from a peer.

The timeouts are so long that a lost or silent node keeps its connections and its replicas.
"""

import signal
import time
from contextlib import contextmanager
from threading import Event

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background
from harness.explain import explain, find_nodes, set_estimated_row_counts
from harness.node import send_signal
from harness.relay import relay_first_node
from harness.shards import (
    flip_middle_bit,
    list_copy_counts,
    list_segment_files,
    list_shards,
    wait_for_balance,
)

ROW_COUNT = 300_000
ENGINE = "pg_mpp engine"
SETTINGS = {"mpp.peer_timeout": "10min", "mpp.failover_delay": "10min", "mpp.executor_threads": 1}
# The addresses at which the coordinator and data1 reach data0.
SCHEMA = f"""
    CREATE TABLE links (id integer PRIMARY KEY, next_id integer, label text);
    INSERT INTO links SELECT id, id + 1, md5(id::text) FROM generate_series(1, {ROW_COUNT}) id;
    CREATE TABLE digits (digit integer PRIMARY KEY) WITH (mpp.replicated);
    INSERT INTO digits SELECT generate_series(0, 9);
    ANALYZE
"""
JOIN_QUERY = """
    SELECT count(*) FROM links a JOIN links b ON a.id = b.next_id
    JOIN digits ON digit = greatest(a.id, b.id) % 10
"""


def start_relayed_cluster(start_cluster, settings):
    cluster = start_cluster(4, settings, has_mirrors=True)
    # On a busy machine, a load through the relay would make data0 count as slow before any fault.
    cluster.execute(SCHEMA)
    relays = relay_first_node(cluster)
    wait_for_balance(cluster)
    assert find_nodes(explain(cluster.connect(), JOIN_QUERY), "Repartition")
    # A repartition needs the connections between the data nodes, which some tests then cut.
    cluster.execute("SELECT count(DISTINCT next_id) FROM links WHERE id <= 1000")
    yield cluster, relays
    for relay in relays.values():
        relay.close()


@pytest.fixture
def relayed_cluster(start_cluster):
    """The faults of consecutive tests on one cluster could add up to the eviction of data0."""
    yield from start_relayed_cluster(start_cluster, SETTINGS)


@pytest.fixture
def short_timeout_cluster(start_cluster):
    yield from start_relayed_cluster(start_cluster, {**SETTINGS, "mpp.peer_timeout": "5s"})


@pytest.fixture
def cluster(relayed_cluster):
    cluster, relays = relayed_cluster
    cluster.start()
    wait_for_balance(cluster)
    wait_until(lambda: not get_avoidance_reasons(cluster))
    wait_until(lambda: get_read_shard_count(cluster) >= 3.5)
    yield cluster
    relays["coordinator"].chunk_delay = 0
    relays["coordinator"].heal_partition()
    for node in cluster.nodes:
        node.disarm_all_faults()
    cluster.close_connections()


def get_avoidance_reasons(cluster):
    query = "SELECT node, avoidance_reason FROM mpp.node_load WHERE avoidance_reason IS NOT NULL"
    return dict(cluster.execute(query))


def get_read_shard_count(cluster):
    return cluster.fetch_value("SELECT read_shard_count FROM mpp.node_load WHERE node = 'data0'")


def check_reads(cluster):
    with cluster.connect(options="-c statement_timeout=60s") as connection:
        assert connection.execute(JOIN_QUERY).fetchall() == [(ROW_COUNT - 1,)]
        for key in range(1, 10):
            for query in [
                "SELECT next_id FROM links WHERE id = %s",
                "SELECT sum(next_id) FROM links WHERE id = %s",
                "SELECT count(*) FROM digits WHERE digit <= %s",
            ]:
                assert connection.execute(query, [key]).fetchall() == [(key + 1,)]


@contextmanager
def repeat_in_background(function):
    is_stopped = Event()

    def repeat_until_stopped():
        while not is_stopped.is_set():
            function()

    result = run_in_background(repeat_until_stopped)
    try:
        yield
    finally:
        is_stopped.set()
        result.result()


def test_paused_node(cluster):
    with cluster.data_nodes[0].pause():
        check_reads(cluster)
        # On an overloaded machine, the node may have been avoided as slow before its pause.
        assert get_avoidance_reasons(cluster)["data0"] in {"silent", "slow network", "stalled"}
        wait_until(lambda: get_avoidance_reasons(cluster)["data0"] == "silent")
        assert set(list_copy_counts(cluster)) == {2}


def test_lookup_moves_away_from_a_node_that_is_cut_off(cluster, relayed_cluster):
    connection = cluster.connect(options="-c statement_timeout=60s")
    relayed_cluster[1]["coordinator"].is_outbound_open.clear()
    for key in range(1, 100):
        query = f"SELECT next_id FROM links WHERE id = {key}"
        assert connection.execute(query).fetchall() == [(key + 1,)]


def test_node_whose_executor_is_stalled(cluster):
    cluster.data_nodes[0].arm_fault("query_start", "pause")
    check_reads(cluster)
    wait_until(lambda: get_avoidance_reasons(cluster).get("data0") == "stalled")


def test_node_that_is_killed_during_a_query(cluster):
    # No node is avoided while all are equally slow.
    for node in cluster.data_nodes:
        node.arm_fault("query_start", "pause")
    reads = run_in_background(check_reads, cluster)
    cluster.data_nodes[0].wait_for_fault("query_start")
    cluster.data_nodes[0].kill()
    for node in cluster.data_nodes:
        node.disarm_fault("query_start")
    reads.result()


def test_query_continues_after_it_has_returned_rows(cluster):
    connection = cluster.connect(autocommit=False)
    # The result is far larger than the buffers of the streams, and has every row twice.
    connection.execute(
        "DECLARE c CURSOR FOR SELECT id, label, label || 'x' FROM links, (VALUES (1), (2))"
    )
    rows = connection.execute("FETCH 100000 FROM c").fetchall()
    wait_until(lambda: cluster.execute("SELECT 1 FROM mpp.query_progress WHERE node = 'data0'"))
    cluster.execute("UPDATE links SET label = label WHERE id % 1000 = 0")
    cluster.data_nodes[0].kill()
    rows += connection.execute("FETCH ALL FROM c").fetchall()
    assert sorted(row[0] for row in rows) == sorted(2 * list(range(1, ROW_COUNT + 1)))


@pytest.mark.parametrize("order", ["", "ORDER BY id"])
def test_cursor_continues_beyond_the_memory_limit(cluster, order):
    connection = cluster.connect(autocommit=False)
    connection.execute("SET mpp.session_memory_limit = '64kB'")
    connection.execute(
        f"DECLARE c NO SCROLL CURSOR FOR SELECT id, label FROM links, (VALUES (1), (2)) {order}"
    )
    rows = connection.execute("FETCH 100000 FROM c").fetchall()
    cluster.data_nodes[0].kill()
    rows += connection.execute("FETCH ALL FROM c").fetchall()
    ids = [row[0] for row in rows]
    assert (ids if order else sorted(ids)) == sorted(2 * list(range(1, ROW_COUNT + 1)))


def test_query_fails_if_its_returned_rows_exceed_the_memory_limit(cluster):
    connection = cluster.connect(autocommit=False)
    connection.execute("SET mpp.session_memory_limit = '64kB'; SET temp_file_limit = '1GB'")
    connection.execute("DECLARE c CURSOR FOR SELECT id, label FROM links, digits")
    connection.execute("FETCH 100000 FROM c")
    cluster.data_nodes[0].kill()
    with pytest.raises(psycopg.OperationalError, match="data0"):
        connection.execute("FETCH ALL FROM c")


def test_node_on_a_slow_link(cluster, relayed_cluster):
    relayed_cluster[1]["coordinator"].chunk_delay = 0.2
    with repeat_in_background(lambda: check_reads(cluster)):
        wait_until(lambda: get_avoidance_reasons(cluster).get("data0") == "slow network")
        assert get_read_shard_count(cluster) == 0


def test_transaction_reads_its_own_writes_on_an_avoided_leader(cluster):
    connection = cluster.connect(autocommit=False)
    connection.execute("DELETE FROM links WHERE id <= 100; DELETE FROM digits WHERE digit > 0")
    cluster.data_nodes[0].arm_fault("query_start", "pause")
    check_reads(cluster)
    cluster.data_nodes[0].disarm_fault("query_start")
    assert connection.execute(JOIN_QUERY).fetchall() == [((ROW_COUNT - 100) // 10,)]


def test_node_with_a_slow_processor_gets_fewer_reads(cluster):
    pids = cluster.data_nodes[0].get_worker_pids(ENGINE)
    connection = cluster.connect()

    def throttle_engine():
        for signal_number, duration in [(signal.SIGSTOP, 0.015), (signal.SIGCONT, 0.005)]:
            send_signal(pids, signal_number)
            time.sleep(duration)

    def run_report():
        query = "SELECT count(*) FROM links, digits a, digits b WHERE id + a.digit * b.digit > 0"
        assert connection.execute(query).fetchall() == [(100 * ROW_COUNT,)]

    with repeat_in_background(throttle_engine), repeat_in_background(run_report):
        wait_until(lambda: get_read_shard_count(cluster) <= 2)


def test_two_nodes_that_are_cut_from_each_other(short_timeout_cluster):
    cluster, relays = short_timeout_cluster
    relays["data1"].is_inbound_open.clear()
    relays["data1"].is_outbound_open.clear()
    check_reads(cluster)
    wait_until(lambda: list(get_avoidance_reasons(cluster).values()) == ["partitioned"])
    relays["data1"].heal_partition()
    wait_until(lambda: not get_avoidance_reasons(cluster))
    check_reads(cluster)


def test_writes_resume_while_two_nodes_are_cut_from_each_other(short_timeout_cluster):
    cluster, relays = short_timeout_cluster
    relays["data1"].is_inbound_open.clear()
    relays["data1"].is_outbound_open.clear()
    # Every leader sends rows to every other one.
    insertion = "INSERT INTO links SELECT -id FROM links"
    wait_until(lambda: cluster.execute(insertion) == [], ignored_errors=(psycopg.OperationalError,))
    assert cluster.fetch_value("SELECT count(*) FROM links") == 2 * ROW_COUNT


def test_caches_stay_valid_when_other_replicas_are_read(cluster):
    connection = cluster.connect()
    connection.execute(
        "CREATE TABLE tiers (id integer PRIMARY KEY, tier integer);"
        " INSERT INTO tiers SELECT id, id % 5 FROM generate_series(1, 10000) id; ANALYZE tiers"
    )
    connection.execute("BEGIN")
    set_estimated_row_counts(connection, {"tiers": 1e6, "links": 1e9})
    colocated_join = "SELECT count(*), sum(tier) FROM links JOIN tiers USING (id)"
    filtered_join = (
        "SELECT t.id, count(*) FROM links JOIN tiers t ON t.id = next_id WHERE tier = 0 GROUP BY 1"
    )

    def count_sent_bytes():
        assert connection.execute(colocated_join).fetchall() == [(10000, 20000)]
        (exchange,) = find_nodes(explain(connection, filtered_join, ", ANALYZE"), "Repartition")
        assert exchange["Actual Rows"] == 2000
        return exchange["Sent Bytes"]

    uncached_byte_count = count_sent_bytes()
    cached_byte_count = count_sent_bytes()
    assert cached_byte_count < uncached_byte_count
    with cluster.data_nodes[0].pause():
        assert count_sent_bytes() <= cached_byte_count


def test_concurrent_queries_share_packets(start_cluster):
    settings = {"mpp.packet_sharing_node_count": 1, "mpp.max_running_queries": 40}
    cluster = start_cluster(3, settings)
    cluster.execute(SCHEMA)
    for node in cluster.data_nodes:
        node.arm_fault("query_start", "pause")
    query = "SELECT count(*) FROM links, digits WHERE id + digit > 0"
    results = [run_in_background(cluster.fetch_value, query) for _ in range(30)]
    # The last plans have too few successors, so only the dispatcher's timer sends them.
    wait_until(lambda: cluster.fetch_value("SELECT count(*) FROM mpp.query_progress") == 3 * 30)
    for node in cluster.data_nodes:
        node.disarm_fault("query_start")
    assert {result.result() for result in results} == {10 * ROW_COUNT}


def test_join_of_unanalyzed_tables_is_planned_without_a_paused_node(cluster):
    cluster.execute(
        "CREATE TABLE unanalyzed WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 99) n"
    )
    connection = cluster.connect(options="-c statement_timeout=60s")
    with cluster.data_nodes[0].pause():
        query = "SELECT count(*) FROM unanalyzed a JOIN unanalyzed b USING (n)"
        assert connection.execute(query).fetchall() == [(99,)]


def test_read_avoids_a_leader_that_lacks_the_replicated_tables(start_cluster):
    cluster = start_cluster(2, {"mpp.scrub_pause": "1s"}, has_mirrors=True)
    node, connection = cluster.data_nodes[1], cluster.connect()
    connection.execute(
        "CREATE TABLE links (id integer PRIMARY KEY, next_id integer);"
        "INSERT INTO links SELECT id, id + 1 FROM generate_series(1, 100) id;"
        "CREATE TABLE labels (id integer, label text) WITH (mpp.replicated);"
        "INSERT INTO labels SELECT id, md5(id::text) FROM generate_series(1, 20000) id"
    )
    set_estimated_row_counts(connection, {"links": 1e8, "labels": 2e4})
    # An open writer keeps the controller from moving the leaderships to the other node.
    writer = cluster.connect(autocommit=False)
    writer.execute("INSERT INTO links SELECT generate_series(101, 200)")
    node.arm_fault("replica_before_install", "pause")
    for path in list_segment_files(node):
        flip_middle_bit(path)
    wait_until(lambda: -1 not in list_shards(cluster, node))
    query = "SELECT count(*) FROM links JOIN labels ON labels.id = next_id"

    def count_exchanges():
        plan = explain(connection, query)
        return sum(len(find_nodes(plan, kind)) for kind in ("Gather", "Broadcast", "Repartition"))

    wait_until(lambda: count_exchanges() == 1)
    assert {cluster.fetch_value(query) for _ in range(20)} == {100}
    cursor = connection.execute("DELETE FROM links USING labels WHERE labels.id = next_id")
    assert cursor.rowcount == 100
    assert -1 not in list_shards(cluster, node)
    assert cluster.execute(f"SELECT 1 FROM mpp.shards WHERE is_leader AND node = '{node.name}'")


def test_node_that_lacks_the_replicated_tables_receives_their_rows(start_cluster):
    cluster = start_cluster(2, {"mpp.failover_delay": "100ms"})
    cluster.execute(SCHEMA)
    node = cluster.data_nodes[1]
    node.kill()
    wait_until(lambda: -1 not in list_shards(cluster, node))
    cluster.execute("DELETE FROM digits WHERE digit > 0")
    node.arm_fault("replica_before_install", "pause")
    run_in_background(cluster.start, node)
    cluster.wait_until_available()
    assert cluster.fetch_value(JOIN_QUERY) == ROW_COUNT // 10
    cursor = cluster.connect().execute("DELETE FROM links USING digits WHERE digit = id % 10")
    assert cursor.rowcount == ROW_COUNT // 10
    assert -1 not in list_shards(cluster, node)
