"""Statements avoid a cut link while a node is avoided because of its slow network."""

import contextlib

import psycopg
import pytest

from harness import wait_until
from harness.relay import Relay, relay_first_node
from harness.shards import wait_for_balance

ROW_COUNT = 30_000
JOIN_QUERY = "SELECT count(*) FROM links a JOIN links b ON a.id = b.next_id"


@pytest.fixture
def start_slow_cluster(start_cluster):
    """Yields a function that starts a cluster with a delay between the coordinator and data0."""
    open_relays = []

    def start(node_count, chunk_delay=0.1, has_mirrors=True):
        cluster = start_cluster(node_count, {"mpp.peer_timeout": "5s"}, has_mirrors=has_mirrors)
        cluster.execute(f"""
            CREATE TABLE links WITH (mpp.distributed_by = 'id') AS
                SELECT id, id + 1 AS next_id FROM generate_series(1, {ROW_COUNT}) id;
            CREATE TABLE loads (id int) WITH (mpp.distributed_by = 'id'); ANALYZE""")
        relays = {}
        if node_count == 3 and has_mirrors:
            # This relay is on the link from data2 to data1.
            relays["third"] = Relay("127.0.0.4", "127.0.0.1", cluster.data_nodes[1].port + 1)
            open_relays.append(relays["third"])
            nodes = cluster.fetch_value("SHOW mpp.data_nodes")
            nodes = nodes.replace("data1=127.0.0.1", "data1=127.0.0.4")
            cluster.execute(f"ALTER SYSTEM SET mpp.data_nodes = '{nodes}'", cluster.data_nodes[2])
        first_node_relays = relay_first_node(cluster)
        open_relays.extend(first_node_relays.values())
        relays.update(first_node_relays)
        if has_mirrors:
            with contextlib.suppress(TimeoutError):
                wait_for_balance(cluster)
        # The first repartition connects the data nodes.
        retry_write(cluster)
        relays["coordinator"].chunk_delay = chunk_delay

        def is_avoided():
            cluster.execute("SELECT count(*) FROM links")
            return "index 0: slow" in cluster.coordinator.read_log()

        # On an overloaded machine, the other nodes can be as slow. The results must be the same.
        with contextlib.suppress(TimeoutError):
            wait_until(is_avoided, 30, (psycopg.OperationalError,))
        return cluster, relays

    yield start
    for relay in open_relays:
        relay.close()


def cut_link(relay):
    relay.is_inbound_open.clear()
    relay.is_outbound_open.clear()


def retry_query(cluster, query, timeout=180):
    return wait_until(lambda: cluster.execute(query), timeout, (psycopg.OperationalError,))


def retry_write(cluster):
    """Repeats a repartitioning write until it succeeds, and checks the written rows."""
    statement = "DELETE FROM loads; INSERT INTO loads SELECT id - 1 FROM links"
    wait_until(lambda: cluster.execute(statement) == [], 180, (psycopg.OperationalError,))
    totals = retry_query(cluster, "SELECT count(*), sum(id) FROM loads")
    assert totals == [(ROW_COUNT, sum(range(ROW_COUNT)))]


def test_write_with_a_slow_leader(start_slow_cluster):
    cluster, relays = start_slow_cluster(2)
    cut_link(relays["data1"])
    retry_write(cluster)


def test_vacuum_with_a_slow_leader(start_slow_cluster):
    cluster, relays = start_slow_cluster(2)
    cut_link(relays["data1"])
    assert retry_query(cluster, JOIN_QUERY) == [(ROW_COUNT - 1,)]
    # The adoption of merges across the link would take more than four times mpp.peer_timeout.
    session = cluster.connect(options="-c statement_timeout=15s")
    wait_until(lambda: session.execute("VACUUM links"), 180, (psycopg.OperationalError,))


def test_statements_beside_a_slow_third_node(start_slow_cluster):
    cluster, relays = start_slow_cluster(3)
    leader_query = "SELECT 1 FROM mpp.shards WHERE node = 'data0' AND is_leader"
    # An overloaded machine can prevent the eviction.
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not cluster.execute(leader_query), 30)
    cut_link(relays["third"])
    assert retry_query(cluster, JOIN_QUERY) == [(ROW_COUNT - 1,)]
    retry_write(cluster)


# Not strict, because load raises the time after which a node is silent.
@pytest.mark.xfail(strict=False, reason="each late probe restarts the confirmation of the cut")
def test_link_that_one_end_reports_beside_late_probes(start_slow_cluster):
    cluster, relays = start_slow_cluster(3, chunk_delay=0.3, has_mirrors=False)
    relays["data1"].reject_connections()
    assert retry_query(cluster, JOIN_QUERY, 20) == [(ROW_COUNT - 1,)]
