"""Queries that read a copy and its difference, checked against PostgreSQL."""

from collections import Counter

import pytest

from harness.derived_storage import wait_for_older_transactions
from harness.explain import (
    count_row_groups,
    explain,
    find_nodes,
    iterate_nodes,
    set_estimated_row_counts,
)
from harness.oracle import Oracle

SCHEMA = """
CREATE TABLE accounts (id integer PRIMARY KEY, tier integer) WITH (mpp.distributed_by = 'id');
CREATE TABLE orders (id bigint PRIMARY KEY, account_id integer, day date, amount numeric(8, 2),
    code text, note text) WITH (mpp.distributed_by = 'id', mpp.order_by = 'day');
INSERT INTO accounts SELECT n, n % 5 FROM generate_series(1, 5000) n;
INSERT INTO orders SELECT n, nullif(n * 7 % 5003, 7), DATE '2020-01-01' + n / 20, n % 11 + 1,
    md5(n::text), 'note ' || n FROM generate_series(1, 20000) n;
ANALYZE accounts, orders
"""
CHANGES = """
INSERT INTO orders SELECT n, nullif(n % 6000, 9), DATE '2020-01-01' + n % 1500, n % 13 + 1,
    md5(n::text), 'new' FROM generate_series(20001, 21000) n;
UPDATE orders SET account_id = account_id + 1, code = 'moved' WHERE id % 97 = 0;
UPDATE orders SET amount = 500, note = 'changed' WHERE id IN (5, 20005);
DELETE FROM orders WHERE id % 89 = 0 OR id > 20990 OR id < 3
"""
JOIN_QUERY = (
    "SELECT tier, count(*), sum(amount) FROM orders o JOIN accounts a ON a.id = account_id"
    " GROUP BY 1"
)
COVERED_QUERIES = [
    JOIN_QUERY,
    "SELECT count(*) FROM orders",
    "SELECT id, account_id, day, amount FROM orders",
    "SELECT account_id, sum(amount) FROM orders WHERE day >= '2021-01-01' GROUP BY 1",
    "SELECT day, count(DISTINCT account_id) FROM orders GROUP BY 1",
    "SELECT id, amount FROM orders WHERE account_id = 680",
    "SELECT id FROM orders WHERE account_id IN (35, 679, 680, 2005) OR account_id IS NULL",
    "SELECT id FROM orders ORDER BY id LIMIT 2",
    "SELECT min(id), max(id), max(day) FROM orders",
    "SELECT sum(amount) FROM orders WHERE account_id IN (SELECT id FROM accounts WHERE tier = 1)",
    "SELECT a.id, o.id FROM accounts a FULL JOIN orders o ON a.id = account_id AND amount > 10",
    "SELECT count(*) FROM orders a JOIN orders b USING (account_id) WHERE a.day < b.day",
    "WITH totals AS (SELECT account_id, sum(amount) total FROM orders GROUP BY 1)"
    " SELECT * FROM totals WHERE total > (SELECT 2 * avg(total) FROM totals)",
    "SELECT id FROM orders WHERE amount = 500 UNION ALL SELECT id FROM accounts WHERE id < 5",
    "SELECT o.id FROM orders o JOIN accounts a ON a.id = account_id WHERE tier = 9",
]
LOOKUP_QUERIES = [
    *(f"SELECT * FROM orders WHERE code = md5('{key}')" for key in (4, 5, 89, 97, 20005, 20995)),
    "SELECT note FROM orders WHERE code = 'moved' AND amount > 3",
    "SELECT * FROM orders WHERE code IN (md5('4'), md5('89'), md5('20005'), NULL)",
    "SELECT tier, note FROM orders JOIN accounts a ON a.id = account_id WHERE code = md5('5')",
]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(4, has_mirrors=True)


def create_orders(oracle):
    oracle.execute(SCHEMA)
    create_copies(oracle.mpp)


def create_copies(connection):
    connection.execute(
        "CREATE INDEX by_account ON orders USING mpp_copy (account_id) INCLUDE (day, amount)"
        " WITH (order_by = 'day')"
    )
    connection.execute("CREATE INDEX by_code ON orders USING mpp_copy (code)")


def get_property(connection, query, name="Derived Tables", options=""):
    nodes = iterate_nodes(explain(connection, query, options))
    return next((node[name] for node in nodes if name in node), None)


def check_queries(oracle, queries, copy_name):
    for query in queries:
        assert get_property(oracle.mpp, query, options=", ANALYZE") == copy_name, query
        oracle.assert_same_result(query)


def check_around_changes(oracle, changes, queries, copy_name):
    """No worker can apply the changes to the copy before they are committed."""
    oracle.mpp.execute("SET mpp.force_view_rewrite = on")
    check_queries(oracle, queries, copy_name)
    oracle.execute("BEGIN")
    oracle.execute(changes)
    check_queries(oracle, queries, copy_name)
    oracle.execute("COMMIT")
    check_queries(oracle, queries, copy_name)
    oracle.mpp.execute("SELECT mpp.advance_view(%s::regclass)", [copy_name])
    check_queries(oracle, queries, copy_name)


@pytest.mark.parametrize("consolidated_node_count", [0, 2])
def test_covered_queries(oracle, consolidated_node_count):
    create_orders(oracle)
    oracle.mpp.execute(f"SET mpp.consolidated_node_count = {consolidated_node_count}")
    oracle.mpp.execute("DROP INDEX by_code")
    check_around_changes(oracle, CHANGES, COVERED_QUERIES, "by_account")


@pytest.mark.parametrize("pushdown", ["on", "off"])
def test_lookups(oracle, pushdown):
    create_orders(oracle)
    oracle.mpp.execute(f"SET mpp.enable_query_pushdown = {pushdown}")
    check_around_changes(oracle, CHANGES, LOOKUP_QUERIES, "by_code")


@pytest.mark.parametrize("node_count", [1, 2])
def test_clusters_without_a_relay(start_cluster, node_count):
    with start_cluster(node_count).connect() as connection:
        connection.execute(SCHEMA)
        create_copies(connection)
        connection.execute("SET mpp.force_view_rewrite = on; BEGIN")
        connection.execute(CHANGES)
        for query in COVERED_QUERIES + LOOKUP_QUERIES:
            connection.execute("SET mpp.enable_view_rewrite = off")
            expected_rows = Counter(connection.execute(query))
            connection.execute("SET mpp.enable_view_rewrite = on")
            assert get_property(connection, query, options=", ANALYZE"), query
            assert Counter(connection.execute(query)) == expected_rows, query


def test_lookup_with_parameters(oracle):
    create_orders(oracle)
    set_estimated_row_counts(oracle.mpp, {"orders": 1e7})
    oracle.execute("SET plan_cache_mode = force_generic_plan")
    oracle.execute("PREPARE one AS SELECT * FROM orders WHERE code = $1")
    oracle.execute("PREPARE many AS SELECT * FROM orders WHERE code = ANY ($1)")
    queries = ["EXECUTE one(md5('7'))", "EXECUTE many(ARRAY[md5('7'), md5('8')])"]
    check_queries(oracle, queries, "by_code")


def test_a_lookup_reads_few_row_groups_if_keys_share_a_prefix(connection):
    connection.execute("CREATE TABLE items (id integer PRIMARY KEY, code text, size integer)")
    connection.execute(
        "INSERT INTO items SELECT n, 'https://example.com/' || n * 7 % 600011, n"
        " FROM generate_series(1, 600000) n"
    )
    connection.execute("CREATE INDEX ON items USING mpp_copy (code)")
    connection.execute("SET mpp.force_view_rewrite = on")
    query = "SELECT size FROM items WHERE code = 'https://example.com/700'"
    assert connection.execute(query).fetchall() == [(100,)]
    assert count_row_groups(connection, query)[0] <= 20


def test_choice_by_cost(oracle):
    create_orders(oracle)
    connection = oracle.mpp
    wait_for_older_transactions(connection)
    connection.execute("SELECT mpp.advance_view('by_account')")
    set_estimated_row_counts(connection, {"orders": 1e8, "accounts": 2e7})
    for query in (JOIN_QUERY, "SELECT count(DISTINCT account_id) FROM orders"):
        assert get_property(connection, query) == "by_account"
        # Only a change scan's rows are relayed, since the log shows that none are pending.
        for setting, expected_senders in (("off", [1]), ("on", [])):
            connection.execute(f"SET mpp.enable_change_log = {setting}")
            repartitions = find_nodes(explain(connection, query), "Repartition")
            assert [node["Senders"] for node in repartitions] == expected_senders
    assert get_property(connection, "SELECT sum(amount) FROM orders") is None
    assert get_property(connection, "SELECT note FROM orders WHERE code > '1'") is None
    assert get_property(connection, "SELECT code FROM orders WHERE id IN (1, 2)") is None
    rejections = get_property(connection, "SELECT max(day) FROM orders", "Rejected Derived Tables")
    assert rejections == "by_account (another plan is cheaper), by_code (it lacks a column)"

    connection.execute("DROP INDEX by_account")
    connection.execute(
        "CREATE INDEX sorted ON orders USING mpp_copy (account_id) INCLUDE (day, amount)"
    )
    query = "SELECT account_id, sum(amount) FROM orders WHERE {} GROUP BY 1"
    assert get_property(connection, query.format("day = '2021-01-01'")) is None
    assert get_property(connection, query.format("account_id < 50")) == "sorted"


def test_bounds_filters_include_the_difference(oracle):
    create_orders(oracle)
    oracle.execute(
        "CREATE TABLE payments AS SELECT -n id, n order_id FROM generate_series(1, 21000) n"
    )
    oracle.execute("INSERT INTO accounts VALUES (9000, 1); ANALYZE payments")
    set_estimated_row_counts(oracle.mpp, {"orders": 1e8, "accounts": 5e6, "payments": 5e6})
    queries = [
        f"SELECT count(p.id) FROM orders o LEFT JOIN {join} WHERE day >= '2022-01-01'"
        for join in (
            "payments p ON order_id = o.id",
            "(SELECT id FROM accounts GROUP BY id, tier) p ON p.id = account_id",
        )
    ]
    changes = "INSERT INTO orders VALUES (20500, 9000, '2023-01-01')"
    check_around_changes(oracle, changes, queries, "by_account")


def test_an_old_snapshot_reads_its_own_rows(oracle, connect, connect_reference):
    create_orders(oracle)
    reader = Oracle(connect(), connect_reference())
    reader.mpp.execute("SET mpp.force_view_rewrite = on")
    oracle.execute("DELETE FROM orders WHERE id % 100 = 0")
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    reader.assert_same_result("SELECT count(*) FROM accounts")
    oracle.execute(CHANGES)
    oracle.mpp.execute("SELECT mpp.advance_view('by_account')")
    reader.execute("INSERT INTO orders VALUES (89, 3, '2020-01-01', 77)")
    check_queries(reader, [JOIN_QUERY], "by_account")
    reader.execute("ROLLBACK")


def test_a_filter_does_not_fail_on_deleted_rows(oracle):
    create_orders(oracle)
    oracle.mpp.execute("SET mpp.force_view_rewrite = on")
    query = "SELECT count(*) FROM orders WHERE 20 / (amount - 3) > 3"
    assert oracle.assert_same_error(query) == "22012"
    oracle.execute("BEGIN; DELETE FROM orders WHERE amount = 3")
    check_queries(oracle, [query], "by_account")
    oracle.execute("ROLLBACK")


def test_writes_and_row_locks(oracle):
    create_orders(oracle)
    oracle.mpp.execute("SET mpp.force_view_rewrite = on")
    oracle.execute("BEGIN")
    oracle.execute(CHANGES)
    statements = {
        "SELECT amount FROM orders WHERE account_id = 35 FOR UPDATE": None,
        "DELETE FROM orders WHERE account_id = 35": None,
        "INSERT INTO orders SELECT -id, account_id, day FROM orders": "by_account",
        "UPDATE accounts a SET tier = total FROM (SELECT account_id, count(*) total FROM orders"
        " GROUP BY 1) o WHERE account_id = a.id": "by_account",
    }
    for statement, copy_name in statements.items():
        assert get_property(oracle.mpp, statement) == copy_name, statement
        oracle.assert_same_result(statement)
    oracle.assert_same_result(JOIN_QUERY)
    oracle.execute("ROLLBACK")


def test_a_large_difference_restarts_on_the_table(connection):
    connection.execute("CREATE TABLE items (id integer PRIMARY KEY, kind integer)")
    connection.execute("CREATE INDEX by_kind ON items USING mpp_copy (kind)")
    connection.execute("SET mpp.force_view_rewrite = on")
    query = "SELECT count(*), count(DISTINCT kind) FROM items"
    with connection.transaction(force_rollback=True):
        connection.execute("INSERT INTO items SELECT n, n FROM generate_series(1, 1100) n")
        connection.execute(
            "INSERT INTO items SELECT a.id * 2000 + b.id, b.id FROM items a, items b"
        )
        assert get_property(connection, query) == "by_kind"
        assert get_property(connection, query, options=", ANALYZE") is None
        assert connection.execute(query).fetchall() == [(1100 * 1101, 1100)]


@pytest.mark.parametrize(
    ("definition", "identity"),
    [
        ("id text PRIMARY KEY)", "'key ' || n"),
        ("id uuid PRIMARY KEY)", "md5(n::text)::uuid"),
        ("id numeric PRIMARY KEY)", "CASE n WHEN 7 THEN 'NaN' ELSE n / 8.0 END"),
        ("id bigint PRIMARY KEY)", "hashtextextended(n::text, 0)"),
        ("id integer, PRIMARY KEY (id, kind))", "n / 50"),
        ("id integer PRIMARY KEY) WITH (mpp.replicated)", "n"),
        ("id integer) WITH (mpp.distributed_by = 'id')", "nullif(n % 9, 0)"),
    ],
    ids=["text", "uuid", "numeric", "sparse", "composite", "replicated", "keyless"],
)
def test_kinds_of_identity(oracle, definition, identity):
    oracle.execute(f"CREATE TABLE items (kind integer, size integer, note text, {definition}")
    insertion = f"INSERT INTO items SELECT n % 50, n, 'note', {identity} FROM generate_series"
    oracle.execute(f"{insertion}(1, 3000) n")
    oracle.mpp.execute("CREATE INDEX by_kind ON items USING mpp_copy (kind) INCLUDE (size)")
    changes = (
        f"{insertion}(3001, 3100) n; DELETE FROM items WHERE size % 7 = 0;"
        " UPDATE items SET size = -size WHERE size % 11 = 0"
    )
    queries = ["SELECT id, kind, size FROM items", "SELECT * FROM items WHERE kind IN (7, 11)"]
    check_around_changes(oracle, changes, queries, "by_kind")


@pytest.mark.parametrize("partition_count", [3, 12])
def test_partitioned_source(oracle, partition_count):
    oracle.execute(
        "CREATE TABLE items (id integer, part integer, kind integer, note text,"
        " PRIMARY KEY (id, part)) PARTITION BY LIST (part) WITH (mpp.distributed_by = 'id')"
    )
    for part in range(1, partition_count):
        oracle.execute(f"CREATE TABLE items_{part} PARTITION OF items FOR VALUES IN ({part})")
    oracle.execute(
        "CREATE TABLE items_0 (note text, kind integer, part integer NOT NULL, id integer NOT NULL)"
        " WITH (mpp.distributed_by = 'id');"
        " ALTER TABLE items ATTACH PARTITION items_0 FOR VALUES IN (0);"
        f" INSERT INTO items SELECT n / 20, n % {partition_count}, n % 7, 'note'"
        f" FROM generate_series(1, 3000) n WHERE n % 20 < {partition_count}"
    )
    oracle.mpp.execute("CREATE INDEX by_kind ON items USING mpp_copy (kind)")
    changes = (
        "CREATE TABLE items_new PARTITION OF items FOR VALUES IN (99);"
        " UPDATE items SET part = 99 WHERE part = 1 AND kind = 3;"
        " UPDATE items SET kind = 3 WHERE id % 9 = 0; DELETE FROM items WHERE kind = 5"
    )
    queries = [
        "SELECT kind, count(*), sum(id) FROM items WHERE id > 4 GROUP BY 1",
        "SELECT id, kind FROM items WHERE part = 0",
        "SELECT id FROM items WHERE part = 0 UNION ALL SELECT id FROM items WHERE part IN (0, 1)",
        "SELECT * FROM items WHERE kind = 3",
    ]
    check_around_changes(oracle, changes, queries, "by_kind")
