"""A scalar subquery that a column is compared with runs first, and acts as a constant."""

import random
import re

import pytest

LATEST = "(SELECT max(day) - 3 FROM model)"


@pytest.fixture
def oracle(oracle):
    oracle.execute("""
        CREATE TABLE facts WITH (mpp.order_by = 'day') AS
            SELECT n AS id, date '2024-01-01' + n / 200 AS day, nullif(n % 7, 0) AS kind,
                   n % 100 * 0.5 AS amount
            FROM generate_series(1, 100000) AS n;
        CREATE TABLE model AS SELECT date '2025-05-01' + n AS day FROM generate_series(1, 9) AS n;
        CREATE TABLE watermarks USING heap AS SELECT timestamp '2025-05-07 12:00' AS loaded_at;
        CREATE VIEW staged AS SELECT *, md5(id::text) AS key FROM facts;
        ANALYZE facts, model, watermarks""")
    return oracle


def get_plan(connection, statement, options="ANALYZE"):
    return "\n".join(row[0] for row in connection.execute(f"EXPLAIN ({options}) {statement}"))


def test_value_prunes_row_groups(oracle):
    for query in [
        f"SELECT count(key) FROM staged WHERE day >= {LATEST}",
        f"SELECT count(*) FROM facts WHERE day BETWEEN {LATEST} AND {LATEST} + 1",
        "SELECT sum(id) FROM facts WHERE day > (SELECT loaded_at - interval '1d' FROM watermarks)",
        "SELECT count(*) FROM facts WHERE day = (SELECT day FROM model ORDER BY day DESC LIMIT 1)",
        f"SELECT * FROM (SELECT day, sum(amount) FROM facts GROUP BY day) t WHERE {LATEST} < day",
        f"SELECT count(*) FROM facts f JOIN facts g ON f.id = g.id + 1 AND g.day > {LATEST}",
        """WITH latest AS (SELECT max(day) AS day FROM model),
                recent AS (SELECT * FROM staged WHERE day > (SELECT day FROM latest))
           SELECT max(key) FROM recent""",
        f"DELETE FROM facts WHERE day > {LATEST} + 7",
    ]:
        plan = get_plan(oracle.mpp, query)
        assert "Early Subqueries" in plan
        assert sum(map(int, re.findall(r"Row Groups Pruned: (\d+)", plan))) > 0, plan
        assert get_plan(oracle.mpp, query, "ANALYZE, FORMAT yaml")
        oracle.reference.execute(query)
        oracle.assert_same_result(query)


def test_value_prunes_partitions(oracle):
    oracle.execute("""
        CREATE TABLE parts (day date) PARTITION BY RANGE (day);
        CREATE TABLE old_part PARTITION OF parts FOR VALUES FROM ('2024-01-01') TO ('2025-01-01');
        CREATE TABLE new_part PARTITION OF parts FOR VALUES FROM ('2025-01-01') TO ('2026-01-01');
        INSERT INTO parts SELECT day FROM facts""")
    query = f"SELECT count(*) FROM parts WHERE day > {LATEST}"
    oracle.assert_same_result(query)
    assert "on new_part" in get_plan(oracle.mpp, query)


def test_each_execution_has_its_own_value(oracle):
    oracle.execute("""PREPARE recent(int) AS
        SELECT count(*) FROM facts WHERE day > (SELECT max(day) - $1 FROM model)""")
    for day_count in range(8):
        oracle.execute("UPDATE model SET day = day - 2")
        oracle.assert_same_result(f"EXECUTE recent({day_count})")


@pytest.mark.parametrize("is_enabled", [True, False])
def test_random_conditions(oracle, is_enabled):
    oracle.mpp.execute(f"SET mpp.enable_early_subqueries = {is_enabled}")
    subqueries = [
        "(SELECT max(kind) - 2 FROM facts)",
        "(SELECT kind FROM facts WHERE id = 7)",
        "(SELECT kind FROM facts WHERE id < 0)",
        "(SELECT avg(amount) / 10 FROM facts)",
        "(SELECT count(*) FROM watermarks)",
        "(SELECT min(kind) FROM facts WHERE id > (SELECT max(id) - 2 FROM facts))",
        "(SELECT max(size) FROM sizes)",
        "(SELECT count(*) FROM model WHERE model.day > f.day + 490)",
    ]
    generator = random.Random(1)
    for _ in range(60):
        conditions = [
            f"f.kind {generator.choice(['=', '<', '>=', '<>'])} {generator.choice(subqueries)}"
            for _ in range(2)
        ]
        condition = generator.choice([" AND ", " OR ", " AND NOT "]).join(conditions)
        source = generator.choice(
            [
                f"facts f WHERE f.id % 500 = 3 AND ({condition})",
                f"model m LEFT JOIN staged f ON f.day = m.day AND ({condition})",
                f"model m WHERE EXISTS (SELECT FROM facts f WHERE f.day = m.day AND ({condition}))",
            ]
        )
        oracle.assert_same_result(
            f"WITH sizes AS (SELECT count(*) / 3 AS size FROM model) SELECT count(*) FROM {source}"
        )


@pytest.mark.parametrize(
    "subquery", ["SELECT id FROM facts", "SELECT max(1 / (id - 9)) FROM facts"]
)
def test_error_is_raised_only_if_a_row_needs_the_value(oracle, subquery):
    oracle.assert_same_error(f"SELECT count(*) FROM facts WHERE id > ({subquery})")
    oracle.assert_same_result(f"SELECT count(*) FROM facts WHERE id > 0 OR id > ({subquery})")
