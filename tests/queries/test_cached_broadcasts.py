"""Joins with a hashed table of which the data nodes cache a copy, checked against PostgreSQL."""

from functools import partial
from threading import Event

import pytest

from harness.accounts import run_in_background
from harness.explain import explain, find_nodes, set_estimated_row_counts
from harness.oracle import Oracle
from harness.waiting import wait_until

SCHEMA = """
CREATE TABLE accounts (id integer PRIMARY KEY, name text NOT NULL, tier integer)
    WITH (mpp.distributed_by = 'id');
CREATE TABLE orders (id integer PRIMARY KEY, account_id integer, payer_id integer, amount integer)
    WITH (mpp.distributed_by = 'id');
INSERT INTO accounts SELECT n, 'name ' || n % 7, nullif(n % 20, 19) FROM generate_series(1, 1000) n;
INSERT INTO orders SELECT n, nullif(n % 1050, 7), n % 997, n % 11
    FROM generate_series(1, 10000) n;
ANALYZE accounts, orders
"""
INNER_QUERY = (
    "SELECT a.name, count(*), sum(o.amount) FROM orders o JOIN accounts a ON a.id = o.account_id"
    " WHERE a.tier <> {} GROUP BY 1"
)
MAX_WARMUP_QUERY_COUNT = 60


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(4, has_mirrors=True)


@pytest.fixture(autouse=True)
def tables(oracle):
    for statement in SCHEMA.split(";"):
        oracle.execute(statement)
    # Without a cache, repartitioning the orders is cheaper than broadcasting the accounts.
    set_estimated_row_counts(oracle.mpp, {"accounts": 1e6, "orders": 2e6})


def run_query(oracle, query):
    """Returns the cached broadcast of one execution, or None."""
    nodes = find_nodes(explain(oracle.mpp, query, ", ANALYZE"), "Broadcast")
    return next((node for node in nodes if "Cache" in node), None)


def get_caching(oracle, query):
    """Runs `query`, and returns "Fill", "Read" or None."""
    return (run_query(oracle, query) or {}).get("Cache")


def fill_cache(oracle, query):
    """Repeats `query`, with its result checked, until it reads the cache."""
    for _ in range(MAX_WARMUP_QUERY_COUNT):
        oracle.assert_same_result(query)
        if get_caching(oracle, query) == "Read":
            oracle.assert_same_result(query)
            return
    pytest.fail(f"no cache was read in {MAX_WARMUP_QUERY_COUNT} executions")


def test_only_a_recurring_join_is_cached(oracle):
    query = INNER_QUERY.format(1)
    for _ in range(20):
        explain(oracle.mpp, query)
    cachings = [get_caching(oracle, query) for _ in range(20)]
    fill_index = cachings.index("Fill")
    assert fill_index >= 3
    assert cachings == [None] * fill_index + ["Fill"] + ["Read"] * (19 - fill_index)
    oracle.mpp.execute("SET mpp.enable_cached_broadcasts = off")
    assert get_caching(oracle, query) is None


def test_one_copy_serves_every_filter_without_an_exchange(oracle):
    fill_cache(oracle, INNER_QUERY.format(1))
    for tier in range(2, 6):
        query = INNER_QUERY.format(tier)
        broadcast = run_query(oracle, query)
        assert broadcast["Cache"] == "Read"
        assert broadcast.get("Sent Bytes", 0) == 0
        assert not find_nodes(explain(oracle.mpp, query), "Repartition")
        oracle.assert_same_result(query)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT a.name, count(*), count(a.id) FROM orders o"
        " LEFT JOIN accounts a ON a.id = o.account_id AND a.tier > 3 GROUP BY 1",
        "SELECT sum(amount) FROM orders o"
        " WHERE EXISTS (SELECT FROM accounts a WHERE a.id = o.account_id AND a.tier <> 3)",
        "SELECT sum(amount) FROM orders o"
        " WHERE NOT EXISTS (SELECT FROM accounts a WHERE a.id = o.account_id AND a.tier <> 3)",
        "SELECT o.id, (SELECT name FROM accounts a WHERE a.id = o.account_id) FROM orders o",
        "SELECT a.name, b.tier, count(*) FROM orders o JOIN accounts a ON a.id = o.account_id"
        " JOIN accounts b ON b.id = o.payer_id GROUP BY ROLLUP (1, 2)",
    ],
    ids=["left", "semi", "anti", "scalar", "two_copies"],
)
def test_kinds_of_join(oracle, query):
    fill_cache(oracle, query)
    oracle.execute("DELETE FROM accounts WHERE id % 3 = 0")
    oracle.assert_same_result(query)


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE accounts SET name = 'changed' WHERE id = 500",
        "DELETE FROM accounts WHERE id = 502",
        "INSERT INTO accounts VALUES (1001, 'new', 5)",
        "TRUNCATE accounts",
    ],
    ids=["update", "delete", "insert", "truncate"],
)
def test_a_change_is_seen_at_once(oracle, statement):
    query = INNER_QUERY.format(1)
    fill_cache(oracle, query)
    oracle.execute(statement)
    oracle.assert_same_result(query)
    assert get_caching(oracle, query) is None


def test_own_writes_are_seen_only_by_their_transaction(oracle, connect, connect_reference):
    query = INNER_QUERY.format(1)
    fill_cache(oracle, query)
    writer = Oracle(connect(), connect_reference())
    writer.execute("BEGIN")
    writer.execute("UPDATE accounts SET name = 'uncommitted' WHERE id = 500")
    # The writer also runs the queries that send the table.
    for _ in range(20):
        writer.assert_same_result(query)
    for _ in range(20):
        oracle.assert_same_result(query)
        writer.assert_same_result(query)
    writer.execute("ROLLBACK")
    writer.assert_same_result(query)


def test_snapshots_before_and_after_a_commit_both_read_a_copy(oracle, connect, connect_reference):
    query = INNER_QUERY.format(1)
    reader = Oracle(connect(), connect_reference())
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    fill_cache(reader, query)
    oracle.execute("UPDATE accounts SET name = 'changed' WHERE id % 9 = 0")
    assert get_caching(reader, query) == "Read"
    fill_cache(oracle, query)
    for session in (reader, oracle, reader):
        assert get_caching(session, query) == "Read"
        session.assert_same_result(query)


def test_an_old_snapshot_does_not_read_a_newer_copy(oracle, connect, connect_reference):
    query = INNER_QUERY.format(1)
    reader = Oracle(connect(), connect_reference())
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    old_rows = reader.assert_same_result(query)
    oracle.execute("UPDATE accounts SET name = 'changed' WHERE id = 500")
    fill_cache(oracle, query)
    for _ in range(20):
        assert sorted(reader.assert_same_result(query)) == sorted(old_rows)
    for _ in range(20):
        assert sorted(oracle.assert_same_result(query)) != sorted(old_rows)
    reader.execute("COMMIT")


def test_concurrent_queries_see_one_snapshot_of_both_tables(oracle, connect):
    query = "SELECT sum(a.tier + o.amount) FROM orders o JOIN accounts a ON a.id = o.account_id"
    expected_rows = oracle.mpp.execute(query).fetchall()
    is_stopped = Event()

    def read_until_stopped(connection):
        while not is_stopped.is_set():
            assert connection.execute(query).fetchall() == expected_rows

    readers = [run_in_background(partial(read_until_stopped, connect())) for _ in range(3)]
    try:
        for account_id in range(10, 18):
            wait_until(lambda: get_caching(oracle, query) == "Read")
            # Readers may plan with the copy before this commits, and run afterwards.
            oracle.mpp.execute(
                f"UPDATE accounts SET tier = tier + 1 WHERE id = {account_id};"
                f"UPDATE orders SET amount = amount - 1 WHERE account_id = {account_id}"
            )
    finally:
        is_stopped.set()
        for reader in readers:
            reader.result()


def test_a_table_that_changes_often_is_rarely_sent(oracle):
    cachings = []
    for index in range(100):
        oracle.mpp.execute("UPDATE accounts SET tier = %s WHERE id = 1", [index])
        cachings.append(get_caching(oracle, INNER_QUERY.format(1)))
    assert "Read" not in cachings
    assert 1 <= cachings.count("Fill") <= 4


def test_a_query_that_could_not_restart_does_not_read_the_cache(oracle):
    fill_cache(oracle, INNER_QUERY.format(1))
    query = f"SELECT 'all', id, amount FROM orders UNION ALL {INNER_QUERY.format(1)}"
    assert get_caching(oracle, query) is None
    assert get_caching(oracle, f"{query} ORDER BY 1, 2, 3") == "Read"


def test_a_miss_does_not_repeat_writes(oracle):
    oracle.execute("CREATE TABLE copies (id integer, name text) WITH (mpp.distributed_by = 'id')")
    query = "SELECT o.id, a.name FROM orders o JOIN accounts a ON a.id = o.account_id"
    fill_cache(oracle, query)
    oracle.execute(f"INSERT INTO copies {query}")
    oracle.execute("UPDATE accounts SET name = 'changed' WHERE id = 500")
    oracle.execute(f"INSERT INTO copies {query}")
    oracle.assert_same_result("SELECT * FROM copies")


def test_the_copy_survives_a_failover_and_is_sent_again_after_a_restart(oracle, cluster):
    query = INNER_QUERY.format(1)
    fill_cache(oracle, query)
    node = cluster.data_nodes[1]
    node.kill()
    try:
        oracle.assert_same_result(query)
        assert get_caching(oracle, query) == "Read"
        oracle.execute("UPDATE accounts SET name = 'changed' WHERE id <= 100")
        fill_cache(oracle, query)
    finally:
        cluster.start(node)
    cluster.wait_until_available()
    fill_cache(oracle, query)


def test_a_query_that_has_returned_rows_is_repeated_without_the_cache(oracle, cluster, connect):
    # The result is far larger than the rows that the session holds back and the streams buffer.
    query = (
        "SELECT o.id, repeat(a.name || o.id, {}) FROM orders o"
        " JOIN accounts a ON a.id = o.account_id"
    )
    fill_cache(oracle, query.format(1))
    expected_rows = oracle.mpp.execute(query.format(1)).fetchall()
    reader = connect()
    reader.execute("BEGIN")
    reader.execute(f"DECLARE c CURSOR FOR {query.format(2000)}")
    rows = reader.execute("FETCH 1 FROM c").fetchall()
    oracle.execute("UPDATE accounts SET name = 'changed'")
    node = cluster.data_nodes[2]
    node.kill()
    try:
        rows += reader.execute("FETCH ALL FROM c").fetchall()
    finally:
        reader.execute("ROLLBACK")
        cluster.start(node)
    cluster.wait_until_available()
    assert sorted((key, text[: len(text) // 2000]) for key, text in rows) == sorted(expected_rows)
