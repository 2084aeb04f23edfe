"""A copy that is sorted by a foreign key, whose join then prunes it, checked against PostgreSQL."""

import pytest

from harness.explain import count_row_groups, explain, iterate_nodes, set_estimated_row_counts

SCHEMA = """
CREATE TABLE stores (id integer PRIMARY KEY, region integer) WITH (mpp.replicated);
CREATE TABLE sales (id bigint PRIMARY KEY, store_id integer, day date, rating integer,
    amount numeric(8, 2), note text) WITH (mpp.distributed_by = 'id', mpp.order_by = 'day');
INSERT INTO stores SELECT n, n % 10 FROM generate_series(1, 60) n;
INSERT INTO sales SELECT n, nullif(n * 7 % 61, 0), DATE '2020-01-01' + n / 200,
    nullif(n * 13 % 101, 5), n % 997, 'note ' || n % 5000 FROM generate_series(1, 200000) n;
ANALYZE stores, sales
"""
# The key is constant, so that one shard has many row groups.
COPY = """
CREATE INDEX by_store ON sales USING mpp_copy (tenant_id)
    INCLUDE (store_id, day, rating, amount, note) WITH (order_by = 'store_id, day')
"""
QUERIES = [
    f"SELECT {outputs} FROM sales JOIN stores s ON s.id = store_id WHERE {condition}"
    for outputs in ("count(*), sum(amount), sum(rating), sum(sales.id)", "min(note), max(note)")
    for condition in (
        "region = 3",
        "region IN (3, 4, 8) AND day BETWEEN '2020-06-01' AND '2021-03-01'",
        "region <> 3 AND day >= '2022-09-01' AND rating > 50",
        "region = 7 AND day < '2021-01-01' AND (rating < 3 OR rating IS NULL)",
    )
]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2)


def list_read_copies(connection, query):
    nodes = iterate_nodes(explain(connection, query))
    return [node["Derived Tables"] for node in nodes if "Derived Tables" in node]


def test_a_join_prunes_the_copy(oracle):
    oracle.execute(SCHEMA)
    oracle.execute("ALTER TABLE sales ADD tenant_id integer DEFAULT 1")
    connection = oracle.mpp
    connection.execute(COPY)
    connection.execute("VACUUM")
    set_estimated_row_counts(connection, {"sales": 1e8})
    assert list_read_copies(connection, QUERIES[0]) == ["by_store"]
    assert list_read_copies(connection, "SELECT store_id, sum(amount) FROM sales GROUP BY 1") == []
    query = "SELECT sum(amount) FROM sales JOIN stores s ON s.id = store_id WHERE s.id % 60 = 3"
    connection.execute("SET mpp.force_view_rewrite = on")
    scanned_count, pruned_count = count_row_groups(connection, query)
    assert scanned_count < pruned_count

    # No worker applies uncommitted changes. Up to 512 deleted rows are compared with the bounds.
    oracle.execute("BEGIN")
    for statement in (
        "DELETE FROM sales WHERE id IN (44, 61, 100049)",
        "UPDATE sales SET store_id = 3, day = day + 300 WHERE id % 1999 = 0",
        "UPDATE sales SET rating = NULL WHERE id % 3001 = 0",
        "DELETE FROM sales WHERE id % 19 = 0",
    ):
        oracle.execute(statement)
        for query in QUERIES:
            assert list_read_copies(connection, query) == ["by_store"]
            oracle.assert_same_result(query)
    oracle.execute("COMMIT")
