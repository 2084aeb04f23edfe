"""Definitions of incremental views, statements on them, and queries that name them."""

import uuid

import pytest
from psycopg import errors

from harness.derived_storage import check_no_orphans, is_valid

SCHEMA = """
CREATE TABLE sales (id integer PRIMARY KEY, store integer, price numeric(8, 2), ratio float8,
    amount numeric, paid_at timestamptz);
INSERT INTO sales SELECT n, nullif(n % 5, 0), n % 7 + 0.25 FROM generate_series(1, 200) n
"""
DEFINITION = (
    "SELECT store, count(*) AS n, sum(price) / count(*) AS mean, max(price) AS top"
    " FROM sales WHERE store IS DISTINCT FROM 4 GROUP BY store"
)
CREATE = "CREATE MATERIALIZED VIEW v WITH (mpp.incremental, mpp.order_by = 'store') AS "
INSERT = "INSERT INTO sales SELECT max(id) + 1, 9, 99 FROM sales"


@pytest.fixture
def session(connection):
    connection.execute(SCHEMA)
    connection.execute("SET mpp.force_view_rewrite = on")
    connection.execute(CREATE + DEFINITION)
    return connection


def fetch_text(session, query):
    return sorted(session.execute(f"SELECT q::text FROM ({query}) q"))


def check_view(session, query="TABLE v"):
    rows = fetch_text(session, query)
    session.execute("SET mpp.enable_view_rewrite = off")
    assert rows == fetch_text(session, DEFINITION)
    session.execute("RESET mpp.enable_view_rewrite")


def reads_stored_rows(session):
    return any(
        line.strip() == "Derived Tables: v" for (line,) in session.execute("EXPLAIN TABLE v")
    )


def test_a_named_view_is_current(session):
    session.execute("CREATE VIEW wrapper AS TABLE v")
    session.execute("CREATE FUNCTION read_v() RETURNS SETOF v STABLE LANGUAGE sql AS 'TABLE v'")
    assert reads_stored_rows(session)
    for statement in [
        INSERT,
        "UPDATE sales SET price = 'NaN' WHERE id = 1",
        "DELETE FROM sales WHERE store = 2 OR price > 6",
        "REFRESH MATERIALIZED VIEW v",
        "REFRESH MATERIALIZED VIEW CONCURRENTLY v",
        "VACUUM FULL v",
        "TRUNCATE sales",
    ]:
        session.execute(statement)
        for query in [
            "TABLE v",
            "TABLE wrapper",
            "WITH c AS (TABLE v) TABLE c",
            "SELECT * FROM read_v()",
        ]:
            check_view(session, query)


def test_copy_and_writes_read_the_view(session):
    session.execute(INSERT)
    with session.cursor().copy("COPY v (top, store) TO STDOUT") as copy:
        assert ("99.00", "9") in list(copy.rows())
    session.execute("CREATE TABLE saved AS TABLE v")
    check_view(session, "TABLE saved")
    assert session.execute("DELETE FROM saved USING v WHERE saved.n = v.n").rowcount == 5
    session.execute("INSERT INTO saved TABLE v")
    check_view(session, "TABLE saved")


def test_with_no_data(session):
    for statement in [
        "REFRESH MATERIALIZED VIEW v WITH NO DATA",
        f"DROP MATERIALIZED VIEW v; {CREATE}{DEFINITION} WITH NO DATA",
    ]:
        session.execute(statement)
        assert not is_valid(session, "v")
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="not been populated"):
            session.execute("TABLE v")
        session.execute("REFRESH MATERIALIZED VIEW v")
        assert reads_stored_rows(session)
        check_view(session)
    session.execute("DROP MATERIALIZED VIEW v")
    check_no_orphans(session)


def test_unsupported_definitions(session):
    for query, reason in [
        ("SELECT id FROM sales", "without GROUP BY"),
        ("SELECT sum(ratio) FROM sales", "neither integers nor numerics"),
        ("SELECT ratio FROM sales GROUP BY 1", "equal values"),
        ("SELECT paid_at::date FROM sales GROUP BY 1", "not immutable"),
        ("SELECT count(DISTINCT store) FROM sales", "DISTINCT"),
        ("SELECT stddev(price) FROM sales", "stddev"),
        ("SELECT count(*) FROM sales a FULL JOIN sales b USING (id)", "outer join"),
        ("SELECT count(*) FROM v", "materialized view"),
        ("SELECT count(*)", "without a table"),
    ]:
        with pytest.raises(errors.FeatureNotSupported, match=reason):
            session.execute(f"CREATE MATERIALIZED VIEW w WITH (mpp.incremental) AS {query}")


def test_unsupported_statements(session):
    for statement in [
        "CREATE UNIQUE INDEX ON v (store)",
        "ALTER MATERIALIZED VIEW v SET (mpp.distributed_by = 'store')",
        "ALTER MATERIALIZED VIEW v SET ACCESS METHOD heap",
        "SECURITY LABEL FOR mpp ON MATERIALIZED VIEW v IS NULL",
        "SECURITY LABEL FOR mpp ON COLUMN v.store IS 'order_by=1'",
        "SELECT ctid FROM v",
        "SELECT * FROM v TABLESAMPLE SYSTEM (50)",
    ]:
        with pytest.raises(errors.FeatureNotSupported, match='incremental view "v"'):
            session.execute(statement)
    for statement in ["DELETE FROM v", "SELECT * FROM v FOR UPDATE"]:
        with pytest.raises(errors.WrongObjectType):
            session.execute(statement)


def test_select_on_the_view_suffices(session):
    role = f"reader_{uuid.uuid4().hex}"
    (schema,) = session.execute("SELECT current_schema").fetchone()
    session.execute(f"CREATE ROLE {role}; GRANT USAGE ON SCHEMA {schema} TO {role}; {INSERT}")
    expected_rows = fetch_text(session, "TABLE v")
    session.execute(f"SET ROLE {role}")
    for statement in ["SELECT count(*) FROM v", "REFRESH MATERIALIZED VIEW v"]:
        with pytest.raises(errors.InsufficientPrivilege):
            session.execute(statement)
    session.execute(f"RESET ROLE; GRANT SELECT ON v TO {role}; SET ROLE {role}")
    assert fetch_text(session, "TABLE v") == expected_rows
    assert len(fetch_text(session, "SELECT * FROM v WHERE 4 / (store - 4) < 0")) == 3
    session.execute(f"RESET ROLE; DROP OWNED BY {role}; DROP ROLE {role}")


def test_other_role_reads_the_stored_rows_by_name(session):
    (schema,) = session.execute("SELECT current_schema").fetchone()
    session.execute(f"GRANT USAGE ON SCHEMA {schema} TO PUBLIC; GRANT SELECT ON v TO PUBLIC")
    session.execute("""
        CREATE MATERIALIZED VIEW other WITH (mpp.incremental) AS
            SELECT store, count(*) FROM sales GROUP BY 1""")
    session.execute(INSERT)
    expected_rows = fetch_text(session, "TABLE v")
    session.execute("SET ROLE pg_monitor")
    assert reads_stored_rows(session)
    assert fetch_text(session, "TABLE v") == expected_rows
    # The view omits store 4.
    assert len(fetch_text(session, "SELECT * FROM v WHERE 4 / (store - 4) < 0")) == 3
    assert ("  Derived Tables: v",) in session.execute("EXPLAIN SELECT store, n FROM v").fetchall()


def test_explain_analyze_creates_a_view(session):
    session.execute("DROP MATERIALIZED VIEW v")
    session.execute(f"EXPLAIN {CREATE}{DEFINITION}")
    session.execute(f"EXPLAIN ANALYZE {CREATE}{DEFINITION}")
    session.execute(INSERT)
    check_view(session)
    assert reads_stored_rows(session)


def test_snapshot_before_a_not_null_constraint_sees_the_nulls(session, connect):
    session.execute("INSERT INTO sales VALUES (0, 7, NULL)")
    reader = connect()
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET mpp.force_view_rewrite = on; SELECT")
    session.execute("DELETE FROM sales WHERE id = 0")
    session.execute("ALTER TABLE sales ALTER price SET NOT NULL")
    query = """SELECT count(price), sum(price) FROM sales
        WHERE store IS DISTINCT FROM 4 AND store = 7"""
    assert reader.execute(query).fetchall() == [(0, None)]
    assert reader.execute("SELECT mean FROM v WHERE store = 7").fetchall() == [(None,)]
    assert ("  Derived Tables: v",) in session.execute(f"EXPLAIN {query}").fetchall()


def test_dump_and_restore(cluster, tmp_path):
    cluster.execute("CREATE DATABASE dumped_view")
    with cluster.connect(dbname="dumped_view") as session:
        session.execute(SCHEMA)
        session.execute(CREATE + DEFINITION)
        session.execute("ALTER MATERIALIZED VIEW v RENAME store TO shop")
        session.execute("ALTER MATERIALIZED VIEW v ALTER n SET STATISTICS 5")
    cluster.run_client("pg_dump", "-Fc", "-f", tmp_path / "dump", "dumped_view")
    cluster.execute("DROP DATABASE dumped_view")
    for option in ("--single-transaction", "--jobs=4"):
        cluster.execute("CREATE DATABASE restored_view")
        cluster.run_client("pg_restore", option, "-d", "restored_view", tmp_path / "dump")
        with cluster.connect(dbname="restored_view") as session:
            session.execute(f"SET mpp.force_view_rewrite = on; {INSERT}")
            check_view(session)
            labels = session.execute("SELECT label FROM pg_seclabel WHERE objoid = 'v'::regclass")
            assert labels.fetchall() == [("incremental order_by=1",)]
            # A parallel restore may add the source's key, which rewrites it, after the REFRESH.
            session.execute("SELECT mpp.advance_view('v')")
            assert reads_stored_rows(session)
        cluster.execute("DROP DATABASE restored_view")


@pytest.mark.parametrize("query", ["SELECT max(ratio) FROM sales", "SELECT id FROM sales LIMIT 1"])
def test_refresh_does_not_wait_for_a_reader_of_the_source_table(cluster, session, query):
    with cluster.connect(dbname=session.info.dbname, autocommit=False) as reader:
        search_path = session.execute("SHOW search_path").fetchone()
        reader.execute("SELECT set_config('search_path', %s, false)", search_path)
        reader.execute(query)
        session.execute("SET lock_timeout = '1s'")
        session.execute("REFRESH MATERIALIZED VIEW v")
    check_view(session)
