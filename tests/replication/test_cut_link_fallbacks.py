"""A cut link stays unused beside a copy, mirrors or a slow node, once it has been noticed."""

import psycopg
import pytest

from harness import wait_until
from harness.derived_storage import list_read_derived_tables
from harness.relay import Relay, relay_first_node

ROW_COUNT = 200_000


@pytest.fixture
def start_relayed_cluster(start_cluster):
    open_relays = []

    def start(node_count, **options):
        cluster = start_cluster(node_count, **options)
        relays = relay_first_node(cluster)
        open_relays.extend(relays.values())
        cluster.execute(f"""
            CREATE TABLE links WITH (mpp.distributed_by = 'id') AS
                SELECT id, id + 1 AS next_id FROM generate_series(1, {ROW_COUNT}) id;
            CREATE TABLE loads (id int) WITH (mpp.distributed_by = 'id')""")
        return cluster, relays

    yield start
    for relay in open_relays:
        relay.close()


def cut_link(relay):
    relay.is_inbound_open.clear()
    relay.is_outbound_open.clear()


def retry_load(cluster, statement):
    """Repeats `statement`, which fails until the cut is noticed, and checks the loaded rows."""
    statement = f"TRUNCATE loads; {statement}"
    wait_until(lambda: cluster.execute(statement) == [], 180, (psycopg.OperationalError,))
    totals = cluster.execute("SELECT count(*), sum(id) FROM loads")
    assert totals == [(ROW_COUNT, sum(range(ROW_COUNT)))]


def test_query_on_the_key_of_a_copy(start_relayed_cluster):
    cluster, relays = start_relayed_cluster(2)
    cluster.execute("""
        CREATE TABLE parcels (id int PRIMARY KEY, customer_id int);
        INSERT INTO parcels SELECT id, id % 500000 FROM generate_series(1, 3000000) id""")
    cluster.execute("CREATE INDEX by_customer ON parcels USING mpp_copy (customer_id)")
    cluster.execute("ANALYZE")
    query = "SELECT count(*) FROM parcels WHERE customer_id = {}"
    assert list_read_derived_tables(cluster.connect(), query.format(1)) == ["by_customer"]
    cut_link(relays["data1"])
    retry_load(cluster, "INSERT INTO loads SELECT id - 1 FROM links")
    for customer_id in range(1, 6):
        assert cluster.execute(query.format(customer_id)) == [(6,)]


def test_load_on_nodes_with_mirrors(start_relayed_cluster):
    cluster, relays = start_relayed_cluster(3, has_mirrors=True)
    cut_link(relays["data1"])
    program = f"seq {{node_index}} {{node_count}} {ROW_COUNT - 1}"
    retry_load(cluster, f"COPY loads FROM PROGRAM '{program}' (ON_NODES)")


@pytest.mark.parametrize("break_link", [cut_link, Relay.reject_connections])
def test_link_of_a_slow_node(start_relayed_cluster, break_link):
    cluster, relays = start_relayed_cluster(3)
    relays["coordinator"].chunk_delay = 0.1

    def is_avoided():
        cluster.execute("SELECT count(*) FROM links")
        return "index 0: slow" in cluster.coordinator.read_log()

    wait_until(is_avoided, 180)
    break_link(relays["data1"])
    retry_load(cluster, "INSERT INTO loads SELECT id - 1 FROM links")
