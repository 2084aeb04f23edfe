"""PostgreSQL's executor evaluates an expression whose calls a client can count or order."""

import random

import pytest

ORDER_COUNT, LINES_PER_ORDER = 60, 20
JOIN = "orders JOIN lines ON order_id = id"
JOINED_ROWS = f"SELECT id, weight, line FROM {JOIN}"


@pytest.fixture
def orders(oracle):
    oracle.execute(
        f"""CREATE TABLE orders (id int PRIMARY KEY, weight float8);
        CREATE TABLE lines (line int, order_id int) WITH (mpp.distributed_by = 'line');
        INSERT INTO orders SELECT generate_series(1, {ORDER_COUNT}), 0.5;
        INSERT INTO lines SELECT i, i % {ORDER_COUNT} + 1
          FROM generate_series(1, {ORDER_COUNT * LINES_PER_ORDER}) i;
        ANALYZE orders, lines"""
    )
    return oracle


def draw_order_filter(rng):
    """Returns a condition that PostgreSQL simplifies to a random filter on `orders`."""
    condition = rng.choice(["weight > random()", "weight > draw_share()"])
    for _ in range(rng.randint(0, 3)):
        condition = rng.choice(
            [
                "({}) AND line > 0",
                "false OR ({})",
                "NOT (NOT ({}) OR line <= 0)",
                "CASE WHEN true THEN {} END",
                "({}) = true",
            ]
        ).format(condition)
    return condition


def draw_joined_rows(rng):
    """Returns a query of the joined rows, in layers that PostgreSQL merges with their reader."""
    query = JOINED_ROWS
    for _ in range(rng.randint(0, 2)):
        query = rng.choice(
            [
                "SELECT * FROM ({}) layer",
                "SELECT id, weight, line + 1 AS line FROM ({}) layer WHERE line > 0",
                "WITH layer AS ({}) SELECT * FROM layer",
                "SELECT * FROM ({}) layer UNION ALL SELECT 0, 0::float8, 0",
            ]
        ).format(query)
    return query


@pytest.mark.parametrize("seed", range(3))
def test_random_filter_keeps_all_joined_rows_of_a_row_or_none(orders, seed):
    rng = random.Random(seed)
    orders.execute(
        "CREATE FUNCTION draw_share() RETURNS float8 LANGUAGE plpgsql"
        " AS 'BEGIN RETURN random(); END'"
    )
    for _ in range(20):
        counts = f"SELECT DISTINCT count(*) FROM {{}} WHERE {draw_order_filter(rng)} GROUP BY id"
        rows = draw_joined_rows(rng)
        query = rng.choice(
            [
                counts.format(JOIN),
                counts.format(f"({rows}) joined"),
                f"WITH joined AS ({rows}) {counts.format('joined')}",
                f"WITH joined AS NOT MATERIALIZED ({rows}) {counts.format('joined')}"
                f" UNION {counts.format('joined')}",
            ]
        )
        assert orders.assert_same_result(query) == [(str(LINES_PER_ORDER),)]


@pytest.mark.parametrize(
    "from_clause",
    [
        "orders, LATERAL (SELECT FROM lines WHERE order_id = id AND weight > random())",
        f"({JOINED_ROWS}), LATERAL (SELECT WHERE weight > random())",
    ],
)
def test_random_filter_of_a_lateral_subquery_applies_to_the_outer_row(orders, from_clause):
    orders.assert_same_result(f"SELECT DISTINCT count(*) FROM {from_clause} GROUP BY id")


def test_random_filter_precedes_the_deduplication_of_a_union(orders):
    # An order is absent only if the filter rejects all 40 of its rows.
    orders.assert_same_result(
        "SELECT count(*) FROM (SELECT order_id FROM lines UNION SELECT order_id FROM lines)"
        " WHERE random() < 0.5"
    )


def draw_seeded_query(rng):
    """Returns a query that draws its values in an order that no plan of PostgreSQL changes."""
    generators = ["random()", "random(1, 1000)", "random(0.00, 9.99)", "random_normal()"]
    templates = ["{}", "id + {}", "CASE WHEN id % 2 = 0 THEN {} END"]
    columns = ", ".join(
        f"{rng.choice(templates).format(rng.choice(generators))} AS value_{index}"
        for index in range(rng.randint(1, 3))
    )
    limit = rng.choice(["", "LIMIT 5", "LIMIT 5 OFFSET 7", "OFFSET 50"])
    return rng.choice(
        [
            f"SELECT id, {columns} FROM orders ORDER BY id DESC {limit}",
            f"SELECT line, {columns} FROM {JOIN} ORDER BY line {limit}",
            f"SELECT id, count(*), {columns} FROM {JOIN} GROUP BY id ORDER BY id {limit}",
            f"SELECT id FROM (SELECT id FROM orders ORDER BY id) ORDER BY random() {limit}",
            f"SELECT * FROM (SELECT id, {columns} FROM orders ORDER BY id) WHERE value_0 > 0.5",
            f"SELECT random(), random() FROM orders {limit}",
        ]
    )


@pytest.mark.parametrize("seed", range(3))
def test_seed_determines_each_value_and_the_state_of_the_generator(orders, seed):
    rng = random.Random(seed)
    for _ in range(25):
        orders.execute(f"SELECT setseed({rng.random()})")
        orders.assert_same_result(draw_seeded_query(rng), is_ordered=True)
        orders.assert_same_result("SELECT random()")


@pytest.mark.parametrize(
    "seeding",
    [
        "BEGIN; SET LOCAL seed = 0.5; COMMIT",
        "BEGIN; SET seed = 0.5; ROLLBACK",
        "SELECT set_config('seed', '0.5', true)",
    ],
)
def test_seed_outlasts_its_setting_and_applies_to_a_cached_plan(orders, seeding):
    orders.execute("PREPARE draws AS SELECT id, random(), random() FROM orders ORDER BY id")
    orders.execute("EXECUTE draws")
    orders.execute(seeding)
    orders.assert_same_result("EXECUTE draws")


def test_seed_of_the_same_statement(orders):
    orders.assert_same_result(
        """SELECT 0, 0::float8 FROM setseed(0.5)
        UNION ALL (SELECT id, random() FROM orders ORDER BY id DESC)"""
    )


@pytest.mark.parametrize(
    "body",
    [
        "plpgsql AS $$ BEGIN RETURN id || '-' || gen_random_uuid(); END $$",
        "plpgsql AS $$ DECLARE token text := random(); BEGIN RETURN id || token; END $$",
        "sql AS $$ SELECT id || '-' || gen_random_uuid() $$",
    ],
)
def test_stable_function_draws_one_value_for_a_replicated_row(orders, body):
    orders.execute(
        f"""CREATE TABLE carriers WITH (mpp.replicated) AS SELECT id FROM orders; ANALYZE carriers;
        CREATE FUNCTION make_token(id int) RETURNS text STABLE LANGUAGE {body}"""
    )
    orders.assert_same_result(
        """WITH tokens AS MATERIALIZED (SELECT id, make_token(id) AS token FROM carriers)
        SELECT count(DISTINCT token) FROM lines JOIN tokens ON id = order_id"""
    )


@pytest.mark.parametrize(
    "condition",
    [
        "tenant = current_setting('app.undefined')::int",
        "id < 0 OR tenant = current_setting('app.undefined')::int",
    ],
)
def test_check_raises_the_error_of_a_stable_expression_only_for_a_row(orders, condition):
    orders.execute("CREATE TABLE invoices (id int, tenant int)")
    for statement in [
        f"ALTER TABLE invoices ADD CHECK ({condition})",
        "INSERT INTO invoices SELECT id, id FROM orders WHERE id < 0",
        "INSERT INTO invoices SELECT -id, id FROM orders",
        "INSERT INTO invoices SELECT id, id FROM orders",
        "UPDATE invoices SET tenant = 1 WHERE id > 0",
        f"ALTER TABLE invoices ADD CHECK ({condition})",
        f"COPY invoices FROM PROGRAM 'true' WHERE {condition}",
    ]:
        orders.assert_same_outcome(statement)


@pytest.mark.parametrize(
    "second_branch",
    [
        "SELECT * FROM events",
        "SELECT id::bigint, happened_at + interval '1 minute' FROM events",
        "SELECT id, happened_at::timestamp FROM events",
    ],
)
def test_conditional_column_over_a_union_has_the_settings_of_its_fetch(oracle, second_branch):
    oracle.execute(
        f"""CREATE TABLE events (id, happened_at) AS
          SELECT 1, timestamptz '2020-01-01 23:00+00' FROM generate_series(1, 2);
        CREATE VIEW all_events AS SELECT * FROM events UNION ALL {second_branch};
        BEGIN;
        DECLARE days CURSOR FOR
          SELECT CASE WHEN id = 1 THEN happened_at::date END FROM all_events"""
    )
    for zone in ["UTC", "Asia/Kolkata", "America/Lima", "Asia/Tokyo", "UTC"]:
        oracle.execute(f"SET LOCAL TimeZone = '{zone}'")
        oracle.assert_same_result("FETCH days")


@pytest.mark.parametrize(
    "key", ["current_setting('port')::int", "date '2020-01-01'", "pg_catalog.length('a')"]
)
@pytest.mark.parametrize("grouping", ["ROLLUP ({}, id)", "CUBE (id, {})", "ROLLUP ({})"])
def test_expression_over_a_grouping_key_without_a_column(orders, key, grouping):
    orders.assert_same_result(
        f"SELECT {key}, {key} + 1, count(*) FROM orders GROUP BY {grouping.format(key)}"
    )


def test_filter_below_order_by_has_the_result_of_the_sorting_plan(orders):
    # With an index scan, PostgreSQL would evaluate the filter at each fetch instead.
    orders.execute(
        """BEGIN; SET LOCAL enable_indexscan = off; SET LOCAL app.divisor = 2;
        DECLARE ids CURSOR FOR
          SELECT id FROM orders WHERE id % current_setting('app.divisor')::int = 0 ORDER BY id"""
    )
    orders.assert_same_result("FETCH 3 FROM ids", is_ordered=True)
    orders.execute("SET LOCAL app.divisor = 5")
    orders.assert_same_result("FETCH ALL FROM ids", is_ordered=True)
