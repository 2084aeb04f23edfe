"""Seeded random joins that are large enough for many tasks, checked against PostgreSQL."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Oracle
from harness.explain import explain, find_nodes, set_estimated_row_counts

SCHEMA = """
CREATE TABLE orders (id bigint, day integer, customer integer, amount numeric(9, 2))
    WITH (mpp.distributed_by = 'id', mpp.order_by = 'day');
CREATE TABLE refunds (order_id integer, day integer, customer integer, amount numeric(9, 2))
    WITH (mpp.distributed_by = 'order_id');
INSERT INTO orders SELECT nullif(n * 4 - 8000, n / 997 * 3988 - 8000), n / 4000,
                          n % 70001, n % 1009 / 7.0
    FROM generate_series(1, 400000) n;
INSERT INTO refunds SELECT nullif(n / 10 * 50 + n % 10 / 2 * 4 + n % 2 * 20 - 9000, 400), n / 3000,
                           nullif(n % 50021, 7), n % 13
    FROM generate_series(1, 300000) n;
INSERT INTO refunds SELECT * FROM refunds WHERE customer % 50 = 0;
UPDATE orders SET day = day - 3 WHERE id % 100000 = 0;
DELETE FROM orders WHERE customer % 31 = 0;
ANALYZE orders, refunds
"""
TOTALS = "count(*), sum(o.amount), sum(r.amount), count(r.order_id)"
QUERY_TEMPLATES = [
    "SELECT " + TOTALS + " FROM {orders} {kind} JOIN refunds r ON {match}",
    "SELECT o.customer, " + TOTALS + " FROM {orders} {kind} JOIN refunds r ON {match}"
    " GROUP BY 1 ORDER BY 3, 1 LIMIT 20",
    "SELECT count(*), sum(amount) FROM {orders}"
    " WHERE {negation} EXISTS (SELECT FROM refunds r WHERE {match})",
    "SELECT count(*), sum(o.amount + r.amount) FROM {orders} {kind} JOIN"
    " (SELECT order_id, day, sum(amount) AS amount FROM refunds GROUP BY 1, 2) r ON {match}",
]


@pytest.fixture(scope="module", params=[1, 2])
def cluster(request, start_module_cluster):
    return start_module_cluster(request.param, {"mpp.executor_threads": 8})


def draw_query(generator):
    day = generator.randrange(-5, 105)
    condition = generator.choice(
        [f"day < {day}", f"day > {day}", f"day <> {day}", f"day BETWEEN {day} AND {day + 90}"]
    )
    extra_match = generator.choice(["", " AND r.day = o.day", " AND r.amount < o.amount"])
    return generator.choice(QUERY_TEMPLATES).format(
        orders=f"(SELECT * FROM orders WHERE {condition}) o",
        kind=generator.choice(["INNER", "LEFT", "RIGHT", "FULL"]),
        match=f"r.order_id = o.id{extra_match}",
        negation=generator.choice(["", "NOT"]),
    )


def compare_queries(oracle, seed):
    generator = random.Random(seed)
    for _ in range(8):
        oracle.assert_same_result(draw_query(generator))


def test_large_joins_equal_postgresql_alone_and_concurrently(oracle, connect, connect_reference):
    for statement in SCHEMA.split(";"):
        oracle.execute(statement)
    # With these estimates, orders is the probe side.
    set_estimated_row_counts(oracle.mpp, {"orders": 1e9, "refunds": 3e5})
    query = "SELECT sum(r.amount) FROM orders o JOIN refunds r ON order_id = id WHERE o.day < 9"
    # This shows the nodes that they cannot cache the join table.
    oracle.assert_same_result(query)
    scans = find_nodes(explain(oracle.mpp, query, ", ANALYZE"), "Scan")
    assert scans[1]["Relation Name"] == "refunds"
    assert scans[1]["Actual Rows"] < 50_000
    compare_queries(oracle, 0)
    oracles = [Oracle(connect(), connect_reference()) for _ in range(4)]
    with ThreadPoolExecutor() as pool:
        list(pool.map(compare_queries, oracles, range(1, 5)))
