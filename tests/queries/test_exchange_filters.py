"""Filters that cross exchanges, and repartitions to few nodes, checked against PostgreSQL."""

import random

import pytest

from harness.explain import set_estimated_row_counts

CLUSTER_SIZE = 9
SCHEMA = """
CREATE TABLE accounts (id integer PRIMARY KEY, name text NOT NULL, tier integer)
    WITH (mpp.distributed_by = 'id');
CREATE TABLE orders (id integer PRIMARY KEY, day integer, account_id integer, amount integer)
    WITH (mpp.distributed_by = 'id', mpp.order_by = 'day');
CREATE TABLE refunds (id integer, order_id bigint, amount integer) WITH (mpp.distributed_by = 'id');
INSERT INTO accounts SELECT n, 'account ' || n, n % 5 FROM generate_series(1, 1000) n;
INSERT INTO orders SELECT n, n / 100, n % 1000 + 1, n % 7 FROM generate_series(1, 10000) n;
INSERT INTO refunds SELECT n, nullif(n * 5, 1500), n FROM generate_series(1, 2000) n;
ANALYZE accounts, orders, refunds
"""
STATED_ROW_COUNTS = {"accounts": 1e6, "orders": 1e9, "refunds": 5e7}
REFUND_QUERY = (
    "SELECT count(*), sum(o.amount), sum(r.amount) FROM orders o {} JOIN refunds r"
    " ON r.order_id = o.id WHERE o.day >= {} AND o.day < {}"
)
ACCOUNT_QUERY = (
    "SELECT a.id, a.name, sum(o.amount) FROM orders o JOIN accounts a ON a.id = o.account_id"
    " WHERE a.tier = {} GROUP BY 1, 2"
)


def state_distinct_count(connection, order_column, distinct_count):
    connection.execute(
        "SELECT pg_restore_attribute_stats('schemaname', current_schema::text, 'relname', 'orders',"
        " 'attname', %s::text, 'inherited', false, 'n_distinct', %s::real)",
        [order_column, distinct_count],
    )


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(CLUSTER_SIZE)


@pytest.fixture
def explain(oracle, connection):
    """explain(query) runs the query once for its plan nodes, and then checks its result."""
    for statement in SCHEMA.split(";"):
        oracle.execute(statement)
    set_estimated_row_counts(connection, STATED_ROW_COUNTS)
    state_distinct_count(connection, "account_id", 1e6)

    def list_nodes(node):
        return [node] + [n for child in node.get("Plans", []) for n in list_nodes(child)]

    def explain(query):
        plan = connection.execute(f"EXPLAIN (ANALYZE, FORMAT JSON) {query}").fetchone()[0][0]
        oracle.assert_same_result(query)
        return list_nodes(plan["Plan"]["Distributed Plan"])

    return explain


def get_repartition(nodes):
    (node,) = [node for node in nodes if node["Node Type"] == "Repartition"]
    return node


def count_scanned_rows(nodes, table):
    return sum(node["Actual Rows"] for node in nodes if node.get("Relation Name") == table)


@pytest.mark.parametrize("join_type", ["INNER", "LEFT"])
def test_probe_key_bounds_filter_a_repartitioned_build_side(explain, oracle, join_type):
    def count_sent_rows(first_day, end_day):
        nodes = explain(REFUND_QUERY.format(join_type, first_day, end_day))
        return get_repartition(nodes)["Actual Rows"]

    # Orders 1000 to 1999 have 200 refunds, of which one has a NULL key.
    assert count_sent_rows(10, 20) == 199
    oracle.execute("UPDATE orders SET amount = 100 WHERE id IN (5, 1005, 9995)")
    assert count_sent_rows(10, 20) == 199
    oracle.execute("UPDATE orders SET day = 15 WHERE id = 3000")
    assert count_sent_rows(10, 20) == 400
    oracle.execute("DELETE FROM orders WHERE day BETWEEN 10 AND 19")
    assert count_sent_rows(10, 20) == 0


def test_probe_key_bounds_keep_the_unmatched_rows_of_a_full_join(explain):
    explain(
        "SELECT count(*), sum(r.amount) FROM (SELECT * FROM orders WHERE day BETWEEN 10 AND 19) o"
        " FULL JOIN refunds r ON r.order_id = o.id"
    )


@pytest.mark.parametrize("receiver_count", [2, 4, CLUSTER_SIZE])
def test_a_remote_filter_is_cached_until_its_dimension_changes(explain, oracle, receiver_count):
    oracle.mpp.execute(f"SET mpp.consolidated_node_count = {receiver_count}")

    def measure(tier=1):
        nodes = explain(ACCOUNT_QUERY.format(tier))
        assert get_repartition(nodes)["Receivers"] == receiver_count
        return count_scanned_rows(nodes, "orders"), get_repartition(nodes)["Sent Bytes"]

    row_count, uncached_bytes = measure()
    assert row_count == 2000
    row_count, cached_bytes = measure()
    assert row_count == 2000
    assert cached_bytes < uncached_bytes
    assert measure(tier=2)[0] == 2000
    oracle.execute("UPDATE accounts SET tier = 1 WHERE id = 500")
    assert measure()[0] == 2010
    oracle.execute("BEGIN")
    oracle.execute("UPDATE accounts SET tier = 1 WHERE id = 600")
    assert measure()[0] == 2020
    oracle.execute("ROLLBACK")
    assert measure()[0] == 2010
    # These accounts are on all nodes, including those that receive no rows.
    for index in range(1, 31):
        oracle.execute(f"UPDATE accounts SET tier = 1 WHERE id = {5 * index}")
        assert measure()[0] == 2010 + 10 * index


def test_a_consolidated_build_side_is_cached_with_all_its_rows(explain, connection):
    connection.execute("SET mpp.consolidated_node_count = 4")
    keys = ", ".join(f"({key})" for key in range(1, 500, 5))
    explain(f"SELECT * FROM ({ACCOUNT_QUERY.format(1)}) t JOIN (VALUES {keys}) v (id) USING (id)")
    assert count_scanned_rows(explain(ACCOUNT_QUERY.format(1)), "orders") == 2000


def test_a_filtered_build_side_is_not_cached(explain):
    # The keys of the upper join filter the scan of accounts, which yields the remote filter.
    keys = ", ".join(f"({key})" for key in range(1, 500, 5))
    nodes = explain(
        f"SELECT * FROM ({ACCOUNT_QUERY.format(1)}) t JOIN (VALUES {keys}) v (id) USING (id)"
    )
    assert count_scanned_rows(nodes, "accounts") == 100
    assert count_scanned_rows(nodes, "orders") == 1000
    assert count_scanned_rows(explain(ACCOUNT_QUERY.format(1)), "orders") == 2000


def test_random_key_lists_use_only_the_nodes_of_their_keys(explain, oracle):
    oracle.execute(
        "CREATE TABLE pairs (id smallint, name text) WITH (mpp.distributed_by = 'name, id')"
    )
    oracle.execute("INSERT INTO pairs SELECT n / 3, n % 3 FROM generate_series(1, 3000) n")
    oracle.execute("CREATE TABLE tiers (tier int) WITH (mpp.replicated = true)")
    oracle.execute("INSERT INTO tiers VALUES (1), (2), (7)")
    restricted_queries = [
        "SELECT count(*), sum(amount) FROM orders WHERE id IN ({0})",
        "SELECT count(*) FROM orders WHERE id IN ({0}, NULL)",
        "SELECT count(*) FROM pairs WHERE id IN ({0}) AND name IN ('0', '2')",
        "SELECT id, name FROM accounts WHERE id IN ({0}) ORDER BY name LIMIT 2",
        "SELECT id FROM accounts JOIN tiers USING (tier) WHERE id IN ({0})",
    ]
    other_queries = [
        "SELECT count(*) FROM orders WHERE id = ANY ('{{{0}, 5000000000}}'::bigint[])",
        "SELECT count(*) FROM orders WHERE id NOT IN ({0})",
        "SELECT count(*) FROM pairs WHERE id IN ({0})",
        "SELECT name, amount FROM accounts JOIN orders USING (id) WHERE id IN ({0})",
        "SELECT count(*) FROM orders JOIN accounts a ON a.id = account_id WHERE a.id IN ({0})",
        "SELECT name FROM orders o JOIN accounts a ON a.id = account_id WHERE o.id IN ({0})",
        "SELECT t.tier, id FROM tiers t LEFT JOIN accounts a ON a.tier = t.tier AND id IN ({0})",
        "SELECT id FROM orders WHERE id IN ({0}) UNION ALL SELECT tier FROM tiers",
        "SELECT id FROM orders WHERE id IN ({0}) UNION ALL SELECT id FROM accounts WHERE id = 5",
        "SELECT count(DISTINCT amount) FROM orders WHERE id IN ({0})",
    ]
    generator = random.Random(1)
    for _ in range(8):
        keys = ", ".join(map(str, generator.sample(range(1100), generator.randint(2, 4))))
        for query in restricted_queries:
            sender_counts = [node.get("Senders", 0) for node in explain(query.format(keys))]
            assert 0 < max(sender_counts) < CLUSTER_SIZE, query
        for query in other_queries:
            oracle.assert_same_result(query.format(keys))
        query = f"SELECT id::text FROM orders WHERE id IN ({keys}) ORDER BY 1"
        with oracle.mpp.cursor().copy(f"COPY ({query}) TO STDOUT") as copy:
            copied_rows = list(copy.rows())
        assert copied_rows == oracle.mpp.execute(query).fetchall()


def test_few_groups_are_repartitioned_to_few_nodes(explain, connection):
    # About 80,000 partial groups: too many for the coordinator, and too few for all nodes.
    state_distinct_count(connection, "day", 1300)
    groups = "SELECT day, amount, count(*) AS n FROM orders GROUP BY 1, 2"
    assert get_repartition(explain(groups))["Receivers"] < CLUSTER_SIZE
    explain(f"SELECT * FROM ({groups}) g JOIN accounts a ON a.id = g.day")
    explain(f"{groups} ORDER BY 1, 2 LIMIT 3")


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE orders o SET amount = r.amount FROM refunds r WHERE r.order_id = o.id",
        "UPDATE refunds r SET id = -r.id FROM orders o WHERE r.order_id = o.id AND o.amount = 3",
        "DELETE FROM orders o USING refunds r WHERE r.order_id = o.id",
        "MERGE INTO orders o USING (SELECT * FROM refunds WHERE id <> 300) r"
        " ON o.id = 2 * r.order_id WHEN MATCHED THEN UPDATE SET amount = r.amount"
        " WHEN NOT MATCHED THEN INSERT VALUES (2 * r.order_id, 0, 1, r.amount)",
        "INSERT INTO refunds SELECT o.id, r.id, o.amount FROM orders o"
        " JOIN refunds r ON r.order_id = o.id",
    ],
    ids=["update", "update_key", "delete", "merge", "insert"],
)
@pytest.mark.usefixtures("explain")
def test_rows_of_a_consolidated_slice_are_written_on_their_own_nodes(oracle, statement):
    oracle.mpp.execute("SET mpp.consolidated_node_count = 2")
    plan = oracle.mpp.execute(f"EXPLAIN {statement}").fetchall()
    assert any("Consolidate" in line for (line,) in plan)
    oracle.execute(statement)
    # A row on another node than that of its key would have no match.
    oracle.mpp.execute("RESET mpp.consolidated_node_count")
    oracle.assert_same_result("SELECT * FROM orders o FULL JOIN refunds r ON r.id = o.id")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT account_id, sum(amount), min(label) FROM visits GROUP BY 1",
        "SELECT count(*), sum(v.amount) FROM visits v FULL JOIN orders o ON o.id = v.account_id",
    ],
    ids=["groups", "join"],
)
def test_rows_in_key_order_take_fewer_bytes(explain, oracle, query):
    oracle.execute("CREATE TABLE visits (account_id integer, amount integer, label text)")
    oracle.execute(
        "INSERT INTO visits SELECT nullif(n * 7919 % 1000003, 7919), n % 7, 'label ' || n % 3"
        " FROM generate_series(1, 100000) n"
    )
    oracle.execute("ANALYZE visits")
    set_estimated_row_counts(oracle.mpp, {"visits": 1e8})

    def measure_bytes(setting):
        oracle.mpp.execute(f"SET mpp.order_sent_rows = {setting}")
        return get_repartition(explain(query))["Sent Bytes"]

    assert measure_bytes("on") < 0.9 * measure_bytes("off")


@pytest.mark.parametrize("receiver_count", [4, CLUSTER_SIZE])
def test_relayed_exchanges_deliver_every_row(explain, oracle, receiver_count):
    oracle.mpp.execute("SET mpp.relay_receiver_count = 2")
    oracle.mpp.execute(f"SET mpp.consolidated_node_count = {receiver_count}")
    # Most nodes have no refund to join, and close their receivers early.
    sparse_join = REFUND_QUERY.format("", 0, 100) + " AND r.id = 7"
    # One receiver gets streams that are too long to be relayed.
    skewed_groups = (
        "SELECT account_id, count(DISTINCT text), max(text) FROM ("
        "SELECT least(account_id, 50) AS account_id, repeat(md5(id::text), 4) AS text FROM orders"
        ") AS o GROUP BY 1"
    )
    for query in (
        ACCOUNT_QUERY.format(1),
        REFUND_QUERY.format("LEFT", 10, 20),
        sparse_join,
        skewed_groups,
    ):
        assert "Repartition" in [node["Node Type"] for node in explain(query)]


def test_keys_filter_both_inputs_of_a_lower_join(explain):
    query = """
        SELECT id FROM accounts WHERE name = 'account 7' AND id IN (
            SELECT a.account_id FROM orders a {} JOIN orders b
                ON a.account_id = b.account_id AND a.amount <> b.amount)"""
    assert count_scanned_rows(explain(query.format("")), "orders") < 10000
    explain(query.format("LEFT"))
    explain(query.format("FULL"))


@pytest.mark.parametrize("join_type", ["LEFT", "RIGHT", "FULL"])
def test_join_condition_reduces_a_lower_outer_join(explain, join_type):
    lower_join = f"orders o {join_type} JOIN refunds r ON r.order_id = o.id"
    query = f"SELECT count(*), count(o.id), count(r.id) FROM {lower_join} "
    nodes = explain(query + "JOIN accounts a ON a.id = r.amount AND a.tier = o.amount")
    assert not any(kind in str(nodes) for kind in ("Left", "Right", "Full"))
    for upper_join in [
        "JOIN accounts a ON a.id = coalesce(r.amount, o.amount)",
        "LEFT JOIN accounts a ON a.id = r.amount",
        "RIGHT JOIN accounts a ON a.id = r.amount",
        "WHERE EXISTS (SELECT FROM accounts a WHERE a.id = r.amount)",
        "WHERE NOT EXISTS (SELECT FROM accounts a WHERE a.id = r.amount)",
    ]:
        explain(query + upper_join)
