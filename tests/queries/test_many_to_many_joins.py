"""An aggregation is applied to one input of a many-to-many join."""

import random

AGGREGATES = [
    "count(*)",
    "count(b.amount)",
    "sum(b.amount)",
    "avg(b.id)",
    "min(b.label)",
    "stddev(b.amount)",
    "count(DISTINCT b.label)",
    "sum(b.id) FILTER (WHERE b.is_open)",
    "sum(a.amount)",
    "cardinality(array_agg(b.id))",
    "string_agg(b.label, '' ORDER BY b.label)",
]


def test_random_aggregations(oracle):
    oracle.execute("""
        CREATE TABLE events AS
        SELECT id, nullif(id % 11, 3) AS key, nullif('k' || id % 3, 'k1') AS label,
               round(nullif(id % 17, 2) / 4.0, id % 3) AS amount, id % 5 > 0 AS is_open
        FROM generate_series(1, 600) AS id;
        ANALYZE events""")
    join = "FROM events AS a JOIN events AS b USING (key)"
    plan = oracle.mpp.execute(f"EXPLAIN SELECT a.label, sum(b.amount) {join} GROUP BY 1").fetchall()
    assert "Aggregate" in str(plan).split("Join")[1]
    generator = random.Random(1)
    for _ in range(60):
        aggregates = ", ".join(generator.sample(AGGREGATES, generator.randint(1, 2)))
        condition = generator.choice(["true", "a.id < 400", "b.id % 2 = 5", "a.label = b.label"])
        keys = generator.choice(["()", "a.label", "b.label, a.is_open", "key", "ROLLUP (b.label)"])
        oracle.assert_same_result(f"SELECT {aggregates} {join} WHERE {condition} GROUP BY {keys}")
