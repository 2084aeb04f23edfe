"""A filter protects the select list of a view, also if PostgreSQL's executor reads that view."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until

# Each divides by zero for store 0.
VIEWS = {
    "grouped": "SELECT store_id, sum(amount) / sum(quantity) AS price FROM lines GROUP BY 1",
    "argument": "SELECT store_id, max(amount / quantity) AS price FROM lines GROUP BY 1",
    "distinct": "SELECT DISTINCT store_id, amount / quantity AS price FROM lines",
    "window": "SELECT store_id, amount / sum(quantity) OVER (PARTITION BY store_id) AS price"
    " FROM lines",
    "sorted": "SELECT store_id, amount / quantity AS price FROM lines ORDER BY 2",
    "union": "SELECT store_id, max(amount / quantity) AS price FROM lines GROUP BY 1"
    " UNION ALL SELECT -store_id, min(amount) FROM lines WHERE store_id > 0 GROUP BY 1",
}
LOOKUP = "(SELECT price FROM prices p WHERE p.store_id = s.store_id)"
STATEMENTS = [
    "INSERT INTO stores VALUES (99, (SELECT price FROM prices WHERE store_id = 2))",
    "INSERT INTO stores VALUES (99, (SELECT price FROM prices WHERE store_id = (SELECT 2)))",
    "INSERT INTO stores VALUES (99, (SELECT price FROM prices WHERE store_id = get_stable(2)))",
    "INSERT INTO stores VALUES (99, (SELECT price FROM prices WHERE get_stable(store_id) = 2))",
    "INSERT INTO stores VALUES (99, (SELECT price FROM (TABLE prices) p WHERE store_id = 2))",
    "UPDATE stores s SET price = p.price FROM prices p"
    " WHERE p.store_id = s.store_id AND s.store_id = 2",
    "DELETE FROM stores WHERE store_id = 2"
    " AND store_id IN (SELECT store_id FROM prices WHERE price > 0)",
    "MERGE INTO stores s USING prices p ON p.store_id = s.store_id AND s.store_id = 2"
    " WHEN MATCHED THEN UPDATE SET price = p.price",
    f"UPDATE stores s SET price = {LOOKUP}",
    f"UPDATE stores s SET price = get_volatile(1) + {LOOKUP} WHERE store_id = 3",
    f"DELETE FROM stores s WHERE {LOOKUP} > 9 RETURNING {LOOKUP}",
    f"INSERT INTO stores AS s VALUES (3) ON CONFLICT (store_id) DO UPDATE SET price = {LOOKUP}",
    f"SELECT {LOOKUP} FROM stores s FOR UPDATE",
    "SELECT p.price FROM stores s LEFT JOIN prices p USING (store_id)"
    " WHERE s.store_id = 2 FOR UPDATE OF s",
    f"SELECT p.price FROM stores s, LATERAL ({LOOKUP} LIMIT 1) p FOR SHARE OF s",
]


def create_schema(oracle, view):
    oracle.execute(
        f"""
        CREATE TABLE lines AS SELECT n AS store_id, n AS quantity, n * n AS amount
            FROM generate_series(0, 30) n;
        CREATE TABLE stores (store_id int PRIMARY KEY, price bigint);
        INSERT INTO stores SELECT generate_series(1, 12);
        ANALYZE lines, stores;
        CREATE VIEW prices AS {VIEWS[view]};
        CREATE FUNCTION get_volatile(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
        CREATE FUNCTION get_stable(int) RETURNS int STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT $1); END';
        """
    )


@pytest.mark.parametrize("view", VIEWS)
def test_excluded_rows_of_a_view_raise_no_error(oracle, view):
    create_schema(oracle, view)
    for statement in STATEMENTS:
        oracle.execute("BEGIN")
        oracle.assert_same_result(statement)
        oracle.assert_same_result("TABLE stores")
        oracle.execute("ROLLBACK")
    oracle.execute(f"EXPLAIN ANALYZE SELECT {LOOKUP} FROM stores s FOR UPDATE")
    oracle.execute("INSERT INTO stores VALUES (0)")
    assert oracle.assert_same_error(f"UPDATE stores s SET price = {LOOKUP}") == "22012"


@pytest.mark.parametrize(
    "source", ["prices", "(SELECT store_id, amount / quantity AS price FROM lines)"]
)
def test_volatile_filter_precedes_the_select_list_of_a_view(oracle, source):
    create_schema(oracle, "grouped")
    for statement in [
        f"SELECT * FROM {source} p WHERE store_id = get_volatile(2)",
        f"SELECT sum(price) FROM {source} p WHERE get_volatile(store_id) > 0 AND store_id < 9",
        f"UPDATE stores s SET price = p.price FROM {source} p"
        " WHERE p.store_id = s.store_id AND get_volatile(p.store_id) = 2 RETURNING s.*",
    ]:
        oracle.assert_same_result(statement)


def test_volatile_filter_precedes_the_select_list_of_a_joined_view(oracle):
    create_schema(oracle, "grouped")
    oracle.assert_same_result(
        "SELECT price FROM prices p JOIN lines USING (store_id) WHERE get_volatile(p.store_id) = 2"
    )


VOLATILE_FILTER = "get_volatile(store_id) = 2"
VOLATILE_STATEMENTS = [
    f"SELECT price FROM prices WHERE {VOLATILE_FILTER}",
    f"SELECT price FROM (SELECT * FROM prices) p WHERE {VOLATILE_FILTER}",
    f"SELECT price FROM (TABLE prices UNION ALL TABLE prices) p WHERE {VOLATILE_FILTER}",
    f"SELECT price FROM (TABLE prices UNION TABLE prices) p WHERE {VOLATILE_FILTER}",
    f"SELECT price FROM prices WHERE {VOLATILE_FILTER}"
    " AND store_id IN (SELECT store_id FROM lines)",
    f"SELECT sum(price), (SELECT count(*) FROM lines) FROM prices WHERE {VOLATILE_FILTER}",
    f"WITH p AS (TABLE prices) SELECT price FROM p WHERE {VOLATILE_FILTER}",
    f"WITH p AS NOT MATERIALIZED (TABLE prices) SELECT price FROM p WHERE {VOLATILE_FILTER}"
    " UNION ALL SELECT price FROM p WHERE get_volatile(store_id) = 3",
    "SELECT p.price FROM stores s LEFT JOIN (TABLE prices) p"
    " ON p.store_id = s.store_id AND get_volatile(p.store_id) = 2",
    f"INSERT INTO stores SELECT 99, price FROM (TABLE prices) p WHERE {VOLATILE_FILTER}",
    "MERGE INTO stores s USING (TABLE prices) p"
    " ON p.store_id = s.store_id AND get_volatile(p.store_id) = 2"
    " WHEN MATCHED THEN UPDATE SET price = p.price RETURNING s.*",
]


FOLLOWS_SORT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a filter with a side effect stays above a sort"
)


@pytest.mark.parametrize(
    "view", [pytest.param(name, marks=FOLLOWS_SORT if name == "sorted" else ()) for name in VIEWS]
)
def test_volatile_filter_precedes_the_select_list_of_a_view_in_a_subplan(oracle, view):
    create_schema(oracle, view)
    for statement in VOLATILE_STATEMENTS:
        oracle.assert_same_outcome(statement)


def test_volatile_filter_precedes_a_virtual_column(oracle):
    create_schema(oracle, "grouped")
    oracle.execute(
        "ALTER TABLE lines ADD price int GENERATED ALWAYS AS (amount / quantity) VIRTUAL"
    )
    for source in ["lines", "(TABLE lines) nested"]:
        for condition in ["true", "store_id IN (SELECT store_id FROM lines)"]:
            oracle.assert_same_result(
                f"SELECT sum(price) FROM {source} WHERE {VOLATILE_FILTER} AND {condition}"
            )


@pytest.mark.parametrize(
    "source",
    [
        "queue",
        "(SELECT id, rank + 1 FROM queue) nested",
        "(SELECT * FROM (SELECT id, priority + 1 FROM jobs) ranks ORDER BY id) sorted",
        "(TABLE queue UNION ALL SELECT -id, priority + 1 FROM jobs) united",
        "((SELECT id, 0 FROM jobs ORDER BY id) UNION ALL SELECT -id, priority + 1 FROM jobs) u",
    ],
)
def test_side_effect_above_a_sorted_view_occurs_only_for_fetched_rows(oracle, source):
    oracle.execute(
        """CREATE TABLE jobs (id int PRIMARY KEY, priority int);
           INSERT INTO jobs SELECT id, id % 3 FROM generate_series(1, 1000) id;
           ANALYZE jobs;
           CREATE VIEW queue AS SELECT id, priority + 1 AS rank FROM jobs ORDER BY id;
           CREATE SEQUENCE calls"""
    )
    oracle.assert_same_result(f"SELECT id FROM {source} WHERE nextval('calls') + id > 0 LIMIT 1")
    assert oracle.assert_same_result("SELECT currval('calls')") == [("1",)]


def test_view_below_a_volatile_filter_is_grouped_on_the_nodes(oracle):
    create_schema(oracle, "grouped")
    for statement in VOLATILE_STATEMENTS:
        plan = "\n".join(line for (line,) in oracle.mpp.execute(f"EXPLAIN {statement}"))
        assert re.search(r"MppQuery.*Aggregate", plan, re.DOTALL), statement


def test_repetition_of_a_view_skips_an_unreached_subquery(oracle):
    create_schema(oracle, "grouped")
    oracle.execute("CREATE SEQUENCE numbers; CREATE TABLE rates USING heap AS TABLE stores")
    for value in [
        "(SELECT store_id FROM stores)",
        "(SELECT store_id FROM rates)",
        "(SELECT nextval('numbers'))",
        "(SELECT min(store_id) FROM rates WHERE store_id > 1)",
        "get_stable((SELECT store_id FROM stores WHERE store_id <= s.store_id))",
    ]:
        for offset in [100, 25, 0]:
            oracle.assert_same_outcome(
                f"""UPDATE stores s SET price = (SELECT count(*) FROM prices
                        WHERE store_id = s.store_id + {offset} AND price = {value}) RETURNING *"""
            )
            oracle.assert_same_result("SELECT nextval('numbers')")


def test_repetition_of_a_view_has_the_variables_of_a_function(oracle):
    create_schema(oracle, "grouped")
    oracle.execute(
        """CREATE FUNCTION count_prices(shift int, last_id int) RETURNS SETOF stores
           LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY
               UPDATE stores s SET price = (SELECT count(*) FROM prices
                   WHERE store_id = s.store_id + shift AND store_id <> last_id
                       AND price >= (SELECT store_id FROM stores WHERE store_id <= last_id))
               RETURNING *;
           END $$"""
    )
    for mode in ["force_custom_plan", "force_generic_plan"]:
        oracle.execute(f"SET plan_cache_mode = {mode}")
        oracle.assert_same_result("SELECT * FROM count_prices(100, 5)")
        oracle.assert_same_result("SELECT * FROM count_prices(0, 1)")
        assert oracle.assert_same_error("SELECT * FROM count_prices(0, 5)") == "21000"


def test_generic_plan_filters_a_view_by_each_value(oracle):
    create_schema(oracle, "grouped")
    oracle.execute(
        f"""SET plan_cache_mode = force_generic_plan;
            PREPARE add_prices(int) AS UPDATE stores s
                SET price = {LOOKUP} + (SELECT price FROM prices WHERE store_id = $1) RETURNING *"""
    )
    for store_id in ["2", "0", "NULL", "7"]:
        oracle.assert_same_outcome(f"EXECUTE add_prices({store_id})")


def test_filter_stays_above_a_security_barrier(oracle):
    create_schema(oracle, "grouped")
    oracle.execute(
        """CREATE VIEW visible_lines WITH (security_barrier) AS SELECT DISTINCT store_id FROM lines
           WHERE store_id IN (SELECT store_id FROM stores)"""
    )
    oracle.assert_same_result(
        "INSERT INTO stores VALUES"
        " (99, (SELECT store_id FROM visible_lines WHERE 12 / store_id = 6)) RETURNING *"
    )


def test_recheck_filters_a_view_by_the_new_row(oracle, connect):
    create_schema(oracle, "grouped")
    writer = connect()
    writer.execute("UPDATE stores SET price = 4")
    writer.execute("BEGIN; UPDATE stores SET price = 20 WHERE store_id = 1")
    statement = """UPDATE stores s SET price = (SELECT -price FROM prices WHERE store_id = s.price)
                   WHERE store_id = 1 RETURNING price"""
    blockers = f"SELECT pg_blocking_pids({oracle.mpp.info.backend_pid})"
    with ThreadPoolExecutor() as executor:
        update = executor.submit(oracle.mpp.execute, statement)
        try:
            wait_until(lambda: writer.execute(blockers).fetchone()[0])
        finally:
            writer.execute("COMMIT")
        assert update.result().fetchall() == [(-20,)]
