"""Groupings of tables whose order gives runs of an ascending key, as range aggregation needs."""

import random

CONDITIONS = [
    "true",
    "day < 5",
    "amount > 20",
    "account IS NOT NULL",
    "day % 2 = 0 AND account > 0",
]
SUMS = ["sum(amount)", "count(*)", "sum(day)", "count(channel)", "sum(amount * 1e15)"]
SMALL_KEYS = ["channel", "day % 3", "amount > 50", "id % 40", "channel, id % 100"]


def draw_query(generator):
    source = f"FROM payments WHERE {generator.choice(CONDITIONS)}"
    if generator.random() < 0.5:
        return f"SELECT account, {', '.join(generator.sample(SUMS, 2))} {source} GROUP BY 1"
    keys = ", ".join(generator.sample(SMALL_KEYS, generator.randint(1, 2)))
    return f"SELECT {keys}, count(DISTINCT account), sum(DISTINCT account) {source} GROUP BY {keys}"


def test_groupings_equal_postgresql(oracle, subtests):
    """Day 8 is inserted later, and has a NULL key."""
    rows = """
        SELECT id, id / 15000 AS day, nullif(id, 120500) * 7919 % 20011 * 97 - 5000 AS account,
               (id % 9973 / 100.0)::numeric(8, 2) AS amount,
               'channel ' || nullif(id % 4, 0) AS channel
        FROM generate_series({}, {}) id
    """
    oracle.execute(
        "CREATE TABLE payments WITH (mpp.distributed_by = 'account', mpp.order_by = 'day, account')"
        f" AS {rows.format(0, 119_999)}"
    )
    oracle.execute("VACUUM ANALYZE payments")
    oracle.execute(f"INSERT INTO payments {rows.format(120_000, 122_000)}")
    generator = random.Random(1)
    for _ in range(24):
        query = draw_query(generator)
        with subtests.test(query):
            oracle.assert_same_result(query)
