"""A statement uses only the partitions, constraints and stored rows of its own snapshot."""

import pytest
from psycopg import errors

from harness import wait_until
from harness.accounts import run_in_background
from harness.derived_storage import list_read_derived_tables

PARTITIONS = """
    CREATE TABLE sales (id integer, month integer, store integer, price integer,
        PRIMARY KEY (id, month)) PARTITION BY LIST (month);
    CREATE TABLE sales_1 PARTITION OF sales FOR VALUES IN (1);
    CREATE TABLE archive PARTITION OF sales FOR VALUES IN (-1, 0) PARTITION BY LIST (month);
    CREATE TABLE sales_0 PARTITION OF archive FOR VALUES IN (0);
    INSERT INTO sales SELECT n, 1, n % 3, 1 FROM generate_series(1, 90) n"""
STAGING = """CREATE TABLE sales_2 (LIKE sales, PRIMARY KEY (id, month));
    INSERT INTO sales_2 SELECT id, 2, store, price FROM sales WHERE id > 60"""
ATTACHMENT = "ALTER TABLE sales ATTACH PARTITION sales_2 FOR VALUES IN (2)"
VIEW = """CREATE MATERIALIZED VIEW d WITH (mpp.incremental) AS
    SELECT store, month, sum(price) FROM sales GROUP BY 1, 2"""
COPY = "CREATE INDEX d ON sales USING mpp_copy (store) INCLUDE (price)"
TOTAL = "SELECT sum(price) FROM sales"
RATINGS = "SELECT count(rating), avg(rating)::float8 FROM sales JOIN stores USING (store)"
BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(
        2, {"mpp.view_advance_interval": "1h", "mpp.force_view_rewrite": "on"}
    )


@pytest.fixture
def writer(connection):
    connection.execute(PARTITIONS)
    return connection


@pytest.fixture
def reader(connect):
    return connect()


@pytest.mark.parametrize("derived_table", [VIEW, COPY], ids=["view", "copy"])
def test_cursor_omits_a_later_partition(writer, reader, derived_table):
    writer.execute(derived_table)
    writer.execute(STAGING)
    for query in (TOTAL, f"{TOTAL} WHERE month > 0"):
        assert list_read_derived_tables(reader, query) == ["d"]
    reader.execute(f"BEGIN; DECLARE report CURSOR FOR {TOTAL}")
    writer.execute(f"DELETE FROM sales WHERE id > 60; {ATTACHMENT}")
    assert reader.execute("FETCH ALL FROM report").fetchall() == [(90,)]
    reader.execute("COMMIT")
    assert list_read_derived_tables(reader, TOTAL) == ["d"]


def test_attachment_between_the_plan_and_the_snapshot(writer, reader):
    """Both subqueries must read the partition, or neither."""
    writer.execute(VIEW)
    writer.execute(STAGING)
    writer.execute("""
        CREATE FUNCTION wait_for_lock() RETURNS integer IMMUTABLE LANGUAGE plpgsql
            AS $$BEGIN
                PERFORM pg_advisory_xact_lock(1) FROM pg_locks
                    WHERE pid = pg_backend_pid() AND relation = 'sales_1'::regclass;
                RETURN 0;
            END$$;
        SELECT pg_advisory_lock(1)""")
    # The function waits once the planner has listed and locked the partitions.
    query = f"""SELECT ({TOTAL}) - (SELECT sum(price) FROM (TABLE sales LIMIT 999))
                FROM (SELECT FROM pg_am WHERE oid > wait_for_lock() LIMIT 1 FOR KEY SHARE)"""
    result = run_in_background(reader.execute, query)
    wait_until(lambda: writer.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount)
    writer.execute(ATTACHMENT)
    writer.execute("SELECT pg_advisory_unlock(1)")
    assert result.result().fetchone()[0] == 0


def test_attachment_during_an_advance(cluster, writer, reader):
    writer.execute(VIEW)
    writer.execute(STAGING)
    cluster.coordinator.arm_fault("derived_before_base", "pause")
    try:
        advance = run_in_background(reader.execute, "SELECT mpp.advance_view('d')")
        cluster.coordinator.wait_for_fault("derived_before_base")
        # At this isolation level, the attachment does not wait for the advance.
        writer.execute(f"{BEGIN}; {ATTACHMENT}; COMMIT")
    finally:
        cluster.coordinator.disarm_all_faults()
    with pytest.raises(errors.SerializationFailure):
        advance.result()
    writer.execute("SELECT mpp.advance_view('d')")
    assert list_read_derived_tables(writer, TOTAL) == ["d"]
    assert writer.execute(TOTAL).fetchall() == [(120,)]


def test_fold_at_repeatable_read_after_an_advance(writer, reader):
    writer.execute(VIEW)
    reader.execute(BEGIN)
    writer.execute("SELECT mpp.advance_view('d')")
    with pytest.raises(errors.SerializationFailure):
        reader.execute("SELECT mpp.fold_view('d')")


def test_fold_at_repeatable_read_after_a_fold(writer, reader):
    writer.execute(VIEW)
    reader.execute(BEGIN)
    writer.execute("INSERT INTO sales VALUES (0, 1, 1, 1000)")
    writer.execute("SELECT mpp.fold_view('d')")
    reader.execute("SELECT mpp.fold_view('d')")
    assert reader.execute(TOTAL).fetchall() == [(90,)]
    reader.execute("COMMIT")
    assert list_read_derived_tables(reader, TOTAL) == ["d"]
    assert reader.execute(TOTAL).fetchall() == [(1090,)]


def test_constraint_that_a_child_does_not_inherit(writer):
    writer.execute(f"""{VIEW};
        CREATE TABLE stores (store integer, rating integer, NOT NULL rating NO INHERIT);
        CREATE TABLE unrated () INHERITS (stores);
        INSERT INTO stores VALUES (0, 4); INSERT INTO unrated VALUES (1, NULL)""")
    assert list_read_derived_tables(writer, RATINGS) == ["d"]
    assert writer.execute(RATINGS).fetchall() == [(30, 4)]


@pytest.mark.parametrize("partition_count", [1, 20])
def test_constraint_of_a_later_partition(writer, reader, partition_count):
    writer.execute(f"""{VIEW};
        CREATE TABLE stores (store integer, rating integer NOT NULL) PARTITION BY LIST (store);
        CREATE TABLE unrated AS SELECT 1 AS store, NULL::integer AS rating""")
    for store in range(partition_count):
        writer.execute(f"CREATE TABLE stores_{store} PARTITION OF stores FOR VALUES IN (-{store})")
    writer.execute("INSERT INTO stores VALUES (0, 4)")
    reader.execute(BEGIN)
    writer.execute("UPDATE unrated SET rating = 3")
    writer.execute("ALTER TABLE unrated ALTER rating SET NOT NULL")
    writer.execute("ALTER TABLE stores ATTACH PARTITION unrated FOR VALUES IN (1)")
    assert reader.execute(RATINGS).fetchall() == [(30, 4)]


def test_own_constraint_at_repeatable_read(writer, reader):
    writer.execute("INSERT INTO sales VALUES (0, 1, 1, NULL)")
    writer.execute(VIEW)
    reader.execute(BEGIN)
    writer.execute("DELETE FROM sales WHERE price IS NULL")
    reader.execute("ALTER TABLE sales ALTER price SET NOT NULL")
    assert reader.execute("SELECT count(price), avg(price) FROM sales").fetchall() == [(90, 1)]


def test_unique_key_whose_nulls_were_removed_after_the_snapshot(connection, reader):
    connection.execute("""CREATE TABLE t (code integer UNIQUE, name text);
        INSERT INTO t VALUES (NULL, 'a'), (NULL, 'b')""")
    reader.execute(BEGIN)
    connection.execute("DELETE FROM t")
    connection.execute("ALTER TABLE t ALTER code SET NOT NULL")
    assert reader.execute("SELECT count(*) FROM t GROUP BY code, name").fetchall() == [(1,), (1,)]
