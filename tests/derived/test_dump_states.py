"""A dump restores every state of a copy, an incremental view and a placement that DDL can reach."""

import contextlib
import itertools
import random

import pytest
from psycopg import errors

from harness.derived_storage import check_no_orphans, is_valid

SCHEMA = """
    CREATE TABLE sales (id int, month int, amount int, PRIMARY KEY (id, month))
        PARTITION BY LIST (month);
    CREATE TABLE sales_1 PARTITION OF sales FOR VALUES IN (1);
    CREATE TABLE stores (id int PRIMARY KEY, region int);
    INSERT INTO sales SELECT id, 1, id FROM generate_series(1, 10) id;
    INSERT INTO stores SELECT id, id % 2 FROM generate_series(1, 20) id;
    CREATE INDEX sales_copy ON sales USING mpp_copy (amount);
    CREATE INDEX stores_copy ON stores USING mpp_copy (region)"""
DEFINITION = "SELECT region, month, sum(amount) FROM sales JOIN stores USING (id) GROUP BY 1, 2"
VIEW = f"""
    CREATE MATERIALIZED VIEW totals
        WITH (mpp.incremental, mpp.distributed_by = 'month, region', mpp.order_by = 'month')
        AS {DEFINITION}"""
PLACEMENT_QUERY = """
    SELECT table_name::text, placement, distributed_by, order_by FROM mpp.tables
    WHERE table_name::text !~ '^pg_mpp_derived' ORDER BY 1"""
STORAGE_MODES = ("UNLOGGED", "LOGGED", "ACCESS METHOD heap", "ACCESS METHOD mpp")
RANDOM_CHANGES = [
    *(f"ALTER TABLE {name} SET {mode}" for name in ("sales_1", "stores") for mode in STORAGE_MODES),
    "CREATE TABLE IF NOT EXISTS kiosks () INHERITS (stores)",
    "CREATE TABLE IF NOT EXISTS sales_2 PARTITION OF sales FOR VALUES IN (2) USING heap",
    "GRANT SELECT ON sales, stores TO analyst; ALTER TABLE totals OWNER TO analyst",
    "ALTER TABLE stores SET (mpp.replicated)",
    "ALTER TABLE stores ADD UNIQUE (region, id)",
    "ALTER TABLE stores DROP CONSTRAINT IF EXISTS stores_pkey",
    "ALTER TABLE sales DROP CONSTRAINT IF EXISTS sales_pkey",
    "ALTER TABLE sales ADD UNIQUE (amount, month, id)",
    "ALTER TABLE stores ENABLE ROW LEVEL SECURITY, OWNER TO analyst",
]
database_numbers = itertools.count()


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(2)
    cluster.execute("CREATE ROLE analyst")
    return cluster


def create_database(cluster):
    name = f"database_{next(database_numbers)}"
    cluster.execute(f"CREATE DATABASE {name}")
    return cluster.connect(dbname=name)


def restore_dump(cluster, source, tmp_path):
    target = create_database(cluster)
    dump = cluster.run_client("pg_dump", "-Fc", "-f", tmp_path / "dump", source.info.dbname)
    assert dump.stderr == ""
    cluster.run_client("pg_restore", "-d", target.info.dbname, tmp_path / "dump")
    assert target.execute(PLACEMENT_QUERY).fetchall() == source.execute(PLACEMENT_QUERY).fetchall()
    return target


def check_view(session, amount):
    session.execute(f"UPDATE sales SET amount = {amount} WHERE id = 1")
    expected_rows = [(0, 1, 30), (1, 1, 24 + amount)]
    assert sorted(session.execute("TABLE totals")) == expected_rows


@pytest.mark.parametrize(
    ("change", "reversal"),
    [
        ("ALTER TABLE sales_1 SET UNLOGGED", "ALTER TABLE sales_1 SET LOGGED"),
        ("ALTER TABLE stores SET UNLOGGED", "ALTER TABLE stores SET LOGGED"),
        ("ALTER TABLE stores SET ACCESS METHOD heap", "ALTER TABLE stores SET ACCESS METHOD mpp"),
        ("CREATE TABLE kiosks () INHERITS (stores)", "DROP TABLE kiosks"),
        (
            "GRANT SELECT ON sales, stores TO analyst; ALTER TABLE totals OWNER TO analyst",
            "ALTER TABLE totals OWNER TO postgres",
        ),
    ],
    ids=["unlogged_partition", "unlogged", "heap", "inherited", "grantee"],
)
def test_unusable_view_is_restored(cluster, tmp_path, change, reversal):
    source = create_database(cluster)
    for statement in (SCHEMA, VIEW, change):
        source.execute(statement)
    target = restore_dump(cluster, source, tmp_path)
    assert not is_valid(target, "totals")
    check_view(target, 100)
    target.execute(reversal)
    for name in ("totals", "sales_copy", "stores_copy"):
        target.execute("SELECT mpp.advance_view(%s::regclass)", [name])
        assert is_valid(target, name)
    check_view(target, 200)
    target.execute("DROP TABLE sales, stores CASCADE")
    check_no_orphans(target)


@pytest.mark.parametrize("seed", range(4))
def test_state_after_random_changes_is_restored(cluster, tmp_path, seed):
    source = create_database(cluster)
    source.execute(SCHEMA)
    source.execute(VIEW)
    for change in random.Random(seed).choices(RANDOM_CHANGES, k=6):
        with contextlib.suppress(errors.FeatureNotSupported, errors.WrongObjectType):
            source.execute(change)
    target = restore_dump(cluster, source, tmp_path)
    query = "SELECT name::text FROM mpp.incremental_views ORDER BY 1"
    assert target.execute(query).fetchall() == source.execute(query).fetchall()
    check_view(target, 100)


def test_view_with_an_unsupported_query_is_restored(cluster):
    """An earlier release may have accepted the query."""
    session = create_database(cluster)
    session.execute(SCHEMA)
    session.execute(f"CREATE MATERIALIZED VIEW totals AS {DEFINITION} LIMIT 9 WITH NO DATA")
    session.execute("""
        SELECT set_config('search_path', '', false); SET check_function_bodies = off;
        SECURITY LABEL FOR mpp ON MATERIALIZED VIEW public.totals IS 'incremental';
        REFRESH MATERIALIZED VIEW public.totals; RESET ALL""")
    check_view(session, 100)
    session.execute("REFRESH MATERIALIZED VIEW totals")
    check_view(session, 200)
    session.execute("DROP MATERIALIZED VIEW totals")
    check_no_orphans(session)


def test_distribution_key_of_a_dropped_key_is_restored(cluster, tmp_path):
    source = create_database(cluster)
    source.execute("""
        CREATE TABLE lines (order_id int UNIQUE, line int, PRIMARY KEY (line, order_id));
        ALTER TABLE lines DROP CONSTRAINT lines_order_id_key""")
    target = restore_dump(cluster, source, tmp_path)
    assert target.execute(PLACEMENT_QUERY).fetchall() == [("lines", "hash", ["order_id"], None)]


def test_placement_of_a_view_is_listed(connection):
    connection.execute(f"{SCHEMA}; {VIEW}")
    rows = connection.execute(PLACEMENT_QUERY).fetchall()
    assert ("totals", "hash", ["month", "region"], ["month"]) in rows
