"""Large results keep the orders that PostgreSQL's executor keeps without an outer ORDER BY."""

import pytest


@pytest.fixture
def releases(oracle):
    oracle.execute(
        """
        CREATE TABLE releases (id int, version int[]) WITH (mpp.distributed_by = 'id');
        CREATE TABLE downloads (id int, byte_count int) WITH (mpp.distributed_by = 'id');
        INSERT INTO releases SELECT n, ARRAY[n * 7919 % 200003] FROM generate_series(1, 200000) n;
        INSERT INTO downloads SELECT n % 20000 + 1, n FROM generate_series(1, 60000) n;
        CREATE INDEX ON downloads (id);
        ANALYZE releases, downloads;
        -- Only the coordinator can sort by an array.
        CREATE VIEW newest_releases AS SELECT * FROM releases ORDER BY version DESC;
        """
    )
    return oracle


def test_large_source_keeps_its_order(releases):
    total = "(SELECT sum(byte_count) FROM downloads WHERE downloads.id = source.id)"
    for query in [
        f"SELECT id, {total} FROM newest_releases source LIMIT 3",
        f"SELECT id, {total} FROM generate_series(1, 20000) source (id) LIMIT 3",
        """SELECT * FROM (SELECT id, row_number() OVER () FROM (
               SELECT id FROM newest_releases UNION ALL SELECT 0 FROM releases) listed) numbered
           WHERE id IN (1, 100000, 200000) ORDER BY 1""",
    ]:
        releases.assert_same_result(query, is_ordered=True)


def test_window_without_keys_keeps_the_order_of_spilled_rows(oracle):
    oracle.execute("CREATE TABLE accounts AS SELECT generate_series(0, 9) AS id")
    oracle.execute("SET mpp.session_memory_limit = '1MB'")
    oracle.assert_same_result(
        """SELECT count(*), count(*) FILTER (WHERE position <> n)
           FROM (SELECT n, row_number() OVER () AS position FROM generate_series(1, 300000) n) s
           JOIN accounts ON id = n % 10"""
    )


@pytest.mark.parametrize("row_count", [300, 30000])
def test_windows_see_the_order_of_their_input(oracle, row_count):
    oracle.execute(
        f"""CREATE TABLE entries AS
            SELECT n AS id, n % 7 AS day, n * 53 % 211 AS amount
            FROM generate_series(1, {row_count}) n;
            ANALYZE entries"""
    )
    ordered = "(SELECT * FROM entries ORDER BY day, amount, id) sorted"
    for query in [
        f"SELECT id, row_number() OVER w, rank() OVER w, sum(amount) OVER w, first_value(id) OVER w"
        f" FROM {ordered} WINDOW w AS (ORDER BY day)",
        f"SELECT id, rank() OVER (ORDER BY day) FROM {ordered}",
        f"SELECT id, lag(id) OVER (), cume_dist() OVER (), last_value(id) OVER () FROM {ordered}",
        "SELECT id, row_number() OVER (), rank() OVER (ORDER BY amount, id) FROM entries",
        "SELECT id, lag(id) OVER (ORDER BY day), lead(id) OVER (ORDER BY day, id) FROM entries",
    ]:
        oracle.assert_same_result(query, is_ordered=True)


@pytest.mark.parametrize("keys", ["", "ORDER BY day", "PARTITION BY id % 2 ORDER BY day + 1"])
def test_windows_with_equal_keys_order_their_peers_alike(oracle, keys):
    oracle.execute(
        "CREATE TABLE entries AS SELECT n AS id, n % 7 AS day FROM generate_series(1, 5000) n"
    )
    for first_call, second_call in [
        ("row_number() OVER (w ROWS CURRENT ROW)", "count(*) OVER (w ROWS UNBOUNDED PRECEDING)"),
        (
            "last_value(id) OVER (w RANGE UNBOUNDED PRECEDING)",
            "last_value(id) OVER (w RANGE CURRENT ROW)",
        ),
    ]:
        oracle.assert_same_result(
            f"""SELECT bool_and(first_result = second_result), max(other_rank) FROM (
                    SELECT {first_call} AS first_result,
                        rank() OVER (ORDER BY id * 53 % 211) AS other_rank,
                        {second_call} AS second_result
                    FROM entries WINDOW w AS ({keys})) results"""
        )


def test_subquery_in_the_select_list_keeps_the_order_of_windows_and_unions(oracle):
    oracle.execute("CREATE TABLE orders AS SELECT generate_series(1, 20000) AS id; ANALYZE orders")
    match = "(SELECT max(id) FROM orders WHERE orders.id = source.id)"
    for source in [
        "SELECT id, row_number() OVER () FROM (VALUES (6), (5), (4), (3), (2), (1)) v (id)",
        "SELECT id, count(*) OVER () FROM generate_series(30, 1, -1) id",
        "SELECT * FROM (VALUES (6), (5), (4)) v (id) UNION ALL VALUES (3), (2), (1)",
        "SELECT * FROM generate_series(30, 1, -1) id UNION ALL TABLE orders",
        "SELECT row_number() OVER () AS id FROM orders",
    ]:
        oracle.assert_same_result(
            f"SELECT *, {match} FROM ({source}) source LIMIT 5", is_ordered=True
        )
    oracle.assert_same_result(
        f"SELECT row_number() OVER (), {match} > 0 FROM orders source LIMIT 5", is_ordered=True
    )


@pytest.mark.parametrize("row_count", [2, 20000])
@pytest.mark.parametrize("levels", ["(VALUES (3), (1), (2))", "unnest(ARRAY[3, 1, 2])"])
def test_cross_join_proposes_the_first_value_first(oracle, levels, row_count):
    oracle.execute(
        f"""CREATE TABLE accounts AS SELECT generate_series(1, {row_count}) AS id;
            ANALYZE accounts;
            CREATE TABLE grants (id int PRIMARY KEY, level int);
            INSERT INTO grants SELECT * FROM accounts, {levels} levels ON CONFLICT DO NOTHING"""
    )
    oracle.assert_same_result("SELECT level, count(*) FROM grants GROUP BY level")


@pytest.mark.parametrize("limit", ["", "LIMIT 900"], ids=["all", "limit"])
def test_matches_keep_the_order_of_a_lateral_subquery(oracle, limit):
    query = f"SELECT id FROM events WHERE account_id = {{}} ORDER BY id DESC {limit}"
    oracle.execute(
        f"""
        CREATE TABLE events AS SELECT n AS id, n % 20 AS account_id
            FROM generate_series(1, 40000) n;
        CREATE TABLE accounts AS SELECT n AS id, n % 3 AS parent_id FROM generate_series(1, 22) n;
        CREATE TABLE latest (account_id int PRIMARY KEY, event_id int);
        ANALYZE events, accounts;
        CREATE FUNCTION list_events(int) RETURNS TABLE (id int) STABLE LANGUAGE sql
            AS '{query.format("$1")}'
        """
    )
    for join in [
        ", list_events(a.id) e",
        f", LATERAL ({query.format('a.id')}) e",
        f" LEFT JOIN LATERAL ({query.format('a.id')}) e ON e.id % 3 = 0",
        f" JOIN LATERAL ({query.format('a.parent_id')}) e ON true",
    ]:
        source = f"FROM accounts a{join}"
        for statement in [
            f"SELECT array_agg(e.id) {source} WHERE a.id = 3",
            f"SELECT a.id, md5(array_agg(e.id)::text) {source} GROUP BY 1",
            f"SELECT e.id {source} WHERE a.id = 3 LIMIT 1",
            f"INSERT INTO latest SELECT a.id, e.id {source} ON CONFLICT DO NOTHING",
            "DELETE FROM latest RETURNING *",
        ]:
            oracle.assert_same_result(statement)
        oracle.assert_same_result(
            f"SELECT e.id FROM (TABLE accounts ORDER BY id DESC) a{join}", is_ordered=True
        )


@pytest.fixture
def shipments(oracle):
    oracle.execute(
        """
        CREATE TABLE shipments AS
            SELECT id, id % 3 AS region_id, id % 4 AS carrier_id, md5(id::text) AS note
            FROM generate_series(1, 30000) id;
        CREATE TABLE carriers AS SELECT generate_series(0, 3) AS carrier_key;
        ANALYZE shipments, carriers;
        -- Only the coordinator runs a volatile function.
        CREATE FUNCTION format_note(note text) RETURNS text LANGUAGE plpgsql
            AS 'BEGIN RETURN upper(note); END';
        SET work_mem = '64kB';
        """
    )
    return oracle


SORTED_SHIPMENTS = "SELECT * FROM shipments ORDER BY carrier_id, id DESC"


@pytest.mark.parametrize(
    "source",
    [
        SORTED_SHIPMENTS,
        f"SELECT * FROM ({SORTED_SHIPMENTS}) sorted WHERE id % 5 > 0",
        "SELECT * FROM shipments WHERE region_id = 1 ORDER BY region_id, carrier_id, id DESC",
        "SELECT shipments.* FROM shipments JOIN carriers ON carrier_key = carrier_id"
        " ORDER BY carrier_key, id DESC",
        "SELECT id % 2 AS carrier_id, id, format_note(note) note FROM shipments ORDER BY 1, 2 DESC",
        "SELECT carrier_id, rank() OVER (ORDER BY carrier_id, id DESC) AS id, note FROM shipments",
    ],
    ids=["columns", "nested", "constant_key", "join_key", "expression", "window"],
)
def test_spilled_sort_keeps_the_order_of_a_subquery(shipments, source):
    for query in [
        "SELECT DISTINCT ON (carrier_id) id, format_note(note) FROM ({}) s",
        "SELECT DISTINCT ON (carrier_id) id FROM ({}) s ORDER BY carrier_id",
        "SELECT md5(array_agg(id)::text), percentile_disc(0.5) WITHIN GROUP (ORDER BY note)"
        " FROM ({}) s GROUP BY carrier_id",
    ]:
        shipments.assert_same_result(query.format(source))


def test_grouping_by_another_key_keeps_the_order_of_a_subquery(oracle):
    oracle.execute(
        """CREATE TABLE orders AS SELECT id, id % 4 AS customer_id FROM generate_series(1, 60) id;
           ANALYZE orders"""
    )
    oracle.assert_same_result(
        """SELECT customer_id, string_agg(id::text, ',')
           FROM (SELECT * FROM orders ORDER BY id) sorted GROUP BY customer_id ORDER BY 1""",
        is_ordered=True,
    )


@pytest.mark.parametrize("volatility", ["STABLE", "VOLATILE"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT sum(amount) OVER (ORDER BY day ROWS UNBOUNDED PRECEDING) FROM charges"
        " ORDER BY day LIMIT 3",
        "SELECT sum(amount) OVER (PARTITION BY day / 7 ORDER BY day ROWS UNBOUNDED PRECEDING)"
        " FROM charges ORDER BY day / 7, day",
        "SELECT sum(amount) OVER (PARTITION BY day / 7 ORDER BY day ROWS UNBOUNDED PRECEDING)"
        " FROM charges ORDER BY day / 7, day LIMIT 150",
        "SELECT row_number() OVER () FROM charges LIMIT 366",
        "SELECT -row_number() OVER () FROM charges OFFSET 29000",
        "SELECT count(*) OVER () - row_number() OVER (ORDER BY day) FROM charges",
        "SELECT -n FROM (SELECT row_number() OVER (ORDER BY day) n FROM charges) s LIMIT 7",
    ],
)
def test_function_returns_peers_in_the_order_of_their_window(oracle, query, volatility):
    oracle.execute(
        f"""CREATE TABLE charges (id int, day int, amount int) PARTITION BY RANGE (day);
            CREATE TABLE charges_1 PARTITION OF charges FOR VALUES FROM (0) TO (100);
            CREATE TABLE charges_2 PARTITION OF charges FOR VALUES FROM (100) TO (300);
            INSERT INTO charges SELECT n, n / 100, -10 FROM generate_series(0, 29999) n;
            ANALYZE charges;
            CREATE FUNCTION list_values() RETURNS SETOF bigint {volatility} LANGUAGE plpgsql
                AS 'BEGIN RETURN QUERY {query}; END'"""
    )
    oracle.assert_same_result("SELECT * FROM list_values()", is_ordered=True)


def test_stable_function_orders_groups_with_equal_keys_by_their_aggregates(connection):
    # Each grouping set has one group whose keys are all NULL.
    connection.execute(
        """CREATE TABLE sales AS
               SELECT id, nullif(id % 2, 0) AS a, nullif(id % 3, 0) AS b, nullif(id % 5, 0) AS c
               FROM generate_series(1, 3000) id;
           CREATE FUNCTION list_counts() RETURNS SETOF bigint STABLE LANGUAGE plpgsql AS $$ BEGIN
               RETURN QUERY SELECT row_count FROM (
                   SELECT a, b, c, count(*) AS row_count, row_number() OVER () AS position
                   FROM sales GROUP BY GROUPING SETS (b, a, c, ())) s
               WHERE coalesce(a, b, c) IS NULL ORDER BY position; END $$"""
    )
    [counts] = connection.execute("SELECT ARRAY(SELECT list_counts())").fetchone()
    assert counts == [600, 1000, 1500, 3000]
