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
        "SELECT (SELECT region FROM local_orders l WHERE l.id = o.id), get_region() FROM orders o",
        "SELECT created_at::date + (SELECT max(id) FROM orders) FROM orders",
        """SELECT EXISTS (SELECT FROM local_orders l WHERE l.id >= o.id AND region = 'south'),
               CASE WHEN quantity = 0 THEN (SELECT o.created_at::text FROM carriers) END,
               'west' IN (SELECT region FROM local_orders l WHERE l.id = o.id) FROM orders o""",
        """SELECT (SELECT day FROM local_orders l WHERE l.id = max(o.id) AND l.id = o.id)
           FROM orders o GROUP BY id""",
        """SELECT upper(label) FROM (SELECT (SELECT l.region || o.day FROM local_orders l
           WHERE l.id = o.id) AS label FROM local_orders o) labels""",
        """WITH recent AS (SELECT id, day FROM local_orders)
           SELECT (SELECT day FROM recent WHERE id = o.id) FROM orders o""",
        "SELECT current_setting('app.region') || floor(random()) FROM orders",
        "SELECT unnest(ARRAY[created_at, created_at])::date FROM orders",
        "SELECT created_at::text || floor(random()) FROM orders ORDER BY id",
        """SELECT (SELECT region FROM local_orders WHERE id = o.id) FROM orders o
           UNION ALL SELECT count(*)::text FROM orders""",
        # These are computed at the first fetch.
        "SELECT created_at::text || (SELECT get_region()) FROM orders ORDER BY id",
        "SELECT quantity::text || (SELECT max(region) FROM local_orders) FROM orders",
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


def test_subquery_of_a_cursor_follows_a_changed_setting(orders):
    orders.execute(
        """BEGIN;
           DO $$DECLARE report refcursor = 'report'; step int = 1; BEGIN
               OPEN report FOR
                   SELECT id, (SELECT region || l.id FROM local_orders l WHERE l.id = o.id + step)
                   FROM orders o ORDER BY id;
           END$$"""
    )
    for change in [*CHANGES, "RESET ROLE"]:
        orders.assert_same_result("FETCH 3 IN report")
        orders.execute(change)
    orders.assert_same_result("FETCH ALL report")
    orders.execute("COMMIT")


REGION = "(SELECT max(region) FROM local_orders)"
STALE_COLUMN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the engine computes the column"
)


@pytest.mark.parametrize(
    "query",
    [
        pytest.param(
            f"SELECT created_at::text || {REGION} FROM orders", id="cast", marks=STALE_COLUMN
        ),
        pytest.param(f"SELECT created_at::text || {REGION} FROM orders ORDER BY id", id="sorted"),
        pytest.param(
            f"SELECT (SELECT region || {REGION} FROM local_orders WHERE id = o.id) FROM orders o",
            id="nested",
            marks=STALE_COLUMN,
        ),
        pytest.param(
            f"SELECT CASE WHEN get_region() <> 'north' THEN {REGION} END FROM orders",
            id="conditional",
            marks=STALE_COLUMN,
        ),
        pytest.param(
            "SELECT get_region() IN (SELECT region FROM local_orders) FROM orders",
            id="in",
            marks=STALE_COLUMN,
        ),
        pytest.param(
            """SELECT (SELECT count(*) FROM orders
               WHERE id = o.id AND (SELECT get_region()) = 'north')
           FROM orders o""",
            id="policy",
        ),
        pytest.param(
            """SELECT EXISTS (SELECT FROM local_orders WHERE id = o.id AND day = '2026-01-31')
           FROM orders o""",
            id="exists",
        ),
        pytest.param(
            """WITH recent AS MATERIALIZED (SELECT id, region FROM local_orders)
           SELECT (SELECT region || get_day(created_at) FROM recent WHERE id = o.id)
           FROM orders o""",
            id="cte",
            marks=STALE_COLUMN,
        ),
        pytest.param(
            f"""SELECT (SELECT count(*) FROM local_orders WHERE id = o.id AND day = '2026-01-31')
            || {REGION} FROM orders o""",
            id="filter",
            marks=STALE_COLUMN,
        ),
    ],
)
def test_uncorrelated_subquery_keeps_its_first_result(orders, query):
    orders.execute(f"ANALYZE orders; BEGIN; DECLARE report CURSOR FOR {query}; SAVEPOINT unchanged")
    for change in [*CHANGES, "ROLLBACK TO unchanged", CHANGES[1]]:
        orders.assert_same_result("FETCH 2 IN report")
        orders.execute(change)
    orders.assert_same_result("FETCH ALL report")
    orders.execute("COMMIT")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a repetition checks the privileges")
def test_subquery_of_a_cursor_keeps_a_revoked_privilege(orders):
    orders.execute(
        """BEGIN;
           GRANT SELECT ON orders TO PUBLIC;
           DO $$BEGIN EXECUTE format('GRANT USAGE ON SCHEMA %I TO PUBLIC', current_schema); END$$;
           SET LOCAL ROLE pg_monitor;
           DECLARE report CURSOR FOR
               SELECT (SELECT created_at::date FROM orders WHERE id = o.id) FROM orders o;
           FETCH report;
           RESET ROLE;
           REVOKE SELECT ON orders FROM PUBLIC"""
    )
    orders.assert_same_result("FETCH report")


def test_unread_setting_does_not_repeat_a_subquery(orders):
    # The coordinator would run the function again, and send its notice.
    orders.mpp.execute(
        """CREATE FUNCTION get_limit(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
               AS $$BEGIN RAISE NOTICE 'called'; RETURN 2; END$$;
           BEGIN;
           DECLARE report CURSOR FOR SELECT (SELECT max(day) FROM local_orders
               WHERE id = o.id AND get_limit(quantity) > 0 AND region = 'north') FROM orders o;
           FETCH report;
           SET LOCAL lock_timeout = '5s';
           SET LOCAL app.step = 2"""
    )
    notices = []
    orders.mpp.add_notice_handler(notices.append)
    orders.mpp.execute("FETCH report")
    assert not notices
    orders.mpp.execute("SET LOCAL TimeZone = 'Asia/Tokyo'; FETCH report")
    assert notices
