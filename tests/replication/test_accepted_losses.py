"""Nothing that was computed before an accepted data loss is used after it."""

import psycopg
import pytest
from test_lost_shards import accept_data_loss, lose_disk, run_command, stop_and_remove

from harness import wait_until
from harness.derived_storage import is_valid

LOAD = "INSERT INTO {} SELECT id, {} FROM generate_series(1, {}) id ON CONFLICT DO NOTHING"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(4, {"mpp.view_advance_interval": "200ms", "mpp.repair_delay": "5s"})


def lose_one_node(cluster):
    lose_disk(cluster.data_nodes[-1])
    assert run_command(cluster, "start").returncode == 1
    accept_data_loss(cluster)
    cluster.start()


def test_copies_and_views_are_rebuilt(cluster, connection):
    connection.execute("CREATE TABLE sales (id int PRIMARY KEY, customer_id int)")
    connection.execute(LOAD.format("sales", "id % 10", 20000))
    queries = {
        "totals": "SELECT customer_id, count(*) FROM sales GROUP BY 1",
        "by_customer": "SELECT id FROM sales WHERE customer_id = 7",
    }
    connection.execute(f"""
        CREATE MATERIALIZED VIEW totals WITH (mpp.incremental) AS {queries["totals"]};
        CREATE INDEX by_customer ON sales USING mpp_copy (customer_id) INCLUDE (id)""")

    def check_queries():
        for query in queries.values():
            connection.execute("SET mpp.enable_view_rewrite = off")
            expected_rows = sorted(connection.execute(query))
            connection.execute("RESET mpp.enable_view_rewrite; SET mpp.force_view_rewrite = on")
            assert sorted(connection.execute(query, prepare=True)) == expected_rows

    check_queries()
    lose_one_node(cluster)
    check_queries()
    connection.execute(LOAD.format("sales", "id % 10", 20000))
    wait_until(lambda: all(is_valid(connection, name) for name in queries))
    check_queries()


def test_join_reads_no_cached_broadcast_of_lost_rows(cluster, connection):
    report = (
        "SELECT tier, count(*) FROM orders JOIN accounts ON accounts.id = account_id GROUP BY 1"
    )
    connection.execute("""
        CREATE TABLE accounts (id int PRIMARY KEY, tier text);
        CREATE TABLE orders (id int PRIMARY KEY, account_id int)""")

    def load_tables(tier):
        connection.execute(LOAD.format("accounts", f"'{tier}'", 50000))
        connection.execute(LOAD.format("orders", "id % 50000 + 1", 100000))
        connection.execute("ANALYZE accounts, orders")

    load_tables("old")
    wait_until(
        lambda: "Cache: Read" in str(connection.execute(f"EXPLAIN ANALYZE {report}").fetchall())
    )
    # A node that returned would lack the cache, so that no node would read it.
    cluster.data_nodes[-1].kill()
    wait_until(lambda: cluster.execute("TABLE mpp.lost_shards"))
    accept_data_loss(cluster, "--force")
    load_tables("new")
    actual_rows = sorted(connection.execute(report))
    connection.execute("SET mpp.enable_cached_broadcasts = off")
    assert actual_rows == sorted(connection.execute(report))
    assert [tier for tier, _ in actual_rows] == ["new", "old"]


def test_change_feed_does_not_span_the_loss(cluster, connection):
    connection.execute("CREATE TABLE sales (id int PRIMARY KEY, amount int)")
    connection.execute(LOAD.format("sales", 1, 1000))
    connection.execute("SELECT mpp.create_snapshot('before')")
    lose_one_node(cluster)
    connection.execute("SELECT mpp.create_snapshot('after')")
    connection.execute("INSERT INTO sales VALUES (0, 0)")
    feed = "SELECT count(*) FROM mpp.get_changes(NULL::sales, %s)"
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="data loss"):
        connection.execute(feed % "'before'")
    assert connection.execute(feed % "'after'").fetchall() == [(1,)]


def test_only_the_dropped_tables_are_freed(start_cluster):
    cluster = start_cluster(2, has_mirrors=True)
    stale, lost = cluster.data_nodes
    rows = "AS SELECT n, md5(n::text) FROM generate_series(1, {}) n"
    cluster.execute("CREATE DATABASE other")
    sessions = [cluster.connect(), cluster.connect(dbname="other")]
    for session in sessions:
        session.execute(f"""
            CREATE TABLE staging {rows.format(100000)};
            CREATE TABLE kept WITH (mpp.replicated) {rows.format(10)};
            CREATE TEMPORARY TABLE scratch USING mpp {rows.format(10)}""")
    stop_and_remove(cluster, stale)
    for session in sessions:
        session.execute("DROP TABLE staging")
    lose_disk(lost)
    assert run_command(cluster, "start").returncode == 1
    accept_data_loss(cluster)
    wait_until(
        lambda: cluster.fetch_value("SELECT sum(stored_bytes) FROM mpp.node_storage") < 100000
    )
    for session in sessions:
        assert len(session.execute("TABLE kept UNION ALL TABLE scratch").fetchall()) == 20
