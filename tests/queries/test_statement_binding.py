"""A statement's tables, functions and privileges are fixed when it starts, not at its first row."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until

# Any predefined role serves as a role without privileges.
READER_ROLE = "pg_checkpoint"


def grant_schema_usage(connection):
    schema = connection.execute("SELECT current_schema").fetchone()[0]
    connection.execute(f"GRANT USAGE ON SCHEMA {schema} TO {READER_ROLE}")


def test_statement_ignores_a_partition_that_is_attached_meanwhile(cluster, connect):
    loader, analyst = connect(), connect()
    loader.execute(
        """
        CREATE TABLE entries (month int, amount int) PARTITION BY LIST (month);
        CREATE TABLE entries_1 PARTITION OF entries FOR VALUES IN (1);
        CREATE TABLE entries_2 (month int, amount int);
        INSERT INTO entries VALUES (1, 10);
        INSERT INTO entries_2 VALUES (2, 20);
        CREATE TABLE titles (title text);
        -- Opening another table makes the session process its catalog invalidations.
        CREATE FUNCTION get_title() RETURNS text LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT title FROM titles); END';
        """
    )
    report = """
        SELECT (SELECT sum(amount) FROM entries), pg_advisory_xact_lock_shared(1)::text,
            get_title(), (SELECT sum(amount) FROM entries)"""
    is_waiting = f"SELECT pg_blocking_pids({analyst.info.backend_pid}) <> '{{}}'"
    with ThreadPoolExecutor(1) as executor:
        with loader.transaction():
            loader.execute("SELECT pg_advisory_xact_lock(1)")
            result = executor.submit(analyst.execute, report)
            wait_until(lambda: cluster.fetch_value(is_waiting))
            loader.execute("ALTER TABLE entries ATTACH PARTITION entries_2 FOR VALUES IN (2)")
        assert result.result().fetchall() == [(10, "", None, 10)]


SUBPARTITIONS = """
    CREATE TABLE sales (year int, month int) PARTITION BY LIST (year);
    CREATE TABLE sales_1 PARTITION OF sales FOR VALUES IN (1) PARTITION BY LIST (month);
    CREATE TABLE january PARTITION OF sales_1 FOR VALUES IN (1);
    CREATE TABLE february PARTITION OF sales_1 FOR VALUES IN (2)"""
CHILDREN = """
    CREATE TABLE sales (year int, month int);
    CREATE TABLE january () INHERITS (sales);
    CREATE TABLE february () INHERITS (sales)"""
READ_SALES = "SELECT * FROM sales WHERE month IN (1, 2)"
ATTACH_CORRECTED = "ALTER TABLE sales_1 ATTACH PARTITION corrected FOR VALUES IN (2)"


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize(
    "statement", [READ_SALES, f"INSERT INTO archive {READ_SALES}"], ids=["select", "insert"]
)
@pytest.mark.parametrize(
    ("tables", "exchange"),
    [
        (SUBPARTITIONS, f"ALTER TABLE sales_1 DETACH PARTITION february; {ATTACH_CORRECTED}"),
        (SUBPARTITIONS, f"DROP TABLE february; {ATTACH_CORRECTED}"),
        (SUBPARTITIONS, "TRUNCATE february; INSERT INTO february TABLE corrected"),
        (
            SUBPARTITIONS.replace("FOR VALUES IN (2)", "DEFAULT"),
            f"DELETE FROM february; {ATTACH_CORRECTED}",
        ),
        (CHILDREN, "ALTER TABLE february NO INHERIT sales; ALTER TABLE corrected INHERIT sales"),
    ],
    ids=["detach", "drop", "truncate", "default", "inherit"],
)
def test_statement_that_waits_for_an_exchange_reads_one_of_its_tables(
    cluster, connect, tables, exchange, statement, is_prepared
):
    loader, analyst = connect(), connect()
    loader.execute(
        f"""{tables};
            INSERT INTO january VALUES (1, 1);
            INSERT INTO february VALUES (1, 2);
            CREATE TABLE corrected AS TABLE february;
            CREATE TABLE archive (LIKE sales)"""
    )
    analyst.execute(statement, prepare=is_prepared)
    is_waiting = f"SELECT pg_blocking_pids({analyst.info.backend_pid}) <> '{{}}'"
    with ThreadPoolExecutor(1) as executor:
        with loader.transaction():
            loader.execute(exchange)
            result = executor.submit(analyst.execute, statement, prepare=is_prepared)
            wait_until(lambda: cluster.fetch_value(is_waiting))
        assert result.result().rowcount == 2


@pytest.mark.parametrize("access_method", ["mpp", "heap"])
def test_parameter_locks_only_its_partition(connect, access_method):
    loader, analyst = connect(), connect()
    loader.execute(
        f"""SET default_table_access_method = {access_method};
            {SUBPARTITIONS};
            INSERT INTO sales SELECT 1, 1 + n % 2 FROM generate_series(1, 2000) n;
            CREATE TABLE archive (LIKE sales) USING mpp"""
    )
    analyst.execute("SET lock_timeout = '30s'")
    with loader.transaction():
        loader.execute("TRUNCATE february")
        for statement in [
            "SELECT * FROM sales WHERE month = %s",
            "SELECT ARRAY(SELECT month) FROM (SELECT * FROM sales WHERE month = %s LIMIT 5000) s",
            "INSERT INTO archive SELECT * FROM sales WHERE month = %s",
            "DELETE FROM sales WHERE month = %s",
        ]:
            assert analyst.execute(statement, [1], prepare=False).rowcount == 1000, statement


@pytest.mark.parametrize(
    "query",
    [
        "SELECT sum(add_tax(amount)) FROM charges",
        # PostgreSQL's executor repeats this one.
        "SELECT sum(CASE WHEN amount <> 0 THEN share END)"
        " FROM (SELECT amount, add_tax(100) / amount AS share FROM charges) shares",
    ],
)
def test_cursor_keeps_its_children_and_inlined_functions(oracle, query):
    oracle.execute(
        """
        CREATE TABLE charges (amount int);
        CREATE TABLE fuel_charges () INHERITS (charges);
        CREATE TABLE late_charges (amount int);
        INSERT INTO charges VALUES (0), (1);
        INSERT INTO late_charges VALUES (10);
        CREATE FUNCTION add_tax(cents int) RETURNS int LANGUAGE sql STABLE AS 'SELECT cents + 1';
        """
    )
    for change in [
        "ALTER TABLE late_charges INHERIT charges",
        "CREATE OR REPLACE FUNCTION add_tax(cents int) RETURNS int LANGUAGE sql STABLE"
        " AS 'SELECT cents + 50'",
    ]:
        oracle.execute(f"BEGIN; DECLARE total CURSOR FOR {query}; {change}")
        oracle.assert_same_result("FETCH total")
        oracle.execute("ROLLBACK")


@pytest.mark.parametrize(
    "query", ["SELECT count(*) FROM recent", "SELECT recent, ARRAY(SELECT id) FROM recent"]
)
def test_cursor_outlives_its_view(oracle, query):
    oracle.execute("CREATE TABLE orders AS SELECT 1 AS id; CREATE VIEW recent AS TABLE orders")
    oracle.execute(f"BEGIN; DECLARE report CURSOR FOR {query}; DROP VIEW recent")
    oracle.assert_same_outcome("FETCH report")
    oracle.execute("ROLLBACK")


@pytest.fixture
def rates(oracle):
    oracle.execute(
        f"""
        CREATE TABLE shipments AS SELECT generate_series(1, 3) AS id;
        CREATE FUNCTION get_rate(id int) RETURNS int LANGUAGE plpgsql IMMUTABLE
            AS 'BEGIN RETURN id * 10; END';
        REVOKE EXECUTE ON FUNCTION get_rate FROM PUBLIC;
        CREATE VIEW rated_shipments AS SELECT id, get_rate(id) AS rate FROM shipments;
        GRANT SELECT ON shipments, rated_shipments TO {READER_ROLE};
        """
    )
    grant_schema_usage(oracle.mpp)
    grant_schema_usage(oracle.reference)
    return oracle


@pytest.mark.parametrize(
    "query",
    [
        "SELECT get_rate(id), current_user FROM shipments",
        "SELECT id, ARRAY(SELECT id) FROM shipments WHERE get_rate(id) > 10 AND ctid IS NOT NULL",
    ],
)
def test_cursor_has_the_privileges_of_the_role_that_opened_it(rates, query):
    rates.execute(f"BEGIN; DECLARE report CURSOR FOR {query}; SET LOCAL ROLE {READER_ROLE}")
    assert rates.assert_same_result("FETCH ALL report")
    rates.execute("ROLLBACK")
    rates.execute(f"SET ROLE {READER_ROLE}; BEGIN")
    assert rates.assert_same_error(f"DECLARE report CURSOR FOR {query}") == "42501"


def test_cached_plan_does_not_lend_the_privileges_of_the_fetching_role(rates):
    rates.execute(
        """
        CREATE FUNCTION open_report() RETURNS void LANGUAGE plpgsql AS $$
            DECLARE report refcursor := 'report';
            BEGIN OPEN report FOR SELECT get_rate(id) FROM shipments; END $$;
        SELECT open_report();
        """
    )
    statement = f"SET ROLE {READER_ROLE}; SELECT open_report(); RESET ROLE; FETCH report"
    assert rates.assert_same_error(statement) == "42501"


def test_unused_column_needs_no_privilege_and_raises_no_error(rates):
    rates.execute(f"SET ROLE {READER_ROLE}")
    rates.assert_same_result("SELECT id FROM rated_shipments")
    rates.assert_same_result("SELECT id FROM (SELECT id, 1 / 0 FROM shipments) unused")
    assert rates.assert_same_error("SELECT rate FROM rated_shipments") == "42501"


def test_cursor_keeps_the_tables_of_its_postgres_source_open(oracle):
    oracle.execute(
        """
        CREATE TABLE shipments AS SELECT 1 AS id;
        CREATE TABLE regions USING heap AS SELECT 1 AS id;
        """
    )
    query = "SELECT * FROM shipments JOIN (TABLE regions FOR SHARE) r USING (id)"
    oracle.execute(f"BEGIN; DECLARE report CURSOR FOR {query}")
    assert oracle.assert_same_error("TRUNCATE regions") == "55006"


def test_error_of_a_hidden_row_does_not_reach_the_client(connection):
    connection.execute(
        f"""
        CREATE TABLE visible_kinds AS SELECT 1 AS kind;
        CREATE TABLE settings (id int PRIMARY KEY, kind int, value text,
                               number int GENERATED ALWAYS AS (value::int) VIRTUAL);
        INSERT INTO settings (id, kind, value) VALUES (1, 1, '10'), (2, 2, 'hidden value');
        ALTER TABLE settings ENABLE ROW LEVEL SECURITY;
        CREATE POLICY by_kind ON settings USING (kind IN (SELECT kind FROM visible_kinds));
        GRANT SELECT ON settings, visible_kinds TO {READER_ROLE};
        """
    )
    grant_schema_usage(connection)
    messages = []
    connection.add_notice_handler(lambda notice: messages.append(notice.message_primary))
    connection.execute(f"SET ROLE {READER_ROLE}; SET client_min_messages = log")
    assert connection.execute("SELECT number FROM settings").fetchall() == [(10,)]
    guarded = """SELECT CASE WHEN id = 0 THEN share END
                 FROM (SELECT id, 1 / (id - 1) AS share FROM settings)"""
    assert connection.execute(guarded).fetchall() == [(None,)]
    assert messages == []


def test_snapshot_with_two_rows_of_one_key_keeps_both(connect):
    reader, writer = connect(), connect()
    writer.execute("CREATE TABLE people (id int PRIMARY KEY, name text NOT NULL)")
    writer.execute("INSERT INTO people VALUES (1, 'old'), (2, 'other')")
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM people")
    writer.execute("DELETE FROM people WHERE id = 1")
    reader.execute("INSERT INTO people VALUES (1, 'new')")
    for query, expected_rows in [
        ("SELECT DISTINCT id, name FROM people", [(1, "new"), (1, "old"), (2, "other")]),
        ("SELECT id, count(DISTINCT name) FROM people GROUP BY 1", [(1, 2), (2, 1)]),
    ]:
        assert sorted(reader.execute(query).fetchall()) == expected_rows


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT count(*) FROM sales WHERE month = $1",
        "SELECT ARRAY(SELECT max) FROM (SELECT max(year) FROM sales WHERE month = $1) latest",
        "INSERT INTO archive SELECT * FROM sales WHERE month = $1",
        "UPDATE sales SET year = 1 WHERE month = $1",
        "DELETE FROM archive USING sales WHERE sales.month = $1 AND archive.year = sales.year",
    ],
)
def test_prepared_statement_locks_only_its_partition(connection, statement):
    connection.execute(
        f"""{SUBPARTITIONS};
            INSERT INTO sales SELECT 1, 1 + n % 2 FROM generate_series(1, 1000) n;
            CREATE TABLE archive (LIKE sales);
            ANALYZE sales;
            PREPARE report (int) AS {statement}"""
    )
    for _ in range(10):
        connection.execute("EXECUTE report (1)")
    with connection.transaction():
        connection.execute("EXECUTE report (1)")
        assert not connection.execute(
            "SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = 'february'::regclass"
        ).fetchall()


def test_prepared_statement_that_prunes_nothing_gets_a_generic_plan(connection):
    connection.execute(
        f"{SUBPARTITIONS}; PREPARE report (int) AS SELECT count(*) FROM sales WHERE month + 1 = $1"
    )
    for _ in range(10):
        connection.execute("EXECUTE report (1)")
    plan_counts = "SELECT generic_plans FROM pg_prepared_statements WHERE name = 'report'"
    assert connection.execute(plan_counts).fetchall() == [(5,)]


def test_condition_follows_a_setting_that_its_statement_changes(connection):
    row_counts = []
    for table, access_method in [("heap_orders", "USING heap"), ("orders", "")]:
        connection.execute(
            f"""SET app.budget = 10;
            CREATE TABLE {table} {access_method} AS SELECT 0 AS v FROM generate_series(1, 100)"""
        )
        budget = "current_setting('app.budget')::int"
        update = f"""UPDATE {table}
            SET v = set_config('app.budget', ({budget} - 1)::text, false)::int WHERE {budget} > v"""
        row_counts.append(connection.execute(update).rowcount)
    assert row_counts == [10, 10]


def test_error_in_planning_a_source_is_left_to_postgres(oracle):
    oracle.execute(
        """CREATE TABLE orders AS SELECT generate_series(1, 20) AS id;
           CREATE TABLE limits USING heap AS TABLE orders"""
    )
    # The system column makes the subquery a PostgreSQL source.
    pairs = "(SELECT a.id, a.xmin FROM limits a FULL JOIN limits b ON a.id < b.id) pairs"
    oracle.assert_same_result(f"SELECT id FROM {pairs} JOIN orders USING (id)")
    assert oracle.assert_same_error(f"SELECT pairs.id FROM {pairs}, orders") == "0A000"
