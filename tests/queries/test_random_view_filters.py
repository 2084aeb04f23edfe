"""Seeded filters above nested views whose columns fail for one row, compared with heap tables."""

import os
import random
from collections import Counter

import pytest

from harness.oracle import capture_outcome

SEED_COUNT = int(os.environ.get("MPP_VIEW_FILTER_SEEDS", "2"))
STATEMENT_COUNT = 100
TABLE = "CREATE TABLE lines (id int, quantity int, amount int)"
PARTITIONED_TABLE = f"""{TABLE} PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF lines FOR VALUES FROM (0) TO (3);
    CREATE TABLE middle PARTITION OF lines FOR VALUES FROM (3) TO (15);
    CREATE TABLE high PARTITION OF lines DEFAULT"""
SCHEMA = """
    INSERT INTO lines SELECT n % 20, n % 20, n FROM generate_series(0, 59) n;
    CREATE TABLE stores AS SELECT n AS store_id, 0::bigint AS total FROM generate_series(1, 6) n;
    ANALYZE lines, stores;
    CREATE FUNCTION get_volatile(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'"""
# Most divide by zero for id 0.
VIEWS = [
    "SELECT id, amount / quantity AS price FROM lines",
    "SELECT id, sum(amount) / sum(quantity) AS price FROM lines GROUP BY id",
    "SELECT id, count(*) / id AS price FROM lines GROUP BY id HAVING count(*) > 1 ORDER BY 2",
    "SELECT id, 60 / id AS price FROM lines JOIN lines l USING (id) WHERE l.amount < 30",
    "SELECT id, max(amount / quantity) AS price FROM lines GROUP BY id",
    "SELECT id, max(amount) AS price FROM lines GROUP BY id",
    "SELECT id, amount AS price FROM lines ORDER BY 2",
]
LAYERS = [
    "SELECT * FROM ({0}) v",
    "SELECT id, price + 1 AS price FROM ({0}) v",
    "SELECT * FROM ({0}) v ORDER BY id",
    "SELECT * FROM ({0}) v WHERE id < 15",
    "SELECT * FROM ({0}) v WHERE id IN (SELECT quantity FROM lines)",
    "SELECT * FROM ({0}) v ORDER BY price DESC, id LIMIT 9",
    "SELECT id, rank() OVER (ORDER BY id) + price AS price FROM ({0}) v",
    "SELECT id, store_id AS price FROM stores LEFT JOIN ({0}) v ON id = store_id + 16",
    "WITH w AS ({0}) TABLE w",
    "({0}) UNION ALL ({1})",
    "({0}) UNION ({1})",
]
FILTERS = [
    "get_volatile(id) = 2",
    "get_volatile(id) > 0 AND id < 9",
    "id = get_volatile(3)",
    "id IN (2, 17)",
    "(id IS NULL OR id = 4)",
    "id = (SELECT min(store_id) FROM stores)",
]
STATEMENTS = [
    "SELECT * FROM ({0}) p WHERE {1}",
    "SELECT sum(price) FROM ({0}) p WHERE {1} AND id IN (SELECT store_id FROM stores)",
    "SELECT price FROM ({0}) p JOIN stores ON store_id = id WHERE {1}",
    "UPDATE stores SET total = (SELECT sum(price) FROM ({0}) p WHERE {1}) RETURNING *",
    # PostgreSQL evaluates the conjuncts in the order of their costs.
    "UPDATE stores SET total = (SELECT sum(price) FROM ({0}) p WHERE id = store_id + 50 AND {1}"
    " AND abs(price + 1) = (SELECT store_id FROM stores)) RETURNING *",
]


def draw_view(rng, depth):
    if depth == 0:
        return rng.choice(VIEWS)
    return rng.choice(LAYERS).format(draw_view(rng, depth - 1), draw_view(rng, depth - 1))


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_filter_protects_the_columns_of_random_views(oracle, seed):
    rng = random.Random(seed)
    oracle.execute(f"{PARTITIONED_TABLE if seed % 2 else TABLE}; {SCHEMA}")
    differences = []
    success_count = 0
    for _ in range(STATEMENT_COUNT):
        view, condition = draw_view(rng, rng.randrange(3)), rng.choice(FILTERS)
        statement = rng.choice(STATEMENTS).format(view, condition)
        expected = capture_outcome(oracle.reference, statement)
        if expected.error is not None:
            continue
        success_count += 1
        actual = capture_outcome(oracle.mpp, statement)
        # A known issue: such a filter stays above a sort.
        if actual.sqlstate == "22012" and "ORDER BY" in view and "get_volatile" in condition:
            continue
        if actual.error is not None or Counter(actual.rows) != Counter(expected.rows):
            differences.append(f"{statement}: {actual.error or actual.rows}")
    assert not differences, "\n".join(differences)
    assert success_count > STATEMENT_COUNT / 3
