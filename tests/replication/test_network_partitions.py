"""Links that silently stop delivering in one direction or both."""

import re
import time
from contextlib import ExitStack

import psycopg
import pytest

from harness import wait_until
from harness.accounts import create_accounts, make_balance_query, run_in_background
from harness.explain import explain, find_nodes
from harness.relay import relay_first_node
from history.runs import check_recording, record_in_background

BALANCE = make_balance_query()
DEPOSIT = "UPDATE accounts SET balance = balance + 1"
# The optimizer would join a small table on the coordinator.
LINK_COUNT = 200_000
REPARTITIONING_QUERY = "SELECT count(*) FROM links a JOIN links b ON a.id = b.next_id"
LOAD_ROW_COUNT = 900_000
ROUTING_LOAD = f"COPY loads FROM PROGRAM 'seq {LOAD_ROW_COUNT}'"
LOAD_LINES = "".join(f"{number}\n" for number in range(LOAD_ROW_COUNT))
LOAD_TOTALS = "SELECT count(*), sum(id) FROM loads"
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


def check_link_error(error):
    assert error.sqlstate == "08006", error
    assert re.search("data[01]", str(error))


def try_query_beside_cut_link(cluster):
    """Returns whether the query succeeds. It may fail only with the error of a cut link."""
    try:
        assert cluster.execute(REPARTITIONING_QUERY) == [(LINK_COUNT,)]
        return True
    except psycopg.OperationalError as error:
        check_link_error(error)
        return False


def is_load_parallel(cluster):
    """Returns whether the data nodes parse and route the rows of a load, which is rolled back."""
    notices = []
    with cluster.connect() as connection, connection.transaction(force_rollback=True):
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        connection.execute(f"SET client_min_messages = debug1; {ROUTING_LOAD}")
    return any(re.match("COPY loaded [1-9]", notice) for notice in notices)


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
    wait_until(lambda: is_load_parallel(cluster), ignored_errors=(psycopg.OperationalError,))
    cluster.execute("TRUNCATE loads")
    # This load has its plan before the cut, however soon the coordinator notices that.
    with ExitStack() as open_load:
        copy = open_load.enter_context(cluster.connect().cursor().copy("COPY loads FROM STDIN"))

        def has_routed_rows():
            copy.write(LOAD_LINES)
            return cluster.fetch_value("SELECT sum(tuples_processed) FROM pg_stat_progress_copy")

        wait_until(has_routed_rows)
        cut_link(relays["data1"], direction)
        first_query = run_in_background(try_query_beside_cut_link, cluster)
        with pytest.raises(psycopg.OperationalError) as load_error, open_load.pop_all():
            copy.write(LOAD_LINES)
    check_link_error(load_error.value)
    first_query.result()

    # Later ones find no connection, until the coordinator has noticed the cut and loads the rows.
    def try_load():
        try:
            return cluster.execute(ROUTING_LOAD) == []
        except psycopg.OperationalError as error:
            check_link_error(error)
            assert cluster.execute(LOAD_TOTALS) == [(0, None)]
            return False

    assert cluster.execute(LOAD_TOTALS) == [(0, None)]
    wait_until(try_load)
    expected_totals = [(LOAD_ROW_COUNT, sum(range(LOAD_ROW_COUNT + 1)))]
    assert cluster.execute(LOAD_TOTALS) == expected_totals
    wait_until(lambda: try_query_beside_cut_link(cluster))
    cluster.execute(DEPOSIT)
    assert cluster.fetch_value(BALANCE) == 1
    relays["data1"].heal_partition()
    wait_until(lambda: is_load_parallel(cluster), ignored_errors=(psycopg.OperationalError,))
    assert cluster.execute(LOAD_TOTALS) == expected_totals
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
