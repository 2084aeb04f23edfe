"""A rewrite keeps the extremes, collations, placements and rows of what it replaces."""

import pytest
from psycopg import errors

from harness.derived_storage import is_valid, list_read_derived_tables

SALES = """CREATE TABLE sales (id integer PRIMARY KEY, store integer, price integer);
    INSERT INTO sales SELECT n, n % 3, CASE WHEN n <= 30 THEN n END FROM generate_series(1, 90) n"""
TOTALS = "SELECT store, sum(price) FROM sales GROUP BY 1"


@pytest.mark.parametrize(
    "aggregate",
    ["max(price)", "min(-price)", "bool_or(price > 99)", "max(id) FILTER (WHERE price > 0)"],
)
def test_advance_stores_an_extreme_whose_counts_cancel(views, aggregate):
    views.execute(SALES)
    views.create_view("v", f"SELECT store, count(*), {aggregate} FROM sales GROUP BY 1")
    views.execute("UPDATE sales SET price = 500 WHERE id = 50")
    for function in ("advance", "fold"):
        views.mpp.execute(f"SELECT mpp.{function}_view('v')")
        views.check_query("TABLE v", ["v"])


def test_extremes_keep_their_collation(views):
    views.execute("""
        CREATE TABLE items (id integer, brand text COLLATE "en-x-icu", store integer);
        INSERT INTO items VALUES (1, 'adidas', 1), (2, 'Puma', 1), (3, 'Zara', 2);
        CREATE TABLE stores AS SELECT id AS store, brand AS name FROM items""")
    views.create_view("by_key", "SELECT brand, store, count(*) FROM items GROUP BY 1, 2")
    views.check_query("SELECT min(brand), max(brand) FROM items", ["by_key"])
    views.check_query(
        "SELECT min(name), max(name) FROM items JOIN stores USING (store)", ["by_key"]
    )
    views.execute("DELETE FROM items WHERE id = 3")
    views.mpp.execute("DROP MATERIALIZED VIEW by_key")
    views.create_view("bytewise", 'SELECT min(brand COLLATE "C") FROM items')
    views.check_query("SELECT min(brand) FROM items", [])
    views.create_view("linguistic", "SELECT min(brand) FROM items")
    views.check_query("SELECT min(brand) FROM items", ["linguistic"])


def test_consolidated_slice_reads_the_whole_copy_of_a_replicated_table(views):
    views.execute("""
        CREATE TABLE customers (id integer PRIMARY KEY, city integer) WITH (mpp.replicated);
        CREATE TABLE shipments (id integer PRIMARY KEY, city integer);
        INSERT INTO customers SELECT n, n % 100 FROM generate_series(1, 10000) n;
        INSERT INTO shipments TABLE customers; ANALYZE customers, shipments""")
    views.mpp.execute("CREATE INDEX c ON customers USING mpp_copy (city)")
    views.mpp.execute("SET mpp.consolidated_node_count = 2")
    views.execute("UPDATE customers SET city = city + 1 WHERE id % 7 = 0")
    views.check_query("SELECT count(*) FROM customers FULL JOIN shipments USING (city)", ["c"])


@pytest.mark.parametrize("mode", ["UPDATE", "KEY SHARE"])
def test_view_below_a_locking_clause_has_its_rows(views, mode):
    views.execute(SALES)
    views.create_view("v", TOTALS)
    views.execute("""
        CREATE VIEW combined AS TABLE v UNION ALL SELECT 1, 7;
        CREATE VIEW nested AS SELECT * FROM sales WHERE store IN (SELECT store FROM combined)""")
    for source in ("sales JOIN combined USING (store)", "nested"):
        assert views.assert_same_result(f"SELECT * FROM {source} FOR {mode}")


@pytest.mark.parametrize(
    "query",
    [
        "TABLE v EXCEPT VALUES (0, 165)",
        f"WITH totals AS MATERIALIZED ({TOTALS}) TABLE totals",
        f"SELECT * FROM ({TOTALS} OFFSET 0) WHERE 1 / (sum + 1) = 0",
    ],
)
def test_view_matches_below_a_fence(views, query):
    views.execute(SALES)
    views.create_view("v", TOTALS)
    views.check_query(query, ["v"])


def test_no_view_matches_in_a_security_barrier_view(views):
    views.execute(f"{SALES}; CREATE VIEW guarded WITH (security_barrier) AS {TOTALS}")
    views.create_view("v", TOTALS)
    views.check_query("TABLE guarded", [])
    views.check_query(f"TABLE guarded UNION ALL {TOTALS}", ["v"])


@pytest.mark.parametrize(
    ("column_type", "values"),
    [
        ("level", ["high", "low", "medium"]),
        ("bytea", ["", "\\x00", "\\xff01"]),
        ("inet", ["10.0.0.1", "10.0.0.1/8", "::1"]),
        ("money", ["1", "-2", "0"]),
        ("oid", ["1", "4000000000", "0"]),
        ("varbit", ["1", "10", "100"]),
    ],
)
def test_key_whose_bytes_decide_equality(views, column_type, values):
    views.execute(f"""
        CREATE TYPE level AS ENUM ('low', 'medium', 'high');
        CREATE TABLE t (id integer, key {column_type})""")
    insert = f"""INSERT INTO t SELECT n, (ARRAY{values})[n % 4]::{column_type}
                 FROM generate_series(1, 40) n"""
    views.execute(insert)
    views.create_view("v", "SELECT key, sum(id), max(id) FROM t GROUP BY 1")
    views.create_view("w", "SELECT key, id % 3 AS rest, count(id) FROM t GROUP BY 1, 2")
    for write in (insert, f"DELETE FROM t WHERE key = '{values[1]}' OR id > 30", insert):
        views.execute(write)
        for function in ("fold", "advance", "fold"):
            views.mpp.execute(f"SELECT mpp.{function}_view(unnest('{{v, w}}'::regclass[]))")
            views.check_query("SELECT key::text, sum, max FROM v", ["v"])
            views.check_query("SELECT key::text, rest, count FROM w", ["w"])
            query = f"SELECT count(DISTINCT key), sum(id) FROM t WHERE key > '{values[1]}'"
            views.assert_same_result(query)


def test_build_ignores_the_error_of_a_row_that_its_transaction_has_deleted(views):
    views.execute("CREATE TABLE t AS SELECT unnest('{5, unknown, 7}'::text[]) AS weight")
    definition = "SELECT sum(weight::integer) FROM t"
    with pytest.raises(errors.InvalidTextRepresentation):
        views.create_view("v", definition)
    views.execute("BEGIN; DELETE FROM t WHERE weight = 'unknown'")
    views.create_view("v", definition)
    assert not is_valid(views.mpp, "v")
    views.check_query("TABLE v", [])
    views.execute("COMMIT")
    views.mpp.execute("SELECT mpp.advance_view('v')")
    views.check_query("TABLE v", ["v"])


def test_matching_stops_at_its_budget(views):
    """Without a budget, the partial periods of this query have millions of alternatives."""
    views.execute("""
        CREATE TABLE scans AS SELECT n AS id, timestamp '2020-01-01' + n * interval '25 hours' AS at
        FROM generate_series(1, 2000) n""")
    for unit in ("year", "quarter", "month", "week", "day", "hour", "minute"):
        for divisor in range(2, 10):
            keys = f"date_trunc('{unit}', at), id % {divisor}"
            views.create_view(
                f"{unit}_{divisor}", f"SELECT {keys}, sum(id) FROM scans GROUP BY 1, 2"
            )
    query = """SELECT sum(id) FROM scans
               WHERE at >= '2020-02-11 10:17:03' AND at < '2024-08-21 11:43:09'"""
    views.assert_same_result(query)
    assert list_read_derived_tables(views.mpp, query)


@pytest.mark.parametrize(("branch_count", "expected_names"), [(50, ["v"]), (400, [])])
def test_long_case_reads_the_table(views, branch_count, expected_names):
    views.execute(SALES)
    views.create_view("v", TOTALS)
    branches = " ".join(f"WHEN store = {number} THEN price" for number in range(branch_count))
    views.check_query(f"SELECT sum(CASE {branches} END) FROM sales", expected_names)
