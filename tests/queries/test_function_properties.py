"""The settings that functions read and assign; unknown code counts as reading all of them."""

import psycopg
import pytest

REGION = "current_setting('app.region')"


@pytest.fixture
def orders(oracle):
    oracle.execute(
        f"""CREATE TABLE orders AS SELECT 0 AS cost FROM generate_series(1, 100);
            CREATE TABLE regions USING heap AS SELECT 'north' AS name;
            CREATE VIEW current_region AS SELECT {REGION} AS name;
            CREATE FUNCTION get_region(int) RETURNS text STABLE LANGUAGE plpgsql
                AS $$BEGIN RETURN {REGION}; END$$;
            SET app.region = 'north'"""
    )
    return oracle


def start_cursor(session, body):
    """Changes app.region after the first row of a cursor that calls a function with `body`."""
    session.execute(
        f"""BEGIN;
            CREATE FUNCTION find_name(cost int, OUT result text) STABLE LANGUAGE plpgsql
                AS $$BEGIN {body}; END$$;
            DECLARE report CURSOR FOR SELECT cost FROM orders WHERE find_name(cost) = 'north';
            FETCH report;
            SET LOCAL app.region = 'south'"""
    )


def test_indirect_read_of_a_setting_is_detected(orders):
    for definition, body in [
        ("", 'result := "get_region" /* ( */ (cost)'),
        ("", "result := current_setting('app.' || 'region')"),
        ("", "result := pg_catalog.CURRENT_SETTING(E'App.Regio\\x6e', true)"),
        ("", "EXECUTE 'SELECT get_' || 'region(1)' INTO result"),
        ("", "SELECT name INTO result FROM current_region"),
        *[
            (f"{definition}; CREATE VIEW names AS {query}", "SELECT * INTO result FROM names")
            for definition, query in [
                ("", "TABLE current_region"),
                ("", "SELECT get_region(1)"),
                ("", "SELECT name FROM regions WHERE name IN (TABLE current_region)"),
                ("", "WITH region AS (TABLE current_region) TABLE region"),
                ("", "SELECT name FROM regions WHERE EXISTS (TABLE pg_settings)"),
                ("ALTER TABLE regions ENABLE ROW LEVEL SECURITY", "TABLE regions"),
            ]
        ],
        ("CREATE OPERATOR @# (RIGHTARG = int, FUNCTION = get_region)", "result := @# cost"),
        ("CREATE CAST (int AS text) WITH FUNCTION get_region", "result := cost::text"),
        (f"CREATE FUNCTION read_name() RETURNS text RETURN {REGION}", "result := read_name()"),
        (
            f"CREATE FUNCTION copy_name(text = {REGION}) RETURNS text IMMUTABLE RETURN $1",
            "result := copy_name()",
        ),
        (
            "CREATE AGGREGATE find_region(int)"
            " (SFUNC = int4pl, STYPE = int, FINALFUNC = get_region)",
            "SELECT find_region(cost) INTO result",
        ),
        (
            "CREATE FUNCTION read_view() RETURNS text STABLE RETURN (TABLE current_region)",
            "result := read_view()",
        ),
    ]:
        orders.mpp.execute(f"BEGIN; {definition}")
        start_cursor(orders.mpp, body)
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            orders.mpp.execute("FETCH report")
        orders.mpp.execute("ROLLBACK")


def test_function_without_a_read_ignores_the_setting(orders):
    for body in [
        "SELECT lower(name) INTO result FROM regions WHERE now() > to_timestamp(cost)",
        f"/* {REGION} */ result := format('%s', 'north')",
    ]:
        start_cursor(orders, body)
        assert len(orders.assert_same_result("FETCH ALL report")) == 99
        orders.execute("ROLLBACK")


def test_condition_follows_an_assignment_in_a_body(orders):
    for body in [
        "IF true THEN SET LOCAL \"app\".region TO 'south'; END IF",
        "RESET app.region",
        "EXECUTE format('SET LOCAL app.region = %L', 'south')",
        "EXECUTE format('SET app.%I = south', 'region')",
        "PERFORM pg_catalog.set_config($q$app.region$q$, 'south', true)",
        "EXECUTE $q$SELECT pg_catalog.set_config('app.region', 'south', true)$q$",
        "EXECUTE ' SELECT 1; SET LOCAL app.region = south'",
        "EXECUTE 'CALL reset_region()'",
        "DO 'BEGIN SET LOCAL app.region = south; END'",
        "SET LOCAL TIME ZONE 'America/Lima'",
    ]:
        orders.execute(
            f"""BEGIN;
                SET LOCAL TimeZone = 'UTC';
                CREATE PROCEDURE reset_region() LANGUAGE sql AS 'RESET app.region';
                CREATE FUNCTION move_region() RETURNS void LANGUAGE plpgsql
                    AS $$BEGIN {body}; END$$"""
        )
        condition = f"{REGION} || extract(year FROM to_timestamp(cost)) = 'north1970'"
        rows = orders.assert_same_result(f"SELECT move_region() FROM orders WHERE {condition}")
        assert len(rows) == 1
        orders.execute("ROLLBACK")


def test_dynamic_update_assigns_no_setting(orders):
    orders.mpp.execute(
        """CREATE FUNCTION clear_costs(name text) RETURNS void LANGUAGE plpgsql
               AS $$BEGIN EXECUTE 'UPDATE ' || name || ' SET cost = 0'; END$$"""
    )
    query = f"EXPLAIN SELECT clear_costs('orders') FROM orders WHERE cost::text = {REGION}"
    assert "MppQuery" in str(orders.mpp.execute(query).fetchall())


def test_assignment_with_a_computed_name_is_refused(orders):
    orders.mpp.execute(
        """CREATE FUNCTION assign(name text) RETURNS text LANGUAGE plpgsql
               AS $$BEGIN RETURN set_config(name, 'south', true); END$$"""
    )
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="changed between two rows"):
        orders.mpp.execute(
            f"SELECT assign('app.region') FROM orders WHERE {REGION} || cost = 'north0'"
        )


def test_invalid_body_of_an_unreached_function_raises_no_error(orders):
    orders.execute(
        """SET check_function_bodies = off;
           CREATE FUNCTION run_invalid() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN 'x$$"""
    )
    orders.assert_same_result("SELECT run_invalid() FROM orders WHERE cost < 0")


@pytest.mark.parametrize(
    "body",
    [
        "SELECT name INTO result FROM region_names",
        "SELECT name INTO result FROM nested_names",
        "result := read_view()",
    ],
)
def test_function_that_reads_a_view_ignores_another_setting(orders, body):
    orders.execute(
        """CREATE VIEW region_names AS TABLE regions;
           CREATE VIEW nested_names AS SELECT lower(name) AS name FROM region_names;
           CREATE FUNCTION read_view() RETURNS text STABLE RETURN (TABLE nested_names)"""
    )
    start_cursor(orders, body)
    orders.assert_same_result("FETCH ALL report")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="dynamic SQL may read any setting")
def test_function_with_dynamic_sql_ignores_another_setting(orders):
    start_cursor(orders, "EXECUTE 'TABLE regions' INTO result")
    orders.assert_same_result("FETCH ALL report")
