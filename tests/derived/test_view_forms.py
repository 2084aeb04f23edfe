"""Definitions as report authors and dbt models write them, and the queries that match them."""

import uuid
from collections import Counter

import pytest
from psycopg import errors

from harness.derived_storage import list_read_derived_tables

SCHEMA = """
CREATE TABLE customers (id integer PRIMARY KEY, segment text NOT NULL, region_id integer,
    rate numeric(4, 2) NOT NULL);
CREATE TABLE regions (id integer PRIMARY KEY, name text) WITH (mpp.replicated);
CREATE TABLE shipments (id integer PRIMARY KEY, carrier integer, customer_id integer, day date,
    charge numeric(8, 2), fee numeric(8, 3), revenue numeric, weight float8, paid_at timestamptz);
INSERT INTO regions SELECT n, 'region ' || n FROM generate_series(1, 3) n;
INSERT INTO customers SELECT n, 's' || n % 3, nullif(n % 5, 0), n / 4.0
    FROM generate_series(1, 9) n;
INSERT INTO shipments SELECT n, n % 5, nullif(n % 13, 0), date '1994-11-01' + n % 150,
    nullif(n % 5, 0) * 1.25, nullif(n % 7, 0), round(nullif(n % 3, 0), n % 4)
    FROM generate_series(1, 600) n;
ANALYZE customers, regions, shipments
"""


@pytest.fixture
def shipments(views):
    views.execute(SCHEMA)
    return views


def check_history(oracle, definition, queries, writes):
    """Checks the view `totals` and matching `queries` with each write pending, and then stored."""
    oracle.create_view("totals", definition)

    def check_queries():
        for query in ["TABLE totals", definition, *queries]:
            oracle.check_query(query, ["totals"])

    check_queries()
    for write in writes:
        oracle.execute(write)
        check_queries()
        oracle.mpp.execute("SELECT mpp.advance_view('totals')")
        check_queries()
    oracle.mpp.execute("SELECT mpp.fold_view('totals')")
    check_queries()


def test_refusal_names_the_expression_and_has_a_hint(shipments):
    star = "shipments s JOIN customers c USING (id)"
    for query, expected_text, expected_hint in [
        ("SELECT count(*), sum(weight) FROM shipments", "sum(shipments.weight)", "numeric"),
        (f"SELECT paid_at::date FROM {star} GROUP BY 1", "(s.paid_at)::date", "AT TIME ZONE"),
        (f"SELECT weight * id FROM {star} GROUP BY 1", "s.weight * (s.id)::double", "Cast"),
        (f"SELECT count(DISTINCT id) FROM {star}", "count(DISTINCT s.id)", "Group"),
        (f"SELECT stddev(rate) FROM {star}", "stddev(c.rate)", "sum, avg"),
        (f"SELECT count(s.ctid) FROM {star}", "s.ctid", "ordinary"),
        ("SELECT id + random() FROM shipments GROUP BY id", "random()", "queries"),
        ("SELECT count(*) FROM generate_series(1, 3) numbers", "numbers", "table"),
        ("WITH top AS (TABLE shipments LIMIT 9) SELECT count(*) FROM top", "top", "select, filter"),
        (
            "SELECT sum(load) FROM (SELECT weight * 2 AS load FROM shipments) staged",
            "sum((shipments.weight *",
            "numeric",
        ),
        ("SELECT day FROM shipments GROUP BY ROLLUP (1)", "grouping sets", "Group by all"),
    ]:
        with pytest.raises(errors.FeatureNotSupported) as error:
            shipments.create_view("refused", query)
        assert expected_text in error.value.diag.message_primary
        assert expected_hint in error.value.diag.message_hint


@pytest.mark.parametrize(
    "argument",
    [
        "coalesce(charge, 0)",
        "coalesce(charge, fee, 0)",
        "CASE WHEN customer_id = 1 THEN charge ELSE 0 END",
        "CASE customer_id WHEN 1 THEN fee WHEN 2 THEN coalesce(charge, 0.5) ELSE 0 END",
        "coalesce(charge, 0) + coalesce(fee, 0)",
        "revenue",
        "coalesce(revenue, 0)",
        "CASE WHEN customer_id <> 1 THEN charge / (customer_id - 1) ELSE 0 END",
    ],
)
def test_sum_has_the_scale_of_its_remaining_values(shipments, argument):
    totals = f"sum({argument}) s, avg({argument}) a, sum({argument}) FILTER (WHERE id < 99) f"
    month = "date_trunc('month', day::timestamp)"
    queries = [
        f"SELECT {totals}, count({argument}) FROM shipments",
        f"SELECT sum({argument}) FILTER (WHERE carrier = 2) FROM shipments",
        f"SELECT carrier, {totals} FROM shipments WHERE day > '1994-12-11' GROUP BY ROLLUP (1)",
    ]
    writes = [
        """INSERT INTO shipments (id, carrier, customer_id, day, charge, revenue) VALUES
            (0, 0, 1, '1995-01-09', 1.5, 1.00000), (-1, 1, 1, '1995-01-09', 'NaN', 'Infinity'),
            (-2, 2, 1, '1995-01-09', 2, '-Infinity'), (-3, 3, 2, '1994-12-20', 3, 'NaN'),
            (-4, 2, 2, '1995-01-09', 1, 0.1234567), (-5, 4, 2, '1995-01-09', 1, 0.7654321)""",
        "DELETE FROM shipments WHERE id IN (0, -2, -3, -4) OR carrier = 2 AND customer_id < 3",
        "UPDATE shipments SET charge = NULL, fee = NULL, revenue = 7 WHERE carrier < 3",
        "DELETE FROM shipments",
    ]
    definition = f"SELECT carrier, {month}, {totals} FROM shipments GROUP BY 1, 2"
    check_history(shipments, definition, queries, writes)


def test_view_without_keys_sums_any_scale(shipments):
    writes = ["DELETE FROM shipments WHERE scale(revenue) > 1", "DELETE FROM shipments"]
    check_history(shipments, "SELECT sum(revenue), count(*) FROM shipments", [], writes)


def test_key_without_a_scale_shows_no_deleted_value(shipments):
    shipments.execute("UPDATE shipments SET revenue = round(revenue, 2)")
    month = "date_trunc('month', day::timestamp)"
    definition = f"SELECT revenue, {month}, sum(charge) FROM shipments GROUP BY 1, 2"
    scales = "SELECT scale(revenue), count(*) FROM shipments WHERE day > '1994-12-11' GROUP BY 1"
    queries = ["SELECT revenue, count(*) FROM shipments GROUP BY 1", scales]
    writes = [f"UPDATE shipments SET revenue = round(revenue, {scale})" for scale in (4, 0)]
    check_history(shipments, definition, queries, writes)
    shipments.execute("UPDATE shipments SET revenue = round(revenue, id % 4)")
    shipments.check_query(scales, ["totals"])


@pytest.mark.parametrize(
    "key",
    [
        "date_trunc('month', day)",
        "date_trunc('month', day)::date",
        "to_char(date_trunc('month', day), 'YYYY-MM')",
        "(date_trunc('month', day) + interval '1 month -1 day')::date",
    ],
)
def test_truncated_date_is_right_in_each_time_zone(shipments, key):
    # Asuncion has skipped the midnight of 1995-10-01, and Kiritimati the whole of 1994-12-31.
    shipments.execute("SET TIME ZONE 'Asia/Tokyo'")
    definition = f"SELECT {key} AS month, sum(charge) FROM shipments GROUP BY 1"
    quarters = "SELECT date_trunc('quarter', day)::date, count(*) FROM shipments GROUP BY 1"
    writes = [
        "INSERT INTO shipments (id, day) VALUES (0, '1995-10-01'), (-1, NULL), (-2, 'infinity')",
        "SET TIME ZONE 'America/Asuncion'",
        "SET TIME ZONE 'UTC'",
    ]
    check_history(shipments, definition, [quarters], writes)
    shipments.execute("SET TIME ZONE 'Pacific/Kiritimati'")
    shipments.check_query("TABLE totals", [])


STAGING_VIEWS = """
CREATE VIEW staged AS SELECT id, carrier AS carrier_id, customer_id, coalesce(charge, 0) AS amount,
    date_trunc('month', day)::date AS month, now() AS loaded_at FROM shipments WHERE id % 10 <> 0;
CREATE VIEW enriched AS SELECT s.*, segment FROM staged s JOIN customers c ON c.id = customer_id
"""


@pytest.mark.parametrize(
    "definition",
    [
        "SELECT segment, month, sum(amount) FROM enriched GROUP BY 1, 2",
        """WITH source AS (TABLE staged), clients (customer_id) AS (TABLE customers),
            joined AS (SELECT * FROM source JOIN clients USING (customer_id)),
            final AS (SELECT segment, month, sum(amount) AS total FROM joined GROUP BY 1, 2)
        SELECT total * 2 AS doubled, month, segment FROM final WHERE total > 9 ORDER BY 1""",
        """WITH rows AS (TABLE customers) SELECT segment, month, sum(amount) FROM rows c,
            (WITH rows AS (TABLE staged) SELECT * FROM (TABLE rows) inner_rows) s
        WHERE c.id = s.customer_id GROUP BY 1, 2""",
    ],
)
def test_plain_views_and_ctes(shipments, definition):
    shipments.execute(STAGING_VIEWS)
    queries = [
        "SELECT segment, sum(amount) FROM enriched WHERE month >= '1995-01-01' GROUP BY 1",
        "SELECT sum(charge) FROM shipments s JOIN customers c ON c.id = customer_id"
        " WHERE s.id % 10 <> 0",
    ]
    writes = ["DELETE FROM shipments WHERE carrier = 1", "UPDATE customers SET segment = id % 2"]
    check_history(shipments, definition, queries, writes)


def test_placement_names_a_key_of_an_aggregating_cte(shipments):
    statement = """CREATE MATERIALIZED VIEW totals WITH (mpp.incremental, mpp.order_by = '{}') AS
        WITH final AS (SELECT carrier, count(*) AS n FROM shipments GROUP BY 1)
        SELECT n, carrier FROM final"""
    with pytest.raises(errors.InvalidParameterValue, match="not a GROUP BY key"):
        shipments.mpp.execute(statement.format("n"))
    shipments.mpp.execute(statement.format("carrier"))
    shipments.check_query("SELECT carrier, count(*) FROM shipments GROUP BY 1", ["totals"])


def test_plain_view_below_an_incremental_view_keeps_its_query(shipments):
    query = "SELECT carrier, charge FROM shipments"
    shipments.execute(f"CREATE VIEW staged AS {query}; CREATE VIEW wrapper AS TABLE staged")
    shipments.create_view("totals", "SELECT carrier, sum(charge) FROM wrapper GROUP BY 1")
    shipments.execute(f"CREATE OR REPLACE VIEW staged AS {query}")
    for prefix in [
        "CREATE OR REPLACE VIEW staged AS",
        'CREATE OR REPLACE RULE "_RETURN" AS ON SELECT TO staged DO INSTEAD',
    ]:
        with pytest.raises(errors.FeatureNotSupported, match='incremental view "totals" reads it'):
            shipments.mpp.execute(f"{prefix} {query} WHERE id < 9")
    shipments.check_query("TABLE totals", ["totals"])
    shipments.mpp.execute("DROP MATERIALIZED VIEW totals")
    shipments.mpp.execute(f"CREATE OR REPLACE VIEW staged AS {query} WHERE id < 9")


def test_query_of_the_table_does_not_wait_for_a_plain_view(shipments, connect):
    shipments.execute("CREATE VIEW staged AS TABLE shipments")
    shipments.create_view("totals", "SELECT carrier, sum(charge) FROM staged GROUP BY 1")
    with connect().transaction() as transaction:
        transaction.connection.execute("ALTER VIEW staged RENAME TO renamed")
        shipments.check_query("SELECT sum(charge) FROM shipments", ["totals"])


def test_creation_needs_privileges_on_the_tables_below_views_and_ctes(shipments):
    session = shipments.mpp
    role = f"author_{uuid.uuid4().hex}"
    (schema,) = session.execute("SELECT current_schema").fetchone()
    session.execute(f"""CREATE ROLE {role}; GRANT ALL ON SCHEMA {schema} TO {role};
        CREATE VIEW staged AS TABLE shipments; GRANT SELECT ON staged TO {role}; SET ROLE {role}""")
    for source in ["staged", "(WITH source AS (TABLE shipments) TABLE source) rows"]:
        with pytest.raises(errors.InsufficientPrivilege, match="table shipments"):
            shipments.create_view("totals", f"SELECT count(*) FROM {source}")
    session.execute(f"RESET ROLE; DROP OWNED BY {role}; DROP ROLE {role}")


SNOWFLAKE = """shipments s LEFT JOIN customers c ON c.id = s.customer_id
    LEFT JOIN regions r ON r.id = c.region_id AND r.name <> 'region 3'"""
DIMENSION_WRITES = [
    "INSERT INTO customers VALUES (10, 'new', 1, 2), (40, 'unused', 2, 3)",
    "DELETE FROM customers WHERE id < 3; UPDATE shipments SET customer_id = 1 WHERE id % 7 = 0",
    "UPDATE customers SET id = 11, region_id = 4 WHERE id = 3; INSERT INTO regions VALUES (4, 'x')",
    "DELETE FROM regions; DELETE FROM shipments WHERE carrier = 4",
]


def test_left_joins(shipments):
    totals = "count(*) n, sum(charge * rate) s, avg(rate) a, count(segment) c"
    month = "date_trunc('month', day)"
    definition = f"SELECT segment, name, customer_id, {month}, {totals} FROM {SNOWFLAKE}"
    queries = [
        f"SELECT coalesce(segment, 'none'), {totals} FROM {SNOWFLAKE} GROUP BY 1",
        f"SELECT name, {totals} FROM {SNOWFLAKE} WHERE day > '1994-12-11' GROUP BY 1",
        f"SELECT {totals} FROM {SNOWFLAKE} WHERE customer_id = 4",
        f"SELECT {totals} FROM {SNOWFLAKE} WHERE segment = 's1' AND day < '1995-02-11'",
        f"SELECT {totals} FROM {SNOWFLAKE.replace('LEFT ', '')}",
    ]
    check_history(shipments, f"{definition} GROUP BY 1, 2, 3, 4", queries, DIMENSION_WRITES)
    for source in [
        f"{SNOWFLAKE} AND r.id > 1",
        SNOWFLAKE.replace("s.customer_id", "s.customer_id AND segment = 's1'"),
        SNOWFLAKE.replace("AND r.name <> 'region 3'", ""),
    ]:
        shipments.check_query(f"SELECT count(*), count(name) FROM {source}", [])


def test_left_join_stays_right_without_its_unique_key(shipments):
    definition = f"SELECT segment, count(*), sum(charge) FROM {SNOWFLAKE} GROUP BY 1"
    shipments.create_view("totals", definition)
    shipments.execute("ALTER TABLE customers DROP CONSTRAINT customers_pkey")
    for write in [
        "INSERT INTO customers VALUES (4, 'twin', 1, 1), (12, 'a', 1, 1), (12, 'a', 1, 1)",
        "DELETE FROM customers WHERE id = 12 OR segment = 's1'",
    ]:
        shipments.execute(write)
        shipments.assert_same_result("TABLE totals")
        shipments.mpp.execute("SELECT mpp.advance_view('totals')")
        shipments.check_query("TABLE totals", ["totals"])


def test_left_join_to_a_plain_view(shipments):
    shipments.execute("""CREATE VIEW clients AS SELECT id AS customer_id, rate * 2 AS twice,
        coalesce(region_id, 0) AS region FROM customers WHERE id <> 5""")
    query = "SELECT {}, count(*) FROM shipments LEFT JOIN {} USING (customer_id) GROUP BY 1"
    check_history(shipments, query.format("twice", "clients"), [], DIMENSION_WRITES[:2])
    with pytest.raises(errors.FeatureNotSupported, match="clients"):
        shipments.create_view("refused", query.format("region", "clients"))
    # The COALESCE differs for the shipments without a customer.
    renamed = "(SELECT id AS customer_id, region_id FROM customers WHERE id <> 5) c"
    shipments.create_view("regional", query.format("coalesce(region_id, 0)", renamed))
    shipments.check_query(query.format("region", "clients"), [])


def test_dump_and_restore_of_all_forms(cluster, tmp_path):
    query = """SELECT month, name, sum(amount) FROM enriched
        LEFT JOIN regions r ON r.id = carrier_id GROUP BY 1, 2"""
    for database in ["dumped_forms", "restored_forms"]:
        cluster.execute(f"CREATE DATABASE {database}")
    with cluster.connect(dbname="dumped_forms") as session:
        session.execute(f"{SCHEMA}; {STAGING_VIEWS}")
        expected_rows = Counter(session.execute(query))
        session.execute(f"CREATE MATERIALIZED VIEW totals WITH (mpp.incremental) AS {query}")
    cluster.run_client("pg_dump", "-Fc", "-f", tmp_path / "dump", "dumped_forms")
    cluster.run_client("pg_restore", "-1", "-d", "restored_forms", tmp_path / "dump")
    with cluster.connect(dbname="restored_forms") as session:
        session.execute("SET mpp.force_view_rewrite = on; SELECT mpp.advance_view('totals')")
        assert list_read_derived_tables(session, "TABLE totals") == ["totals"]
        assert Counter(session.execute("TABLE totals")) == expected_rows
    for database in ["dumped_forms", "restored_forms"]:
        cluster.execute(f"DROP DATABASE {database}")
