"""The select list of a cursor has the settings of the fetch that returns the row."""

import pytest

CHANGES = [
    "SET LOCAL app.region = 'south'",
    "SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL DateStyle = 'German'",
    "SELECT set_config('app.region', 'west', true); SET LOCAL ROLE pg_read_all_data",
]


@pytest.fixture
def orders(oracle):
    """The rows differ only in `id`, so no result depends on their order."""
    oracle.execute(
        """
        CREATE TABLE orders AS SELECT n AS id, 0 AS quantity, 1 AS carrier_id,
            timestamptz '2026-01-31 23:00+00' AS created_at FROM generate_series(1, 100) n;
        CREATE TABLE carriers USING heap AS SELECT 1 AS carrier_id, 'rail' AS name;
        CREATE FUNCTION get_region() RETURNS text STABLE LANGUAGE plpgsql
            AS $$BEGIN RETURN current_setting('app.region'); END$$;
        CREATE FUNCTION get_day(timestamptz) RETURNS date STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN $1::date; END';
        CREATE VIEW local_orders AS SELECT id, carrier_id, quantity, 1 / quantity AS share,
            created_at::date AS day, current_setting('app.region') AS region FROM orders;
        SET app.region = 'north';
        SET TimeZone = 'UTC'
        """
    )
    return oracle


def test_cursor_follows_changed_settings(orders):
    for query in [
        "SELECT current_setting('app.region') FROM orders",
        "SELECT current_user, quantity, created_at::text, to_char(created_at, 'DD') FROM orders",
        "SELECT get_region(), get_day(created_at) FROM orders JOIN carriers USING (carrier_id)",
        "SELECT max(created_at)::date, get_region() FROM orders GROUP BY id",
        "SELECT (max(created_at) OVER (PARTITION BY id))::date FROM orders LIMIT 50",
        "SELECT upper(region), day + 1, name FROM local_orders JOIN carriers USING (carrier_id)",
        "SELECT CASE WHEN quantity > 0 THEN share::text ELSE region END FROM local_orders",
        "SELECT * FROM (SELECT max(created_at)::date FROM orders GROUP BY id) latest",
        "WITH recent AS (SELECT region FROM local_orders LIMIT 9) TABLE recent",
        "SELECT to_jsonb(o) - 'id' FROM orders o",
        "SELECT to_jsonb(o) FROM (SELECT created_at FROM orders) o",
        "SELECT day, ARRAY(SELECT quantity) FROM local_orders JOIN carriers USING (carrier_id)",
        """(SELECT region, day FROM local_orders LIMIT 2)
           UNION ALL SELECT 'total', NULL FROM orders WHERE id = 1
           UNION ALL SELECT lower(region), created_at::date FROM local_orders JOIN orders USING (id)
           WHERE id < 0""",
        """SELECT region FROM local_orders
           UNION ALL SELECT current_setting('app.region') FROM orders""",
        "SELECT region, day FROM orders o LEFT JOIN local_orders l ON l.id = o.id + 1000",
        "SELECT day FROM orders LEFT JOIN local_orders USING (id)",
        "SELECT get_region(), get_day(created_at), created_at::date FROM orders ORDER BY id",
        # These are computed at the first fetch.
        "SELECT region, day FROM local_orders ORDER BY day",
        "SELECT created_at::date FROM orders GROUP BY id, 1",
    ]:
        for kind in ["", "SCROLL"]:
            orders.execute(f"BEGIN; DECLARE report {kind} CURSOR FOR {query}; FETCH 0 IN report")
            for change in CHANGES:
                orders.assert_same_result(f"FETCH report /* {query} */")
                orders.execute(change)
            if "'total'" not in query:
                orders.assert_same_result(f"FETCH ALL report /* {query} */")
            orders.execute("ROLLBACK")


def test_loop_follows_a_changed_setting(orders):
    orders.execute(
        """CREATE FUNCTION list_regions(suffix text) RETURNS SETOF text LANGUAGE plpgsql AS $$
           DECLARE item record;
           BEGIN
               FOR item IN SELECT region || suffix AS name FROM local_orders LOOP
                   PERFORM set_config('app.region', 'south', true);
                   RETURN NEXT item.name;
               END LOOP;
           END $$"""
    )
    for _ in range(7):
        orders.assert_same_result("SELECT list_regions('!')", is_ordered=True)


def test_function_without_a_column_runs_once_for_each_fetch(connection):
    connection.execute(
        """
        CREATE TABLE orders AS SELECT generate_series(1, 100) AS id;
        CREATE FUNCTION get_rate() RETURNS int STABLE LANGUAGE plpgsql
            AS $$BEGIN RAISE NOTICE 'called'; RETURN 2; END$$;
        BEGIN;
        DECLARE report CURSOR FOR SELECT id * get_rate() FROM orders
        """
    )
    notices = []
    connection.add_notice_handler(notices.append)
    rows = [row for _ in range(2) for row in connection.execute("FETCH 50 IN report")]
    assert sorted(rows) == [(2 * number,) for number in range(1, 101)]
    assert len(notices) == 2


def test_empty_fetch_does_not_raise_the_error_of_a_later_row(oracle):
    oracle.execute("CREATE TABLE orders AS SELECT generate_series(1, 5) AS id")
    oracle.execute(
        """BEGIN;
           DECLARE report NO SCROLL CURSOR FOR
               SELECT 1 / (5 - id) FROM (SELECT id FROM orders ORDER BY id) sorted;
           FETCH 0 IN report"""
    )
    oracle.assert_same_result("FETCH report")


def test_cursor_reads_a_view_that_is_joined_with_a_function(orders):
    orders.execute(
        """CREATE FUNCTION list_parts(int) RETURNS SETOF int STABLE LANGUAGE plpgsql
               AS 'BEGIN RETURN NEXT $1 + 7; END';
           BEGIN;
           DECLARE report CURSOR FOR SELECT part, day, region
               FROM local_orders l, list_parts(l.quantity) part, orders o WHERE o.id = l.id"""
    )
    orders.assert_same_result("FETCH 3 IN report")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the engine computes the subquery")
def test_subquery_of_a_cursor_follows_a_changed_setting(orders):
    orders.execute(
        """BEGIN;
           DECLARE report CURSOR FOR
               SELECT (SELECT region FROM local_orders l WHERE l.id = o.id) FROM orders o;
           FETCH report;
           SET LOCAL app.region = 'south'"""
    )
    orders.assert_same_result("FETCH report")
