"""The select list of a cursor has the settings of the fetch that returns the row."""

import psycopg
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


REGION = "current_setting('app.region')"


def assert_fetch_is_refused(connection, query, change, setting_name):
    connection.execute(f"BEGIN; DECLARE report CURSOR FOR {query}; FETCH report; {change}")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match=f'"{setting_name}"'):
        connection.execute(f"FETCH ALL report /* {query} */")
    connection.execute("ROLLBACK")


def test_subquery_of_a_cursor_follows_a_changed_setting(orders):
    """The engine computes these in advance, so the fetch fails instead of returning old values."""
    for query in [
        "SELECT (SELECT region FROM local_orders l WHERE l.id = o.id) FROM orders o",
        "SELECT region || (SELECT 1) FROM local_orders",
        "SELECT id FROM local_orders WHERE region = 'north'",
        "SELECT id FROM local_orders WHERE id = 1 OR region = 'south'",
        "SELECT id FROM orders WHERE get_region() > id::text",
        "SELECT id FROM orders WHERE current_setting('app.' || 'region') > id::text",
        f"SELECT id FROM orders WHERE {REGION} > id::text FOR UPDATE",
        f"SELECT id FROM orders JOIN carriers USING (carrier_id) WHERE name > {REGION}",
        f"SELECT id FROM orders GROUP BY id HAVING count(*)::text < {REGION}",
        "WITH l AS (SELECT id, region FROM local_orders) SELECT a.region FROM l a, l b",
    ]:
        assert_fetch_is_refused(orders.mpp, query, "SET LOCAL app.region = 'south'", "app.region")


@pytest.mark.parametrize(
    ("condition", "name", "value"),
    [
        ("created_at::date = '2026-01-31'", "TimeZone", "'Asia/Tokyo'"),
        ("get_day(created_at) = '2026-01-31'", "TimeZone", "'Asia/Tokyo'"),
        ("created_at::text LIKE '2026%'", "DateStyle", "German"),
        ("(id / 3::float8)::text <> ''", "extra_float_digits", "-5"),
        ("int4send(id)::text <> ''", "bytea_output", "escape"),
        ("concat(id, id::regclass) <> ''", "search_path", "pg_catalog"),
        ("current_user::text > id::text", "role", "pg_read_all_data"),
        ("current_setting('app.new', true) IS NULL OR id < 0", "app.new", "1"),
        ("current_setting(lower('APP.NEW'), true) IS NULL OR id < 0", "app.new", "1"),
    ],
)
def test_filter_of_a_cursor_refuses_a_changed_setting(orders, condition, name, value):
    query = f"SELECT id FROM orders WHERE {condition}"
    assert_fetch_is_refused(orders.mpp, query, f"SET LOCAL {name} = {value}", name)


def test_policy_of_a_cursor_refuses_a_changed_setting(orders):
    orders.mpp.execute(
        f"""ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
            CREATE POLICY north ON orders USING (id > 0 AND {REGION} = 'north');
            SET ROLE pg_read_all_data"""
    )
    assert_fetch_is_refused(orders.mpp, "TABLE orders", "SET app.region = 'south'", "app.region")


def test_cursor_ignores_a_setting_that_its_remaining_rows_do_not_read(orders):
    south = "SET LOCAL app.region = 'south'"
    for clauses, change in [
        (f"WHERE {REGION} > id::text", "SET LOCAL app.progress = 1; SET LOCAL TimeZone = 'CET'"),
        (f"WHERE {REGION} > id::text", f"{south}; SET LOCAL app.region = 'north'"),
        ("WHERE get_region() > id::text", "SET LOCAL app.progress = 1"),
        ("WHERE created_at < now() + interval '99 years'", "SET LOCAL search_path = pg_catalog"),
        ("WHERE concat('a', id) <> 'b'::text || id", "SET LOCAL search_path = pg_catalog"),
        (f"WHERE {REGION} > id::text ORDER BY id", south),
        (f"WHERE {REGION} > id::text GROUP BY quantity, id", south),
        (f"WHERE (SELECT {REGION}) > id::text", south),
    ]:
        query = f"SELECT quantity FROM orders {clauses}"
        orders.execute(f"BEGIN; DECLARE report CURSOR FOR {query}; FETCH report; {change}")
        orders.assert_same_result(f"FETCH ALL report /* {query} */")
        orders.execute("ROLLBACK")


def test_cursor_checks_a_subplan_below_another_subplan(orders):
    """The subquery's select list and its FROM clause become separate subplans."""
    orders.execute(
        "CREATE FUNCTION copy_value(bigint) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'"
    )
    query = f"""
        SELECT order_count FROM copy_value(0) minimum JOIN (
            SELECT (SELECT count(*) FROM orders WHERE id = o.id + 1) AS order_count
            FROM orders o WHERE {REGION} > id::text) ON order_count >= minimum"""
    orders.assert_same_result(query)
    assert_fetch_is_refused(orders.mpp, query, "SET LOCAL app.region = 'south'", "app.region")
