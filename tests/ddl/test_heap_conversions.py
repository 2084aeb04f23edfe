"""A snapshot that saw other rows does not read a distributed table that has become a heap table."""

import psycopg
import pytest

ORDERS = "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)"
CONVERSION = "ALTER TABLE orders SET ACCESS METHOD heap"
BEGIN_SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"


def assert_serialization_failure(connection, statement):
    with pytest.raises(psycopg.errors.SerializationFailure), connection.transaction():
        connection.execute(statement)


@pytest.mark.parametrize(
    ("initial_method", "conversion"),
    [
        ("mpp", CONVERSION),
        ("mpp", "SECURITY LABEL FOR mpp ON TABLE orders IS 'local'"),
        ("mpp", f"{CONVERSION}; ALTER TABLE orders ADD note float DEFAULT random()"),
        ("heap", f"ALTER TABLE orders SET ACCESS METHOD mpp; {CONVERSION}"),
    ],
)
def test_older_snapshot_does_not_see_a_new_heap_table_as_empty(connect, initial_method, conversion):
    owner, analyst = connect(), connect()
    owner.execute(f"""{ORDERS}; ALTER TABLE orders SET ACCESS METHOD {initial_method};
        CREATE TABLE items (id int REFERENCES orders); INSERT INTO items VALUES (1);
        CREATE TABLE notes (id int REFERENCES orders) USING heap""")
    analyst.execute(BEGIN_SNAPSHOT)
    owner.execute(conversion)
    for statement in [
        "TABLE orders",
        "SELECT FROM orders WHERE id = 1 FOR UPDATE",
        "SELECT count(*) FROM items JOIN orders USING (id)",
        "UPDATE orders SET id = 2",
        "DELETE FROM items USING orders",
        "MERGE INTO orders USING (SELECT 1) s (id) ON s.id = orders.id WHEN MATCHED THEN DELETE",
        "INSERT INTO orders SELECT id + 1 FROM orders",
        "INSERT INTO items VALUES (1)",
        "INSERT INTO notes VALUES (1)",
        "CREATE TABLE copied AS TABLE orders",
        "COPY orders TO '/dev/null'",
    ]:
        assert_serialization_failure(analyst, statement)
    analyst.execute("EXPLAIN TABLE orders; INSERT INTO orders VALUES (2); COMMIT")
    assert analyst.execute("SELECT id FROM orders ORDER BY id").fetchall() == [(1,), (2,)]


def test_older_snapshot_reads_the_other_partitions(connect):
    owner, analyst = connect(), connect()
    owner.execute("""
        CREATE TABLE whole (id int) PARTITION BY LIST (id);
        CREATE TABLE orders PARTITION OF whole FOR VALUES IN (1);
        CREATE TABLE others PARTITION OF whole DEFAULT;
        INSERT INTO whole VALUES (1), (2)""")
    analyst.execute(BEGIN_SNAPSHOT)
    owner.execute(CONVERSION)
    assert_serialization_failure(analyst, "SELECT count(*) FROM whole")
    assert analyst.execute("SELECT id FROM whole WHERE id = 2").fetchall() == [(2,)]


@pytest.mark.parametrize(
    ("statement", "expected_rows"),
    [
        ("VACUUM FULL orders", [(1,)]),
        (CONVERSION, [(1,)]),
        ("ALTER TABLE orders ALTER id TYPE bigint", []),
    ],
)
def test_heap_table_behaves_as_in_postgres(connect, statement, expected_rows):
    owner, analyst = connect(), connect()
    owner.execute(f"{ORDERS}; {CONVERSION}")
    analyst.execute(BEGIN_SNAPSHOT)
    owner.execute(statement)
    assert analyst.execute("TABLE orders").fetchall() == expected_rows


@pytest.mark.parametrize("kind", ["", "TEMPORARY"])
def test_older_cursor_of_the_converting_transaction(connection, kind):
    connection.execute(f"""CREATE {kind} TABLE orders AS SELECT 1 AS id;
        CREATE FUNCTION count_orders() RETURNS bigint STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT count(*) FROM orders); END'""")
    connection.execute(f"BEGIN; DECLARE counts CURSOR FOR SELECT count_orders(); {CONVERSION}")
    assert connection.execute("SELECT count_orders()").fetchone() == (1,)
    assert_serialization_failure(connection, "FETCH counts")


def test_converting_transaction_does_not_see_later_commits(connect):
    owner, writer = connect(), connect()
    owner.execute(f"{ORDERS}; CREATE TABLE unchanged AS TABLE orders")
    owner.execute(BEGIN_SNAPSHOT)
    writer.execute("INSERT INTO orders VALUES (2)")
    owner.execute(f"{CONVERSION}; ALTER TABLE unchanged SET ACCESS METHOD heap")
    assert_serialization_failure(owner, "TABLE orders")
    assert owner.execute("TABLE unchanged").fetchall() == [(1,)]
    owner.execute("COMMIT")
    assert owner.execute("SELECT count(*) FROM orders").fetchone() == (2,)
