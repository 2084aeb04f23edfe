"""Advances of views with joins, which read a copy of the fact table for a changed dimension."""

import random

import pytest

from harness.derived_storage import get_storage_name

DIMENSIONS = """
    CREATE TABLE regions (region_id integer PRIMARY KEY, zone integer) WITH (mpp.replicated);
    CREATE TABLE customers (customer_id integer PRIMARY KEY, region_id integer, note text);
    INSERT INTO regions SELECT i, i % 2 FROM generate_series(0, 4) AS i;
    INSERT INTO customers SELECT i, i % 5 FROM generate_series(0, 49) AS i;
    CREATE SEQUENCE sale_ids"""
SALES = "CREATE TABLE sales (id bigint PRIMARY KEY, customer_id integer, amount integer)"
PARTITIONED_SALES = f"""{SALES} PARTITION BY HASH (id);
    CREATE TABLE sales_0 PARTITION OF sales FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE sales_1 PARTITION OF sales FOR VALUES WITH (MODULUS 2, REMAINDER 1)"""
INSERT = """INSERT INTO sales SELECT nextval('sale_ids'), nullif(i % {}, 7), i
            FROM generate_series(1, {}) AS i"""
TABLES = "regions JOIN customers USING (region_id) JOIN sales USING (customer_id)"
COPY_USE_COUNT = "SELECT use_count FROM mpp.incremental_views WHERE kind = 'copy'"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(4, {"mpp.enable_view_maintenance": "off"})


def create_view(connection, aggregate):
    definition = f"SELECT zone, count(*), {aggregate} FROM {TABLES} GROUP BY 1"
    connection.execute(f"CREATE MATERIALIZED VIEW m WITH (mpp.incremental) AS {definition}")
    return definition


def check_view(connection, definition):
    query = f"SELECT r::text FROM ({definition}) AS r ORDER BY 1"
    connection.execute("SET mpp.enable_view_rewrite = off")
    expected_rows = connection.execute(query).fetchall()
    connection.execute("SET mpp.enable_view_rewrite = on; SET mpp.force_view_rewrite = on")
    assert connection.execute(query).fetchall() == expected_rows


@pytest.mark.parametrize(
    ("sales", "included_columns", "aggregate"),
    [
        (SALES, "amount", "sum(amount)"),
        (SALES, "id", "sum(amount)"),
        (SALES, "amount", "max(amount)"),
        (PARTITIONED_SALES, "amount", "sum(amount)"),
        (PARTITIONED_SALES, "id", "sum(amount)"),
    ],
    ids=["covering", "lookup", "extreme", "partitioned", "partitioned_lookup"],
)
def test_random_changes(connection, sales, included_columns, aggregate):
    generator = random.Random(f"{sales} {included_columns} {aggregate}")
    connection.execute(f"""{DIMENSIONS}; {sales}; {INSERT.format(55, 2000)}; ANALYZE;
        CREATE INDEX c ON sales USING mpp_copy (customer_id) INCLUDE ({included_columns})""")
    definition = create_view(connection, aggregate)

    def make_writes():
        key = generator.randrange(55)
        statements = [
            INSERT.format(55, 60),
            f"DELETE FROM sales WHERE id % 97 = {key}",
            f"UPDATE sales SET customer_id = {key}, amount = -amount WHERE id % 89 = {key}",
            f"UPDATE customers SET region_id = nullif({key} % 6, 5) WHERE customer_id % 23 = 3",
            f"UPDATE customers SET note = '{key}'",
            f"DELETE FROM customers WHERE customer_id = {key}",
            f"INSERT INTO customers VALUES ({key}, 1) ON CONFLICT DO NOTHING",
            f"UPDATE regions SET zone = zone + 1 WHERE region_id = {key % 5}",
        ]
        return "; ".join(generator.sample(statements, 3))

    connection.execute("SET mpp.force_view_rewrite = on")
    advance_use_count = 0
    for _ in range(15):
        connection.execute(make_writes())
        advance_use_count -= connection.execute(COPY_USE_COUNT).fetchone()[0]
        with connection.transaction():
            connection.execute(make_writes())
            for name in generator.choice(["m", "m", "cm", "mc"]):
                connection.execute(f"SELECT mpp.advance_view('{name}')")
            advance_use_count += connection.execute(COPY_USE_COUNT).fetchone()[0]
            check_view(connection, definition)
        connection.execute("SELECT mpp.advance_view('m')")
        check_view(connection, definition)
    assert advance_use_count > 0


def test_copy_is_chosen_by_cost_and_only_for_a_relevant_change(connection):
    connection.execute(f"""{DIMENSIONS}; {SALES}; {INSERT.format(20000, 60000)}; ANALYZE;
        ALTER TABLE sales SET (autovacuum_enabled = off);
        SELECT pg_restore_relation_stats(
            'schemaname', current_schema::text, 'relname', 'sales', 'reltuples', 1e8::real);
        CREATE INDEX c ON sales USING mpp_copy (customer_id) INCLUDE (amount)""")
    definition = create_view(connection, "sum(amount)")
    row_count_query = f"SELECT count(*) FROM {get_storage_name(connection, 'm')}"
    for assignment, expected_use_count, expected_row_count in [
        ("note = 'unread'", 0, 2),
        ("region_id = 1", 1, 4),
    ]:
        connection.execute(f"UPDATE customers SET {assignment} WHERE customer_id IN (0, 40)")
        connection.execute("SELECT mpp.advance_view('m')")
        assert connection.execute(COPY_USE_COUNT).fetchone() == (expected_use_count,)
        assert connection.execute(row_count_query).fetchone() == (expected_row_count,)
    check_view(connection, definition)
