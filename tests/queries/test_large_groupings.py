"""Aggregations with many groups, by keys that are not the distribution key."""

import random

import pytest

KEYS = ["day", "url", "token", "number", "kind"]
AGGREGATES = ["count(*)", "sum(amount)", "min(i)", "max(url)", "count(token)"]
CONDITIONS = ["true", "i % 5 > 0", "day > DATE '2020-02-01'"]


def create_visits(oracle):
    """Consecutive rows share a visitor, and a few URLs have most rows."""
    oracle.execute("""
        CREATE TABLE visits WITH (mpp.distributed_by = 'visit', mpp.order_by = 'day') AS
        SELECT i, i / 4 AS visit, DATE '2020-01-01' + i / 1000 AS day, nullif(i % 4, 0) AS kind,
               'https://x.example/' || nullif((i::bigint * 7919 % 9001) ^ 2 / 9001, 0)::int AS url,
               md5(visitor::text)::uuid AS token, hashint8extended(visitor, 0) AS number,
               (i % 1000 * 0.01)::numeric(8, 2) AS amount
        FROM (SELECT i, nullif(i / 4 * 7919 % 20011, 5) AS visitor
              FROM generate_series(1, 260000) i) t;
        ANALYZE visits""")


def test_random_groupings_are_grouped_again(oracle):
    create_visits(oracle)
    generator = random.Random(1)
    for _ in range(8):
        keys = ", ".join(generator.sample(KEYS, generator.randint(2, 3)))
        values = ", ".join(generator.sample(AGGREGATES, 2))
        oracle.assert_same_result(f"""
            SELECT row_count, count(*), sum(hashtext(label))
            FROM (SELECT count(*) AS row_count, concat({keys}, {values}) AS label
                  FROM visits WHERE {generator.choice(CONDITIONS)} GROUP BY {keys}) t
            GROUP BY 1""")


def test_random_distinct_arguments(oracle):
    create_visits(oracle)
    generator = random.Random(2)
    for _ in range(6):
        keys = generator.sample(["day", "kind", "amount", "i % 3"], generator.randint(0, 2))
        calls = [
            f"count(DISTINCT {argument}) FILTER (WHERE {generator.choice(CONDITIONS)})"
            for argument in generator.sample([*KEYS, "amount"], generator.randint(2, 3))
        ]
        calls += generator.sample(AGGREGATES, generator.randint(0, 2))
        query = f"SELECT {', '.join(keys + calls)} FROM visits GROUP BY {', '.join(keys) or '()'}"
        oracle.assert_same_result(query)


@pytest.mark.parametrize("setting", ["on", "off"])
def test_several_distinct_arguments(oracle, setting):
    create_visits(oracle)
    oracle.execute(
        "CREATE TABLE kinds AS SELECT i AS kind, i % 2 AS parity FROM generate_series(1, 2) i"
    )
    oracle.execute("ANALYZE kinds")
    oracle.mpp.execute(f"SET mpp.enable_distinct_branches = {setting}")
    counts = "count(DISTINCT number), count(DISTINCT visit)"
    for query, has_branches in [
        (f"SELECT {counts}, sum(amount), count(*) FROM visits", True),
        (f"SELECT kind, {counts}, sum(DISTINCT amount) FROM visits GROUP BY 1", True),
        (
            f"""SELECT parity, {counts}, count(DISTINCT token) FILTER (WHERE kind = 1), max(url)
                FROM visits LEFT JOIN kinds USING (kind) GROUP BY 1 HAVING count(*) > 1""",
            True,
        ),
        (f"SELECT kind, {counts} FROM visits WHERE visit = 7 GROUP BY 1", False),
        (f"SELECT {counts} FROM visits WHERE url NOT LIKE '%1%'", False),
        (f"SELECT {counts} FROM visits WHERE random() >= 0", False),
    ]:
        plan = "\n".join(row[0] for row in oracle.mpp.execute(f"EXPLAIN {query}"))
        assert ("Expand" not in plan) == (has_branches and setting == "on"), plan
        oracle.assert_same_result(query)
