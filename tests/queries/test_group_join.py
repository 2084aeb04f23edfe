"""Groupings by the distribution key, whose segments have a dictionary of it, against PostgreSQL."""

import random

import pytest

from harness import wait_until
from harness.explain import count_row_groups, explain, iterate_nodes

# One account has half of the rows, so that its shard has a segment of two blocks.
ROW_COUNT = 240_000
ACCOUNT_KEYS = {
    "integer": "({0} * 97 - 5000)::integer",
    "bigint": "{0}::bigint * 2654435761000",
    "uuid": "md5({0}::text)::uuid",
    "text": "'account ' || {0}",
}
PAYMENT_ROWS = """
    SELECT id, id / 4000 AS day, {key} AS account, id % 7 AS currency_id,
           CASE WHEN number % 50 <> 7 THEN id % 9973 / 100.0 - 20 END::numeric(8, 2) AS amount,
           'channel ' || nullif(id % 5, 0) AS channel
    FROM generate_series({first_id}, {last_id}) id,
         nullif(CASE WHEN id % 2 = 0 THEN 1 ELSE id * 7919::bigint % 3001 END, 9) number
"""
RANGES = ["true", "day >= 2", "day < 58", "day BETWEEN 20 AND 22", "day >= 1 AND amount > 70"]
AGGREGATES = [
    "count(*)",
    "count(amount)",
    "sum(amount)",
    "sum(id)",
    "sum(amount) FILTER (WHERE channel = 'channel 1')",
    "min(amount)",
    "max(day)",
    "avg(amount)",
    # These exceed 61 bits in the sum of all rows, and in single rows.
    "sum(id * 100000000::bigint)",
    "sum(amount * 1e17)",
    # Some batches have no representation as integers.
    "sum(CASE WHEN id = 70001 THEN 'NaN' ELSE amount END)",
    "sum(CASE WHEN id % 100000 = 1 THEN 0.125 ELSE amount END)",
]
OTHER_KEYS = ["channel", "currency_id", "channel, currency_id", "channel, id % 20", "day"]
TOP_ACCOUNTS = """
    SELECT a.account, a.name, sum(amount * rate) AS total
    FROM payments JOIN accounts a USING (account) JOIN currencies USING (currency_id)
    WHERE {range} AND a.tier = {tier} GROUP BY 1, 2 ORDER BY 3 DESC, 2 LIMIT 20
"""
QUERIES = [
    "SELECT account, {aggregates} FROM payments WHERE {range} GROUP BY 1",
    "SELECT account, sum(amount * rate) FROM payments JOIN currencies USING (currency_id)"
    " WHERE {range} GROUP BY 1",
    "SELECT {other_keys}, count(DISTINCT account) FROM payments WHERE {range}"
    " GROUP BY {other_keys}",
    "SELECT DISTINCT account, {other_keys} FROM payments WHERE {range} AND currency_id = 3",
    "SELECT count(DISTINCT account) FROM payments WHERE {range}",
    "SELECT * FROM (SELECT account, {aggregates} FROM payments WHERE {range} GROUP BY 1) totals"
    " WHERE account IN (SELECT account FROM accounts WHERE tier = {tier})",
    """
    WITH paid AS (SELECT account, sum(amount) AS total FROM payments WHERE {range} GROUP BY 1),
    late AS (SELECT account, sum(amount) AS total FROM payments WHERE day = 59 GROUP BY 1)
    SELECT tier, count(*), count(late.total), sum(paid.total - coalesce(late.total, 0))
    FROM paid {join} JOIN late USING (account) JOIN accounts USING (account) GROUP BY 1
    """,
    TOP_ACCOUNTS,
]
CHANGES = [
    "DELETE FROM payments WHERE id % 1000 = {number}",
    "UPDATE payments SET amount = amount + 1 WHERE id = {number} * 200",
    "UPDATE currencies SET rate = rate + 0.01 WHERE currency_id = {number} % 7",
    "UPDATE accounts SET tier = 1 - tier WHERE name LIKE '%{number}'",
    "INSERT INTO payments SELECT id + 1000000 * {step}, day, account, currency_id, amount, channel"
    " FROM payments WHERE id < {number}",
]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2, {"mpp.executor_threads": 2})


def create_tables(oracle, key_type="integer", distribution_key="account"):
    key = ACCOUNT_KEYS[key_type]
    rows = PAYMENT_ROWS.format(key=key.format("number"), first_id=1, last_id=ROW_COUNT)
    oracle.execute(
        f"""
        CREATE TABLE payments
        WITH (mpp.distributed_by = '{distribution_key}', mpp.order_by = 'day, account') AS {rows};
        CREATE TABLE accounts (account {key_type} PRIMARY KEY, name text, tier integer)
        WITH (mpp.distributed_by = 'account');
        INSERT INTO accounts SELECT {key.format("n")}, 'name ' || n, n % 3
        FROM generate_series(1, 2900) n;
        CREATE TABLE currencies (currency_id integer PRIMARY KEY, rate numeric(6, 4))
        WITH (mpp.replicated);
        INSERT INTO currencies SELECT n, n * 0.3217 FROM generate_series(0, 5) n
        """
    )
    oracle.execute("VACUUM ANALYZE payments, accounts, currencies")


def draw_template(generator):
    return generator.choice(QUERIES).format(
        aggregates=", ".join(generator.sample(AGGREGATES, generator.randint(1, 2))),
        other_keys=generator.choice(OTHER_KEYS),
        join=generator.choice(["LEFT", "INNER", "FULL"]),
        range="{range}",
        tier="{tier}",
    )


def fill_template(generator, template):
    return template.format(range=generator.choice(RANGES), tier=generator.randrange(3))


def list_group_join_keys(connection, query):
    nodes = iterate_nodes(explain(connection, query))
    return [node["Group-Join Key"] for node in nodes if "Group-Join Key" in node]


@pytest.mark.parametrize("key_type", ACCOUNT_KEYS)
def test_random_groupings_equal_postgresql(oracle, subtests, key_type):
    """A template runs three times: without cached blocks, storing them, and reading them."""
    create_tables(oracle, key_type)
    generator = random.Random(key_type)
    for step in range(1, 11):
        template = draw_template(generator)
        oracle.mpp.execute(f"SET mpp.force_group_join = {step % 2 == 0}")
        for _ in range(3):
            query = fill_template(generator, template)
            with subtests.test(query):
                oracle.assert_same_result(query)
        oracle.execute(
            generator.choice(CHANGES).format(number=generator.randrange(1000), step=step)
        )
        query = template.format(range="true", tier=1)
        with subtests.test(f"after step {step}: {query}"):
            oracle.assert_same_result(query)


def test_cached_blocks_follow_deletions_and_dimensions(oracle):
    create_tables(oracle)
    connection = oracle.mpp
    query = QUERIES[1].format(range="day >= 0")
    assert list_group_join_keys(connection, query) == ["payments.account"]

    def count_scanned_groups():
        return count_row_groups(connection, query)[0]

    # The first query stores no block, and a block has 16 row groups.
    max_cached_count = count_scanned_groups() - 8
    for change in (
        "SELECT 1",
        "DELETE FROM payments WHERE id = 2",
        "UPDATE currencies SET rate = 2 WHERE currency_id = 1",
    ):
        oracle.execute(change)
        for _ in range(3):
            oracle.assert_same_result(query)
        wait_until(lambda: count_scanned_groups() <= max_cached_count)

    oracle.execute("BEGIN; DELETE FROM payments WHERE id = 4")
    oracle.assert_same_result(query)
    oracle.execute("ROLLBACK")
    oracle.assert_same_result(query)

    connection.execute("SET mpp.enable_aggregate_cache = off")
    assert count_scanned_groups() > max_cached_count
    connection.execute("SET mpp.enable_group_join = off")
    assert list_group_join_keys(connection, query) == []


def test_dimension_that_filters_both_rows_and_groups(oracle):
    """Both joins use one cached table, but only the upper one's filter may be deferred."""
    create_tables(oracle)
    oracle.execute(
        "CREATE TABLE listed (number integer PRIMARY KEY) WITH (mpp.replicated);"
        " INSERT INTO listed SELECT n * 97 - 5000 FROM generate_series(1, 800, 2) n"
    )
    oracle.execute("ANALYZE listed")
    for _ in range(3):
        oracle.assert_same_result(
            """
            SELECT * FROM (SELECT account, count(*) FROM payments
                           WHERE id IN (SELECT number FROM listed) GROUP BY 1) totals
            WHERE account IN (SELECT number FROM listed)
            """
        )


def test_pending_rows_of_a_copy_are_aggregated(oracle):
    create_tables(oracle, distribution_key="id")
    connection = oracle.mpp
    connection.execute("ALTER TABLE payments ADD PRIMARY KEY (id)")
    connection.execute(
        "CREATE INDEX by_account ON payments USING mpp_copy (account)"
        " INCLUDE (day, currency_id, amount, channel) WITH (order_by = 'day, account')"
    )
    connection.execute("VACUUM")
    connection.execute("SET mpp.force_view_rewrite = on")
    queries = [
        template.format(range="day >= 0", other_keys="channel", tier=1) for template in QUERIES[1:3]
    ]
    assert all(list_group_join_keys(connection, query) for query in queries)
    # No worker applies uncommitted changes.
    oracle.execute("BEGIN")
    for change in ["SELECT 1", "SELECT 1", CHANGES[1], CHANGES[4], CHANGES[0]]:
        oracle.execute(change.format(number=500, step=1))
        for query in queries:
            oracle.assert_same_result(query)
    oracle.execute("ROLLBACK")
    for query in queries:
        oracle.assert_same_result(query)


def test_groups_beyond_the_memory_limit_spill(start_cluster):
    cluster = start_cluster(1, {"mpp.memory_limit": "1MB"})
    connection = cluster.connect()
    connection.execute(
        "CREATE TABLE events WITH (mpp.distributed_by = 'user_id') AS"
        " SELECT id % 60000 AS user_id, id FROM generate_series(0, 359999) id"
    )
    connection.execute("VACUUM ANALYZE events")
    query = """
        SELECT count(*), sum(total), sum(last_id) FROM (
            SELECT sum(id) AS total, max(id) AS last_id FROM events GROUP BY user_id) users
    """
    assert list_group_join_keys(connection, query)
    expected = (60_000, sum(range(360_000)), sum(range(300_000, 360_000)))
    assert [connection.execute(query).fetchone() for _ in range(3)] == [expected] * 3
