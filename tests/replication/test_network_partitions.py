"""Links that silently stop delivering in one direction or both."""

import time

import psycopg
import pytest

from harness import wait_until
from harness.accounts import create_accounts, make_balance_query
from harness.explain import explain, find_nodes
from harness.relay import relay_first_node
from history.runs import check_recording, record_in_background

BALANCE = make_balance_query()
DEPOSIT = "UPDATE accounts SET balance = balance + 1"
# The optimizer would join a small table on the coordinator.
LINK_COUNT = 200_000
REPARTITIONING_QUERY = "SELECT count(*) FROM links a JOIN links b ON a.id = b.next_id"
ROUTING_LOAD = "COPY loads FROM PROGRAM 'seq 900000'"
PEER_TIMEOUT = 2
DIRECTIONS = ["inbound", "outbound", "both"]
# The addresses at which the coordinator and data1 reach data0.


@pytest.fixture(scope="module")
def relayed_cluster(start_module_cluster):
    cluster = start_module_cluster(2, {"mpp.peer_timeout": f"{PEER_TIMEOUT}s"})
    relays = relay_first_node(cluster)
    cluster.execute(
        "CREATE TABLE links WITH (mpp.distributed_by = 'id') AS"
        f" SELECT id, id + 1 AS next_id FROM generate_series(0, {LINK_COUNT}) id"
    )
    cluster.execute("CREATE TABLE loads (id int) WITH (mpp.distributed_by = 'id')")
    yield cluster, relays
    for relay in relays.values():
        relay.close()


@pytest.fixture
def relays(relayed_cluster):
    return relayed_cluster[1]


@pytest.fixture
def cluster(relayed_cluster, relays):
    cluster = relayed_cluster[0]
    cluster.wait_until_available()
    create_accounts(cluster)
    yield cluster
    for relay in relays.values():
        relay.heal_partition()
    cluster.close_connections()


def cut_link(relay, direction):
    if direction != "outbound":
        relay.is_inbound_open.clear()
    if direction != "inbound":
        relay.is_outbound_open.clear()


def wait_for_result(cluster, query):
    return wait_until(lambda: cluster.execute(query), ignored_errors=(psycopg.OperationalError,))


@pytest.mark.parametrize("direction", DIRECTIONS)
def test_node_that_is_cut_off_from_the_coordinator(cluster, relays, direction):
    cut_link(relays["coordinator"], direction)
    with pytest.raises(psycopg.OperationalError, match="data0"):
        cluster.execute(DEPOSIT)
    wait_until(lambda: cluster.execute("SELECT 1 FROM mpp.nodes WHERE state = 'down'"))
    connection = cluster.connect()
    committed_count = 0
    for account_id in range(1, 13):
        try:
            connection.execute(f"{DEPOSIT} WHERE id = {account_id}")
            committed_count += 1
        except psycopg.OperationalError as error:
            assert "data0" in str(error)
    assert 0 < committed_count < 12
    relays["coordinator"].heal_partition()
    assert wait_for_result(cluster, "SELECT sum(balance) FROM accounts") == [(committed_count,)]


@pytest.mark.parametrize("direction", DIRECTIONS)
def test_nodes_that_are_cut_off_from_each_other(cluster, relays, direction):
    assert wait_for_result(cluster, REPARTITIONING_QUERY) == [(LINK_COUNT,)]
    assert find_nodes(explain(cluster.connect(), REPARTITIONING_QUERY), "Repartition")
    cut_link(relays["data1"], direction)
    # A load always needs the link. The first loses its connection, and the second finds none.
    for _ in range(2):
        with pytest.raises(psycopg.OperationalError, match="data[01]"):
            cluster.execute(ROUTING_LOAD)
    # The query runs on the coordinator once that has noticed the cut.
    assert wait_for_result(cluster, REPARTITIONING_QUERY) == [(LINK_COUNT,)]
    # The coordinator cannot write the files of the nodes, so this error is a temporary one too.
    program = "cat > /dev/null # {export_id} {node_index}"
    rows = "SELECT a.id FROM links a JOIN links b ON a.id = b.next_id"
    with pytest.raises(psycopg.OperationalError, match="data[01]"):
        cluster.execute(f"COPY ({rows}) TO PROGRAM '{program}' (ON_NODES)")
    cluster.execute(DEPOSIT)
    assert cluster.fetch_value(BALANCE) == 1
    relays["data1"].heal_partition()
    wait_until(
        lambda: cluster.execute(ROUTING_LOAD) == [], ignored_errors=(psycopg.OperationalError,)
    )
    assert wait_for_result(cluster, REPARTITIONING_QUERY) == [(LINK_COUNT,)]


def test_history_under_one_way_partitions(cluster, relays):
    with record_in_background(cluster, duration=16) as path:
        for relay in relays.values():
            for direction in DIRECTIONS[:2]:
                time.sleep(1)
                cut_link(relay, direction)
                time.sleep(1.4 * PEER_TIMEOUT)
                relay.heal_partition()
    history, violations = check_recording(path)
    assert violations == set()
    assert any("data0" in failure.message for failure in history.failures)


@pytest.mark.parametrize("pushdown", ["on", "off"])
@pytest.mark.parametrize("has_subpartitions", [False, True])
def test_partition_with_several_referencing_tables_is_detached(oracle, pushdown, has_subpartitions):
    subpartitions = """PARTITION BY HASH (id);
        CREATE TABLE even PARTITION OF old_orders FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE odd PARTITION OF old_orders FOR VALUES WITH (MODULUS 2, REMAINDER 1)"""
    oracle.execute(f"""
        SET mpp.enable_query_pushdown = {pushdown};
        CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE new_orders PARTITION OF orders FOR VALUES FROM (100) TO (200);
        CREATE TABLE old_orders PARTITION OF orders FOR VALUES FROM (0) TO (100)
            {subpartitions * has_subpartitions};
        CREATE TABLE lines (id int REFERENCES orders);
        CREATE TABLE payments (id int REFERENCES orders);
        INSERT INTO orders SELECT generate_series(0, 199);
        INSERT INTO lines SELECT generate_series(100, 199)""")
    detachment = "ALTER TABLE orders DETACH PARTITION old_orders"
    for table in ("lines", "payments"):
        oracle.execute(f"BEGIN; INSERT INTO {table} VALUES (7)")
        assert oracle.assert_same_error(detachment) == "23503"
        oracle.execute("ROLLBACK")
    oracle.execute(f"BEGIN; INSERT INTO payments VALUES (107); {detachment}; COMMIT")
    oracle.assert_same_result("SELECT * FROM orders JOIN payments USING (id)")
