"""mpp.advise_views() proposes views that can be created, and that its statements then read."""

import pytest
from psycopg import errors

from harness.explain import explain, iterate_nodes

PASSWORD = "password"
SCHEMA = """
CREATE TABLE stores (id integer PRIMARY KEY, region text NOT NULL, rate numeric(6, 3))
    WITH (mpp.replicated);
CREATE TABLE sales (id bigint NOT NULL, store_id integer, kind text, day date,
    paid_at timestamptz, price numeric(8, 2), weight float8);
INSERT INTO stores SELECT n, 'region ' || n % 3, n * 0.125 FROM generate_series(1, 12) n;
INSERT INTO sales SELECT n, n % 12 + 1, 'kind ' || n % 5, DATE '2020-01-01' + n % 91,
    TIMESTAMPTZ '2020-01-01 00:00+00' + n * INTERVAL '31 seconds', n % 17 + 0.25, n
    FROM generate_series(1, 200000) n;
ANALYZE stores, sales
"""
STAR = "sales s JOIN stores t ON t.id = s.store_id"
BY_KIND = "SELECT kind, sum(price) FROM sales GROUP BY 1 ORDER BY 1"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(2)
    for role in ["finance", "analyst", "monitor"]:
        cluster.execute(f"CREATE ROLE {role} LOGIN PASSWORD '{PASSWORD}'")
    cluster.execute("GRANT pg_read_all_stats TO monitor")
    return cluster


@pytest.fixture
def sales(connection):
    connection.execute(SCHEMA)
    [(schema,)] = connection.execute("SELECT current_schema")
    connection.execute(f"GRANT USAGE ON SCHEMA {schema} TO PUBLIC")
    return connection


def list_advice(connection, arguments=""):
    return dict(connection.execute(f"SELECT name, ddl FROM mpp.advise_views({arguments})"))


def list_read_views(connection, query):
    nodes = iterate_nodes(explain(connection, query))
    return " ".join(node.get("Derived Tables", "") for node in nodes)


def check_advice(connection, queries):
    """Runs `queries`, creates the advised views, and returns their DDL."""
    expected = [connection.execute(query.encode()).fetchall() for query in queries]
    advice = list_advice(connection)
    assert connection.execute("TABLE mpp.incremental_views").fetchall() == []
    for ddl in advice.values():
        connection.execute(ddl.encode())
    read_views = [list_read_views(connection, query) for query in queries]
    assert all(names.strip() for names in read_views), advice
    assert [connection.execute(query.encode()).fetchall() for query in queries] == expected
    unused = connection.execute("SELECT name FROM mpp.incremental_views WHERE use_count = 0")
    assert unused.fetchall() == []
    assert list_advice(connection) == {}
    return "\n".join(advice.values())


@pytest.mark.parametrize(
    "template",
    [
        "SELECT kind, avg(price), count(*) FROM sales WHERE store_id <> {} GROUP BY 1",
        f"SELECT region, sum(price * rate) FROM {STAR} WHERE kind <> 'kind {{}}' GROUP BY 1",
        "SELECT sum(price * 0.{}), count(*) FILTER (WHERE kind = 'kind {}') FROM sales",
        "SELECT sum(CASE WHEN store_id > {} THEN price END), bool_or(kind = '{}') FROM sales",
        "SELECT count(DISTINCT kind), max(price) FROM sales WHERE day < DATE '2020-03-03' + {}",
        "SELECT date_trunc('month', paid_at), sum(price) FROM sales WHERE store_id < {} GROUP BY 1",
        "SELECT r, sum(p) FROM (SELECT region r, price p, kind FROM sales LEFT JOIN stores t"
        " ON t.id = store_id) x WHERE kind <> '{}' GROUP BY ROLLUP (1)",
        "WITH w AS (SELECT kind, sum(price) FROM sales WHERE store_id IN"
        " (SELECT id FROM stores WHERE rate < {}) GROUP BY 1) SELECT * FROM w",
    ],
)
def test_advised_view_is_read_and_has_no_parameter(sales, template):
    ddl = check_advice(sales, [template.format(7701, 7701) + " ORDER BY 1"])
    assert "7701" not in ddl
    assert list_read_views(sales, template.format(3, 3)).strip()


def test_bound_parameters_and_search_path_are_those_of_the_statement(cluster, sales):
    query = "SELECT kind, sum(price * %s) FROM sales WHERE store_id = %s GROUP BY 1"
    sales.execute(query, (7701, 3))
    [(ddl, query_ids, row_count)] = cluster.execute(
        "SELECT ddl, query_ids, estimated_rows FROM mpp.advise_views()"
    )
    assert "7701" not in ddl
    assert row_count == 60
    history = sales.execute("SELECT query FROM mpp.query_history WHERE id = ANY (%s)", [query_ids])
    assert history.fetchall() == [(query % ("$1", "$2"),)]
    sales.execute(ddl)
    assert list_read_views(sales, query % (2, 4)).strip()


def test_constant_that_varies_is_not_stored(sales):
    for value in [7701, 7702]:
        sales.execute(f"SELECT sum(id + {value}) FROM sales")
    assert list_advice(sales) == {}


def test_statements_share_a_view(sales):
    queries = [BY_KIND, "SELECT kind, max(id) FROM sales GROUP BY 1 ORDER BY 1"]
    assert check_advice(sales, queries).count("CREATE") == 1


@pytest.mark.parametrize(
    "query",
    [
        "SELECT kind, sum(60 / (store_id - 1)) FROM sales WHERE store_id > 1 GROUP BY 1",
        "SELECT kind, sum(store_id * 1000000000) FROM sales WHERE store_id < 3 GROUP BY 1",
        "SELECT sum(CASE WHEN store_id > 1 THEN 60 / (store_id - 1) END) FROM sales",
        "SELECT store_id, sum(60 / (store_id - 1)) FROM sales GROUP BY 1 HAVING store_id = 2",
    ],
)
def test_view_stores_no_argument_that_only_a_filter_keeps_from_failing(sales, query):
    check_advice(sales, [f"{query} ORDER BY 1"])


@pytest.mark.parametrize(
    ("column", "value"), [("day", "999999-12-31"), ("paid_at", "4714-11-24 12:00+00 BC")]
)
def test_view_truncates_no_time_beyond_the_limits(sales, column, value):
    sales.execute(f"INSERT INTO sales (id, {column}) VALUES (0, '{value}')")
    sales.execute(f"""SELECT date_trunc('month', {column}), sum(price) FROM sales
        WHERE {column} >= '2020-01-01' AND {column} < '2030-01-01' GROUP BY 1""")
    advice = list_advice(sales)
    assert bool(advice) == (column == "day")
    for ddl in advice.values():
        sales.execute(ddl.encode())


def test_identifiers_and_text_stay_quoted(sales):
    table = '"Sales""; DROP TABLE stores; --' + "ä" * 16 + '"'
    sales.execute(
        f"""ALTER TABLE sales RENAME TO {table};
        ALTER TABLE {table} RENAME kind TO "it's, a \\ ""kind\""";
        ALTER TABLE {table} RENAME store_id TO row_count;
        ALTER TABLE {table} RENAME price TO "select\""""
    )
    query = f"""
        SELECT "it's, a \\ ""kind\""", row_count, sum("select"), max(day - DATE '2020-01-01'),
               sum(length("it's, a \\ ""kind\""" || '''); DROP TABLE stores; --'))
        FROM {table} GROUP BY 1, 2 ORDER BY 1, 2"""
    check_advice(sales, [query])
    assert sales.execute("SELECT count(*) FROM stores").fetchall() == [(12,)]


def test_partitioned_table_and_self_join(sales):
    sales.execute(
        """CREATE TABLE parts (LIKE sales) PARTITION BY RANGE (day);
        CREATE TABLE early PARTITION OF parts FOR VALUES FROM (MINVALUE) TO ('2020-02-01');
        CREATE TABLE late PARTITION OF parts DEFAULT;
        INSERT INTO parts TABLE sales; ANALYZE early, late"""
    )
    query = """SELECT s.kind, sum(s.price * (t.rate - u.rate))
        FROM parts s JOIN stores t ON t.id = s.store_id JOIN stores u ON u.id = s.store_id
        GROUP BY 1 ORDER BY 1"""
    check_advice(sales, [query])


def test_no_advice_for_statements_that_no_view_helps(sales):
    sales.execute("CREATE SEQUENCE numbers; CREATE TABLE dropped AS TABLE sales; ANALYZE dropped")
    for statement in [
        "SELECT kind, sum(weight) FROM sales GROUP BY 1",
        "SELECT id, count(*) FROM sales GROUP BY 1 LIMIT 1",
        "SELECT kind, count(*), nextval('numbers') FROM sales GROUP BY 1",
        "WITH d AS (DELETE FROM stores WHERE id = 1 RETURNING id) SELECT count(*) FROM d, sales",
        "SELECT kind, count(*) FROM dropped GROUP BY 1",
        "DROP TABLE dropped",
        f"{BY_KIND} /* {'ä' * 5000} */",
    ]:
        sales.execute(statement)
    assert list_advice(sales) == {}
    assert sales.execute("SELECT nextval('numbers')").fetchall() == [(6,)]


def test_max_bytes(sales):
    sales.execute(BY_KIND)
    assert len(list_advice(sales, "1000")) == 1
    assert list_advice(sales, "0") == {}
    with pytest.raises(errors.InvalidParameterValue, match="max_bytes is negative: -1"):
        list_advice(sales, "-1")


def test_role_gets_advice_only_from_its_statements_and_tables(sales, connect):
    finance, analyst, monitor = (
        connect(user=role, password=PASSWORD) for role in ["finance", "analyst", "monitor"]
    )
    sales.execute("GRANT SELECT ON sales TO PUBLIC")
    finance.execute(BY_KIND)
    assert len(list_advice(finance)) == len(list_advice(sales)) == 1
    assert list_advice(analyst) == list_advice(monitor) == {}
    sales.execute("REVOKE SELECT ON sales FROM PUBLIC")
    assert list_advice(finance) == {}
    sales.execute("GRANT SELECT ON sales TO PUBLIC; ALTER TABLE sales ENABLE ROW LEVEL SECURITY")
    assert list_advice(finance) == {}


def test_code_of_a_statement_runs_only_as_its_role(sales, connect):
    sales.execute(
        """GRANT SELECT ON sales TO finance;
        CREATE FUNCTION check_role() RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
          IF current_user <> 'finance' THEN RAISE query_canceled; END IF; RETURN true;
        END $$;
        CREATE DOMAIN checked AS integer CHECK (check_role())"""
    )
    finance = connect(user="finance", password=PASSWORD)
    finance.execute("SELECT kind, count(*) FROM sales WHERE check_role() GROUP BY 1")
    finance.execute("SELECT sum(store_id + cardinality('{1}'::checked[])) FROM sales")
    assert list_advice(sales) == {}
    finance.execute(BY_KIND)
    [ddl] = list_advice(sales).values()
    assert "checked" not in ddl
    assert sales.execute("SELECT current_user").fetchall() == [("postgres",)]
