"""A statement uses one result of each subquery, although two runs of a plan can differ.

Which rows a LIMIT returns depends on which data node answers first, so those tests repeat their
statements.
"""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.explain import explain, iterate_nodes


def collect_row_counts(connection, statement, round_count):
    """Runs `statement` in transactions that are rolled back, and returns its distinct counts."""
    row_counts = set()
    for _ in range(round_count):
        with connection.transaction(force_rollback=True):
            row_counts.add(connection.execute(statement).rowcount)
    return row_counts


@pytest.fixture
def underestimated_join(connection):
    """Returns a FROM clause with {} for a further filter on the rows of its broadcast."""
    connection.execute(
        """
        CREATE TABLE accounts (id int PRIMARY KEY);
        INSERT INTO accounts SELECT generate_series(1, 30000);
        -- The two nodes without a row of this table write without waiting for the broadcast.
        CREATE TABLE flagged_accounts (account_id int PRIMARY KEY);
        INSERT INTO flagged_accounts VALUES (1);
        CREATE TABLE orders (account_id int, product_id int)
            WITH (mpp.distributed_by = 'account_id');
        INSERT INTO orders SELECT n % 30000, n FROM generate_series(1, 40000) n;
        CREATE TABLE products (id int, name text, category int, department int, brand int)
            WITH (mpp.distributed_by = 'id');
        INSERT INTO products SELECT n, md5(n::text), n % 10, n % 10, n % 10
            FROM generate_series(1, 1800000) n;
        ANALYZE accounts, flagged_accounts, orders, products;
        CREATE TABLE report (round int, account_id int, order_count bigint);
        """
    )
    return """
        FROM accounts LEFT JOIN (flagged_accounts JOIN (
            SELECT account_id, count(*) AS order_count
            FROM orders JOIN products ON products.id = product_id
            WHERE category = 1 AND department = 1 AND brand = 1 AND {}
            GROUP BY 1) totals USING (account_id)) ON account_id = accounts.id"""


@pytest.mark.needs_release_build
def test_query_restarts_after_some_nodes_have_sent_a_large_result(connection, underestimated_join):
    # The filter is slow, so that two nodes send their 200 MB before the broadcast is too large.
    copy_count = "CASE WHEN products.id < 650000 THEN 4000 ELSE 1 END"
    source = underestimated_join.format(f"sha512(repeat(name, {copy_count})::bytea) <> ''")
    query = f"SELECT accounts.id, repeat(accounts.id::text, 2000), order_count {source}"
    assert connection.execute(f"COPY ({query}) TO '/dev/null'").rowcount == 30000


def test_replanned_insert_stores_each_row_once(connection, underestimated_join):
    source = underestimated_join.format("name NOT LIKE '%x%y%'")
    for round_index in range(5):
        statement = f"INSERT INTO report SELECT {round_index}, accounts.id, order_count {source}"
        plan = explain(connection, statement, ", ANALYZE")
        assert any("Replanned" in node for node in iterate_nodes(plan))
    counts = "SELECT count(*), count(DISTINCT (round, account_id)) FROM report"
    assert connection.execute(counts).fetchone() == (150000, 150000)


def test_rescanned_limit_has_the_same_row(connection):
    connection.execute(
        """
        CREATE TABLE payments (id int PRIMARY KEY, account_id int, amount int);
        INSERT INTO payments SELECT n, n, n FROM generate_series(1, 300) n;
        INSERT INTO payments SELECT n, 0, 0 FROM generate_series(301, 306) n;
        ANALYZE payments;
        """
    )
    duplicates = "payments WHERE account_id = 0 AND amount = 0"
    statement = f"DELETE FROM {duplicates} AND ctid IN (SELECT ctid FROM {duplicates} LIMIT 1)"
    assert collect_row_counts(connection, statement, 100) == {1}


def test_rescanned_rows_beyond_work_mem_keep_their_numbers(connection):
    connection.execute(
        """
        CREATE TABLE jobs AS SELECT n AS id, md5(n::text) AS name FROM generate_series(1, 30000) n;
        SET work_mem = '64kB';
        """
    )
    query = """
        SELECT count(DISTINCT ARRAY(
            SELECT name FROM (SELECT name, row_number() OVER () AS position FROM jobs) numbered
            WHERE position + 0 * n IN (1, 15000, 30000)))
        FROM generate_series(1, 20) n"""
    assert connection.execute(query).fetchone() == (1,)


def test_stable_function_with_limit_is_one_source(connection):
    connection.execute(
        """
        CREATE TABLE jobs (id int PRIMARY KEY, state text);
        INSERT INTO jobs SELECT n, 'new' FROM generate_series(1, 12000) n;
        ANALYZE jobs;
        CREATE TRIGGER skip_unchanged BEFORE UPDATE ON jobs FOR EACH ROW
            EXECUTE FUNCTION suppress_redundant_updates_trigger();
        CREATE FUNCTION list_new_jobs(max_count int) RETURNS TABLE (id int) LANGUAGE sql STABLE
            AS $$ SELECT id FROM jobs WHERE state = 'new' LIMIT max_count $$;
        """
    )
    statement = "UPDATE jobs SET state = 'running' FROM list_new_jobs(50) b WHERE b.id = jobs.id"
    assert collect_row_counts(connection, statement, 30) == {50}


@pytest.mark.parametrize("argument", ["weight", "1"])
def test_cte_with_stable_function_is_computed_once(connection, argument):
    connection.execute(
        """
        CREATE TABLE drivers (id int PRIMARY KEY, max_weight int);
        INSERT INTO drivers SELECT n, 1000 FROM generate_series(1, 30) n;
        CREATE TABLE shipments (id int PRIMARY KEY, weight int);
        INSERT INTO shipments SELECT n, n FROM generate_series(1, 10) n;
        CREATE FUNCTION find_driver(weight int) RETURNS int LANGUAGE sql STABLE
            AS 'SELECT id FROM drivers WHERE max_weight >= weight LIMIT 1';
        """
    )
    query = f"""
        WITH assignments AS MATERIALIZED (
            SELECT id, find_driver({argument}) AS driver_id FROM shipments)
        SELECT FROM assignments a JOIN assignments b USING (id, driver_id)"""
    assert collect_row_counts(connection, query, 30) == {10}


@pytest.mark.parametrize(
    "statement",
    [
        "DELETE FROM events WHERE id NOT IN (SELECT id FROM events ORDER BY day LIMIT 3000)",
        "UPDATE events SET day = 1 WHERE day < 0 OR id IN (SELECT id FROM events LIMIT 3000)",
        "UPDATE events SET day = 1 WHERE day < 0 OR ctid IN (SELECT ctid FROM events LIMIT 0)"
        " OR id IN (SELECT id FROM events WHERE day <= (SELECT 0) AND ctid IS NOT NULL LIMIT 3000)",
    ],
)
def test_recheck_reads_the_first_result_of_a_subquery(cluster, connect, statement):
    writer, waiter = connect(), connect()
    is_waiting = f"SELECT pg_blocking_pids({waiter.info.backend_pid}) <> '{{}}'"
    for _ in range(4):
        writer.execute(
            """
            DROP TABLE IF EXISTS events;
            CREATE TABLE events (id int PRIMARY KEY, day int, view_count int);
            INSERT INTO events SELECT n, 0, 0 FROM generate_series(1, 6000) n;
            ANALYZE events;
            """
        )
        with ThreadPoolExecutor(1) as executor:
            with writer.transaction():
                writer.execute("UPDATE events SET view_count = 1")
                result = executor.submit(waiter.execute, statement)
                wait_until(lambda: cluster.fetch_value(is_waiting))
            assert result.result().rowcount == 3000


def test_locking_subquery_locks_only_the_rows_that_are_read(connect):
    first, second = connect(), connect()
    first.execute(
        """
        CREATE TABLE jobs USING heap AS SELECT generate_series(1, 10) AS id;
        CREATE TABLE workers AS SELECT 1 AS id;
        """
    )
    with first.transaction():
        first.execute(
            "SELECT id FROM workers UNION ALL SELECT * FROM (TABLE jobs FOR UPDATE) LIMIT 1"
        )
        assert second.execute("TABLE jobs FOR UPDATE SKIP LOCKED").rowcount == 10


FIRST_ROW_QUERIES = [
    "SELECT id FROM events WHERE key = $1 LIMIT 1",
    "SELECT max(id) FROM (SELECT id, row_number() OVER (ORDER BY version) AS position"
    " FROM events WHERE key = $1) numbered WHERE position = 1",
    "SELECT id + 0 FROM events WHERE key = $1",
    "SELECT max(id) FROM (SELECT DISTINCT ON (key) * FROM events WHERE key = $1) firsts",
    "SELECT id FROM events WHERE key = $1 AND ctid IS NOT NULL ORDER BY version LIMIT 1",
]


@pytest.fixture
def events(oracle):
    oracle.execute(
        """
        CREATE TABLE events (id int PRIMARY KEY, key int, version int);
        INSERT INTO events SELECT n, n % 60, 1 FROM generate_series(1, 6000) n;
        ANALYZE events;
        """
    )
    return oracle


@pytest.mark.parametrize("order", ["", "ORDER BY version"])
def test_correlated_limit_has_one_row_for_equal_parameters(events, order):
    first_row = f"SELECT ctid FROM events other WHERE other.key = events.key {order} LIMIT 1"
    events.execute(f"DELETE FROM events WHERE key < 3 AND ctid <> ({first_row})")
    events.assert_same_result("SELECT count(*), count(DISTINCT key) FROM events")


@pytest.mark.parametrize("body", FIRST_ROW_QUERIES)
def test_stable_function_has_one_result_for_equal_arguments(events, body):
    events.execute(f"CREATE FUNCTION find_first(int) RETURNS int STABLE LANGUAGE sql AS '{body}'")
    events.assert_same_result("SELECT count(DISTINCT find_first(key)) FROM events WHERE key < 2")


def test_stable_function_keeps_the_order_of_values_and_functions(events):
    for rows in ["(VALUES (3), (9), (1))", "unnest(ARRAY[3, 9, 1])"]:
        events.execute(
            f"""CREATE OR REPLACE FUNCTION list_values() RETURNS TABLE (a int, b bigint, c int)
                STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY
                    SELECT (SELECT * FROM {rows} v (value) LIMIT 1), position, value
                    FROM (SELECT value, row_number() OVER () AS position FROM {rows} v (value)) n
                    JOIN events ON id = value; END $$"""
        )
        events.assert_same_result("SELECT * FROM list_values()")


def test_stable_function_keeps_the_order_of_elements_and_branches(oracle):
    oracle.execute(
        """
        CREATE TABLE routes (id int PRIMARY KEY, stops text[]);
        INSERT INTO routes SELECT n, '{Oslo,Bergen,Aarhus}' FROM generate_series(1, 3) n;
        CREATE FUNCTION run_query(query text) RETURNS SETOF text STABLE LANGUAGE plpgsql AS $$
            DECLARE result record;
            BEGIN FOR result IN EXECUTE query LOOP RETURN NEXT result::text; END LOOP; END $$;
        """
    )
    oracle.execute("SET statement_timeout = '60s'")
    for query in [
        "SELECT unnest(stops) FROM routes WHERE id = 1 LIMIT 1",
        "SELECT unnest(stops) FROM routes",
        "SELECT stop FROM routes, LATERAL (VALUES (stops[4]), (stops[1]), (stops[3])) v (stop)"
        " WHERE id = 1 AND stop IS NOT NULL LIMIT 1",
        "SELECT n FROM routes, unnest(ARRAY[3, 1, 2]) n WHERE id = 1 LIMIT 1",
        "SELECT later FROM routes r, LATERAL (SELECT id AS later FROM routes"
        " WHERE stops = r.stops ORDER BY id DESC LIMIT 2) latest WHERE id = 1",
        # The whole series would exceed the timeout.
        "SELECT generate_series(id, 1e15::bigint) FROM routes WHERE id = 2 LIMIT 1",
        "SELECT id FROM routes WHERE id = 3 UNION ALL SELECT id FROM routes WHERE id = 1",
        "SELECT * FROM (SELECT id FROM routes WHERE id = 3"
        " UNION ALL SELECT id FROM routes WHERE id = 1) ids LIMIT 1",
        "SELECT unnest(stops) FROM routes WHERE id = 3 UNION ALL SELECT stops[2] FROM routes",
        "SELECT n FROM generate_series(4, 1, -1) n LEFT JOIN routes ON id = n WHERE n <> 4 LIMIT 1",
        "SELECT upper(stop) FROM routes, unnest(stops) stop LIMIT 5",
        "SELECT id, stop FROM routes, unnest(stops) stop ORDER BY id",
        "SELECT id, row_number() OVER (ORDER BY id DESC),"
        " (SELECT count(*) FROM routes earlier WHERE earlier.id < routes.id) FROM routes",
        "SELECT id, (SELECT count(*) FROM routes WHERE id < position)"
        " FROM (SELECT id, row_number() OVER (ORDER BY id DESC) AS position FROM routes) numbered",
        "SELECT stop FROM routes, LATERAL (SELECT * FROM unnest(stops) stop ORDER BY 1 DESC) sorted"
        " WHERE id = 1",
        "WITH latest AS (SELECT later FROM routes r, LATERAL (SELECT id AS later FROM routes"
        " WHERE stops = r.stops ORDER BY id DESC LIMIT 2) l WHERE id = 1)"
        " TABLE latest UNION ALL TABLE latest",
        "SELECT stop FROM (SELECT unnest(stops) AS stop FROM routes WHERE id = 2) s OFFSET 1",
        "SELECT stop, row_number() OVER () FROM routes, unnest(stops) stop",
        "SELECT letter FROM routes, unnest(stops) stop, string_to_table(stop, NULL) letter",
        "SELECT stop, (SELECT count(*) FROM routes WHERE id < length(stop))"
        " FROM routes, unnest(stops) stop WHERE id = 1 LIMIT 2",
    ]:
        oracle.assert_same_result(f"SELECT run_query('{query}')", is_ordered=True)


def test_stable_function_raises_no_error_for_a_row_that_it_does_not_read(events):
    events.execute(
        """CREATE FUNCTION get_first_share() RETURNS int STABLE LANGUAGE sql AS
           'SELECT 6000 / (6000 - id) FROM (SELECT id FROM events ORDER BY id) sorted'"""
    )
    events.assert_same_result("SELECT get_first_share()")


def test_stable_function_keeps_the_lateral_order_in_a_branch(oracle):
    oracle.execute(
        """CREATE TABLE routes AS SELECT 30 AS first_stop, 10 AS last_stop;
           CREATE FUNCTION get_first_stop() RETURNS int STABLE LANGUAGE sql AS
               'SELECT stop FROM routes, LATERAL (VALUES (first_stop), (last_stop)) stops (stop)
                UNION ALL SELECT 0'"""
    )
    oracle.assert_same_result("SELECT get_first_stop()")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM events WHERE key = $1",
        "SELECT any_value(id) FROM events WHERE key = $1",
        "SELECT any_value(id ORDER BY version) FROM events WHERE key = $1 GROUP BY ROLLUP (key)",
        "SELECT any_value(id) OVER () FROM events WHERE key = $1",
        "SELECT array_agg(id) FROM events WHERE key = $1",
        "SELECT string_agg(id::text, ',' ORDER BY version) FROM events WHERE key = $1",
        "SELECT json_agg(events) FROM events WHERE key = $1",
        "SELECT lead(events) OVER () FROM events WHERE key = $1",
        "SELECT generate_series(id, id + 1) FROM"
        " (SELECT * FROM events WHERE key = $1 ORDER BY version) sorted",
    ],
)
def test_stable_function_repeats_the_result_of_a_whole_query(events, query):
    events.execute(
        f"""CREATE FUNCTION find_first(int) RETURNS text STABLE LANGUAGE plpgsql AS $$
            DECLARE result record;
            BEGIN EXECUTE $query$ {query} $query$ INTO result USING $1; RETURN result; END $$"""
    )
    events.assert_same_result("SELECT count(DISTINCT find_first(key)) FROM events WHERE key < 2")


def test_stable_set_function_repeats_the_order_of_its_rows(events):
    events.execute(
        """CREATE FUNCTION list_ids(int) RETURNS SETOF int STABLE LANGUAGE plpgsql AS
           'BEGIN RETURN QUERY SELECT id FROM events WHERE key = $1; END';
           DELETE FROM events WHERE key < 3 AND id <> (SELECT * FROM list_ids(key) LIMIT 1)"""
    )
    events.assert_same_result("SELECT count(*), count(DISTINCT key) FROM events")


def test_aggregates_of_a_stable_function_share_their_order(events):
    events.execute(
        """CREATE FUNCTION are_aligned() RETURNS bool STABLE LANGUAGE sql AS $$
           SELECT any_value(id) = -any_value(-id) AND array_agg(id) = array_agg(-(-id))
               AND (array_agg(-id))[1] = -(array_agg(id))[1] FROM events $$"""
    )
    events.assert_same_result("SELECT are_aligned()")


@pytest.mark.parametrize(
    "calls",
    [
        "list_ids({0}) a JOIN list_ids({0}) b ON a = b",
        "list_ids({0}) a JOIN list_ids(event_key => {0}) b ON a = b JOIN events ON id = -a",
        "list_ids({0}) a JOIN list_ids((SELECT {0})) b ON a = b",
        "list_ids({0}) a WHERE a IN (SELECT list_ids({0}))",
        "wrap_ids({0}) a JOIN wrap_ids({0}) b ON a = b",
        "wrap_ids({0}) a JOIN list_ids({0}) b ON a = b",
        "join_ids({0})",
    ],
)
def test_inlined_function_has_the_same_rows_in_each_call(events, calls):
    events.execute(
        """CREATE FUNCTION list_ids(event_key bigint) RETURNS SETOF int STABLE LANGUAGE sql AS
           'SELECT -id FROM events WHERE key = event_key LIMIT 5';
           CREATE FUNCTION wrap_ids(int) RETURNS SETOF int STABLE LANGUAGE sql AS
           'SELECT * FROM list_ids($1)';
           CREATE FUNCTION join_ids(int) RETURNS SETOF int STABLE LANGUAGE sql AS
           'SELECT a FROM list_ids($1) a JOIN list_ids($1) b ON a = b'"""
    )
    for key in range(20):
        events.assert_same_result(f"SELECT count(*) FROM {calls.format(key)}")


def test_function_that_is_not_planned_raises_no_error(events):
    events.execute(
        """CREATE TABLE archive (id int);
           CREATE FUNCTION list_archive(int) RETURNS SETOF int STABLE LANGUAGE sql AS
               'TABLE archive';
           DROP TABLE archive"""
    )
    for query in [
        "SELECT CASE WHEN false THEN (SELECT count(*) FROM list_archive(1)) END",
        "WITH unused AS (SELECT * FROM list_archive(1 / 0)) SELECT 1",
    ]:
        events.assert_same_result(query)
    events.assert_same_error("SELECT * FROM list_archive(1)")


def test_function_without_arbitrary_rows_remains_inlined(events):
    events.execute(
        """CREATE FUNCTION count_events(int) RETURNS SETOF bigint STABLE LANGUAGE sql AS
           'SELECT count(*) FROM events WHERE key = $1'"""
    )
    plan = events.mpp.execute("EXPLAIN SELECT * FROM count_events(1) a, count_events(1) b")
    assert not [line for (line,) in plan if "Function Scan" in line or "Sort" in line]


@pytest.mark.parametrize(
    ("window_call", "arguments"),
    [
        ("rank()", "1, 1"),
        ("sum(id)", "1, 1"),
        ("row_number()", "1, 2"),
        pytest.param(
            "row_number()",
            "1, 1",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the function is not inlined"
            ),
        ),
    ],
)
def test_unused_column_of_a_repeated_function_raises_no_error(oracle, window_call, arguments):
    oracle.execute(
        f"""CREATE TABLE sales AS SELECT n AS id, n % 5 AS quantity FROM generate_series(1, 100) n;
            CREATE FUNCTION rank_sales(int) RETURNS TABLE (id int, share int, rank bigint)
                STABLE LANGUAGE sql AS
                'SELECT id, 1 / quantity, {window_call} OVER (ORDER BY id)
                 FROM sales WHERE id > $1';
            PREPARE report (int, int) AS
                SELECT sum(a.rank) FROM rank_sales($1) a JOIN rank_sales($2 + 0) b USING (id)"""
    )
    for _ in range(7):
        oracle.assert_same_result(f"EXECUTE report ({arguments})")


def test_stable_function_has_one_result_in_a_utility_statement(events):
    events.execute(
        """CREATE FUNCTION find_first(int) RETURNS int STABLE LANGUAGE sql AS
               'SELECT id FROM events WHERE key = $1 LIMIT 1';
           CREATE TABLE copies (key int, first_id int DEFAULT find_first(0));
           COPY copies (key) FROM PROGRAM 'seq 100';
           ALTER TABLE copies ALTER key TYPE bigint USING find_first(key % 2)"""
    )
    events.assert_same_result("SELECT count(DISTINCT key), count(DISTINCT first_id) FROM copies")


def test_stable_function_does_not_sort_random_values(events):
    events.execute(
        "CREATE FUNCTION draw_value(int) RETURNS float STABLE LANGUAGE sql"
        " AS 'SELECT random() FROM events'"
    )
    events.assert_same_result("SELECT max(draw_value(n)) > 0.1 FROM generate_series(1, 20) n")


def test_stable_function_has_one_result_outside_an_executor(events):
    events.execute(
        """CREATE FUNCTION find_first(int) RETURNS int STABLE LANGUAGE sql AS
               'SELECT id FROM events WHERE key = $1 LIMIT 1';
           CREATE FUNCTION compare_first(int) RETURNS bool STABLE LANGUAGE plpgsql AS
               'BEGIN RETURN (SELECT id FROM events WHERE key = $1 LIMIT 1) = find_first($1); END';
           CREATE FUNCTION is_consistent(int) RETURNS bool VOLATILE LANGUAGE plpgsql AS
               'BEGIN RETURN find_first($1) = find_first($1) AND compare_first($1); END';
           CREATE PROCEDURE compare(a int, b int, OUT is_equal bool) LANGUAGE sql AS 'SELECT a = b';
           PREPARE compare (int, int) AS SELECT $1 = $2"""
    )
    events.assert_same_result("SELECT every(is_consistent(n)) FROM generate_series(0, 59) n")
    for key in range(30):
        events.assert_same_result(f"CALL compare(find_first({key}), find_first({key}), NULL)")
        events.assert_same_result(f"EXECUTE compare (find_first({key}), find_first({key}))")


def test_partition_pruning_gets_the_result_of_the_filter(events):
    events.execute(
        """
        CREATE FUNCTION find_first(int) RETURNS int STABLE LANGUAGE sql AS
            'SELECT id / 60 % 4 FROM events WHERE key = $1 LIMIT 1';
        CREATE TABLE regions (id int) PARTITION BY LIST (id);
        CREATE TABLE regions_0 PARTITION OF regions FOR VALUES IN (0) USING heap;
        CREATE TABLE regions_1 PARTITION OF regions DEFAULT USING heap;
        INSERT INTO regions SELECT generate_series(0, 3);
        """
    )
    for key in range(30):
        events.assert_same_result(f"SELECT count(*) FROM regions WHERE id = find_first({key})")


# Each whole result would exceed the timeout.
@pytest.mark.parametrize(
    "query",
    [
        "SELECT generate_series(id, 1e15::bigint) FROM starts UNION ALL SELECT 0 LIMIT 1",
        "SELECT n FROM (SELECT generate_series(id, 1e15::bigint) n FROM starts) series"
        " WHERE n IN (SELECT id + 2 FROM starts)",
        "SELECT id FROM starts, generate_series(1, 1e5::int) a, generate_series(1, 1e5::int) b",
    ],
)
def test_partly_read_series_is_not_expanded(oracle, query):
    oracle.execute(
        f"""CREATE TABLE starts AS SELECT 1 AS id;
            CREATE FUNCTION get_first() RETURNS bigint STABLE LANGUAGE sql AS '{query}';
            SET statement_timeout = '60s'"""
    )
    oracle.assert_same_result("SELECT get_first()")


def test_cursor_with_random_values_does_not_expand_its_series(connection):
    connection.execute("CREATE TABLE starts AS SELECT 1 AS id; SET statement_timeout = '120s'")
    with connection.transaction():
        connection.execute(
            """DECLARE shares CURSOR FOR SELECT 10 / n, random() < 2
               FROM (SELECT generate_series(id, 1e15::bigint) AS n FROM starts) series"""
        )
        assert connection.execute("FETCH 2 FROM shares").fetchall() == [(10, True), (5, True)]


@pytest.mark.parametrize("function", ["lock_ids", "wrap_ids"])
@pytest.mark.parametrize("clauses", ["FOR SHARE", "LIMIT 5 FOR UPDATE"])
def test_locking_function_is_inlined_in_each_call(events, function, clauses):
    events.execute(
        f"""CREATE FUNCTION lock_ids(int) RETURNS SETOF int STABLE LANGUAGE sql AS
            'SELECT id FROM events WHERE key = $1 {clauses}';
            CREATE FUNCTION wrap_ids(int) RETURNS SETOF int STABLE LANGUAGE sql AS
            'SELECT * FROM lock_ids($1) LIMIT 3'"""
    )
    for key in range(20):
        events.assert_same_result(
            f"SELECT count(*) FROM {function}({key}) a JOIN {function}({key}) b ON a = b"
        )
