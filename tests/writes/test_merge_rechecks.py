"""A statement that waits for a concurrent change keeps each row's own source row."""

import pytest

from harness.interleaving import run_interleaving

STORAGES = ["USING mpp", "USING heap"]
SETUP = """
    DROP TABLE IF EXISTS web, shop CASCADE;
    CREATE TABLE t (id int, quantity int) {storage};
    CREATE TABLE web (id int, quantity int) {source_storage};
    CREATE TABLE shop (LIKE web) {source_storage};
    INSERT INTO t SELECT n, 100 FROM generate_series(1, 150) n;
    INSERT INTO web SELECT n, 6 FROM generate_series(1, 19, 2) n;
    INSERT INTO shop SELECT n, 6 FROM generate_series(2, 20, 2) n; ANALYZE t, web, shop;
    CREATE OR REPLACE FUNCTION keep_value(value int) RETURNS int LANGUAGE plpgsql
        AS 'BEGIN RETURN value; END';
    CREATE VIEW orders AS SELECT id, keep_value(quantity) AS quantity FROM web UNION ALL TABLE shop;
    CREATE OR REPLACE FUNCTION list_orders() RETURNS TABLE (id int, quantity int) STABLE
        LANGUAGE sql AS 'TABLE orders';
    CREATE OR REPLACE FUNCTION wrap_orders() RETURNS TABLE (id int, quantity int) STABLE
        LANGUAGE sql AS 'SELECT * FROM list_orders()'"""
SOURCES = {
    "subquery": "(SELECT id, keep_value(quantity) AS quantity FROM web UNION ALL TABLE shop)",
    "plain": "(TABLE web UNION ALL TABLE shop)",
    "view": "orders",
    "nested": "(SELECT * FROM (TABLE orders UNION ALL SELECT 0, 0 WHERE false) o WHERE id > 0)",
    "cte": "(WITH o AS NOT MATERIALIZED (TABLE web UNION ALL TABLE shop) TABLE o)",
    "function": "wrap_orders()",
}
STATEMENTS = [
    """MERGE INTO t USING {source} s ON s.id = t.id
       WHEN MATCHED THEN UPDATE SET quantity = t.quantity - s.quantity
       WHEN NOT MATCHED THEN INSERT VALUES (s.id, -s.quantity)""",
    "UPDATE t SET quantity = t.quantity - s.quantity FROM {source} s WHERE s.id = t.id",
    "UPDATE t SET quantity = quantity - 6 WHERE id IN (SELECT id FROM {source} s)",
]


def run_behind_change(connect, setup, change, statement, settings=""):
    steps = [("a", f"BEGIN; {change}"), ("b", f"{settings} {statement}"), ("a", "COMMIT")]
    outcomes, rows = run_interleaving(connect, setup, steps)
    assert outcomes[1][1:3] == (True, None), outcomes
    return rows


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize(
    ("storage", "source_storage"),
    [("USING mpp", "USING mpp"), ("USING mpp", "USING heap"), ("USING heap", "USING heap")],
)
def test_union_source_loses_no_update(connect, storage, source_storage, source):
    expected_rows = [(n, 100 + 1000 * (n in {4, 16}) - 6 * (n <= 20)) for n in range(1, 151)]
    for statement in STATEMENTS:
        for settings in ["", "SET enable_hashjoin = off; SET enable_mergejoin = off;"]:
            rows = run_behind_change(
                connect,
                SETUP.format(storage=storage, source_storage=source_storage),
                "UPDATE t SET quantity = quantity + 1000 WHERE id IN (4, 16)",
                statement.format(source=SOURCES[source]),
                settings,
            )
            assert rows == expected_rows, (statement, settings)


def test_condition_still_reaches_the_branches(connection):
    connection.execute(SETUP.format(storage="USING heap", source_storage="USING heap"))
    plan = connection.execute(f"""
        EXPLAIN UPDATE t SET quantity = s.quantity FROM {SOURCES["plain"]} s
        WHERE s.id = t.id AND t.id = 4""").fetchall()
    assert sum("Filter: (id = 4)" in line for (line,) in plan) == 3


@pytest.mark.parametrize("min_row_count", [0, -1])
@pytest.mark.parametrize("storage", STORAGES)
@pytest.mark.parametrize(
    "change",
    [
        "DELETE FROM t WHERE id = 2",
        "UPDATE t SET price = 0 WHERE id = 2; DELETE FROM t WHERE id = 2",
    ],
)
def test_deleted_row_without_a_source_inserts_nothing(connect, storage, change, min_row_count):
    setup = f"""
        CREATE TABLE t (id int, price int) {storage};
        INSERT INTO t VALUES (1, 10), (2, 20), (3, 30);
        CREATE TABLE child (id int, price int);
        INSERT INTO child VALUES (1, 11), (4, 44), (NULL, NULL)"""
    actions = """WHEN MATCHED THEN UPDATE SET price = s.price
        WHEN NOT MATCHED AND s.id = 4 THEN INSERT VALUES (s.id, s.price)
        WHEN NOT MATCHED THEN INSERT VALUES (coalesce(s.id, 0), 0)
        WHEN NOT MATCHED BY SOURCE THEN {}"""
    for statement in [
        f"MERGE INTO t USING child s ON s.id = t.id {actions.format('DELETE')}",
        f"""MERGE INTO t USING child s LEFT JOIN (VALUES (1)) v (n) ON n = s.id ON s.id = t.id
            {actions.format("DELETE")}""",
        f"""WITH m AS (MERGE INTO t USING (VALUES (1, 11), (4, 44), (NULL, NULL)) s (id, price)
            ON s.id = t.id {actions.format("DELETE")}) SELECT""",
    ]:
        settings = f"SET mpp.bulk_modification_rows = {min_row_count};"
        rows = run_behind_change(connect, setup, change, statement, settings)
        assert rows == [(0, 0), (1, 11), (4, 44)], statement
