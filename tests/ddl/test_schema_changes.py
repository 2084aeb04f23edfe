"""Schema changes that keep a table's storage: constraints, wider integers and sort orders."""

import psycopg
import pytest

from harness import wait_until
from harness.explain import count_row_groups

ROWS = "SELECT i, i % 100 - 50, i * 7919 % 1000, 'v' || i FROM generate_series(1, 20000) AS i"


def fetch_value(connection, query):
    return connection.execute(query).fetchone()[0]


@pytest.fixture
def items(oracle):
    oracle.execute("CREATE TABLE items (id int PRIMARY KEY, small smallint, day int, label text)")
    oracle.execute(f"INSERT INTO items {ROWS}")
    oracle.execute("INSERT INTO items VALUES (-1, NULL, 5, 'x')")
    return oracle


def test_constraints_have_the_outcome_of_postgres(items):
    for command in [
        "ALTER day SET NOT NULL",
        "ALTER small SET NOT NULL",
        "ADD CHECK (small < 50)",
        "ADD CHECK (small < 49)",
        "ADD CHECK (false)",
        "ADD CHECK (true)",
        "ADD CHECK (100 / small < 1000)",
        "ADD CHECK (small = 0 OR 100 / small < 1000)",
        "ADD CHECK (id < 20000 + random() * 0)",
        "ADD CHECK (day >= 0), ADD CHECK (label LIKE 'v%')",
        "ADD CONSTRAINT positive CHECK (id > 0) NOT VALID, ALTER label SET NOT NULL",
        "VALIDATE CONSTRAINT positive",
        "ADD CONSTRAINT present NOT NULL small NOT VALID",
        "VALIDATE CONSTRAINT present",
        "ALTER small SET NOT NULL, ADD CHECK (day < 5000)",
        "ADD extra int NOT NULL",
        "ADD extra int NOT NULL DEFAULT 3 CHECK (extra > 3)",
        "ADD extra int NOT NULL DEFAULT 3 CHECK (extra > 2)",
        "ALTER day TYPE numeric, ADD CHECK (day < 1000)",
    ]:
        items.assert_same_outcome(f"ALTER TABLE items {command}")
    items.assert_same_result("SELECT * FROM items")


def test_partition_bounds_have_the_outcome_of_postgres(items):
    items.execute("CREATE TABLE days (LIKE items) PARTITION BY RANGE (day)")
    items.execute("CREATE TABLE others PARTITION OF days DEFAULT")
    items.execute("INSERT INTO days VALUES (0, 0, 1500)")
    attach = "ALTER TABLE days ATTACH PARTITION items FOR VALUES FROM (0) TO ({})"
    items.assert_same_error(attach.format(999))
    items.assert_same_error(attach.format(2000))
    items.execute(attach.format(1000))
    items.execute("ALTER TABLE days ALTER small TYPE bigint")
    items.assert_same_result("SELECT id, small * 4000000000 FROM days")


def test_validation_sees_rows_committed_after_the_snapshot(items, connect):
    session = connect()
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    session.execute("SELECT count(*) FROM items")
    items.execute("INSERT INTO items (id) VALUES (0)")
    with pytest.raises(psycopg.errors.NotNullViolation):
        session.execute("ALTER TABLE items ALTER day SET NOT NULL")


def test_wider_integers_keep_the_storage(items, connection):
    file_query = "SELECT pg_relation_filenode('items')"
    file_number = fetch_value(connection, file_query)
    items.execute("ALTER TABLE items ADD extra smallint DEFAULT -7")
    for statement in [
        "BEGIN",
        "INSERT INTO items VALUES (-2, -2, -2)",
        "SAVEPOINT narrow",
        "ALTER TABLE items ALTER id TYPE bigint",
        "INSERT INTO items VALUES (5000000000, 1, 1)",
        "ROLLBACK TO narrow",
        "INSERT INTO items VALUES (-3, -3, -3)",
        "ALTER TABLE items ALTER small TYPE int, ALTER id TYPE bigint USING id::bigint",
        "INSERT INTO items VALUES (5000000000, 100000, 1)",
        "COMMIT",
        "ALTER TABLE items ALTER small TYPE bigint, ALTER extra TYPE bigint",
        "INSERT INTO items VALUES (77)",
        "UPDATE items SET small = small * 4000000000 WHERE id % 7 = 0",
        "VACUUM items",
        "ALTER TABLE items ALTER id TYPE int",
        "ALTER TABLE items ALTER day TYPE bigint, ALTER label TYPE char(9)",
    ]:
        assert fetch_value(connection, file_query) == file_number
        items.assert_same_outcome(statement)
        items.assert_same_result("SELECT items::text FROM items WHERE id = 77")
        items.assert_same_result("SELECT items::text FROM items WHERE id > 19990 OR id < 0")
        items.assert_same_result("SELECT small::text, sum(id)::text FROM items GROUP BY small")


@pytest.mark.parametrize("column", ["id", "day", "small"])
def test_copy_of_a_widened_column(items, connection, column):
    connection.execute("CREATE INDEX by_day ON items USING mpp_copy (day) INCLUDE (small)")
    items.execute(f"ALTER TABLE items ALTER {column} TYPE bigint")
    for _ in range(2):
        items.execute(f"UPDATE items SET {column} = {column} + 5000000000 WHERE label LIKE 'v39%'")
        items.assert_same_result("SELECT id, day, small FROM items WHERE day = 5")
        connection.execute("SELECT mpp.advance_view('by_day')")
        items.assert_same_result("SELECT id, day, small FROM items WHERE day IN (5, 5000000005)")
    stored_types = connection.execute(
        "SELECT atttypid::regtype::text FROM pg_attribute JOIN pg_depend ON objid = attrelid"
        " WHERE refobjid = 'by_day'::regclass AND attname = %s",
        [column],
    ).fetchall()
    assert stored_types == [("bigint",)]


def test_compaction_applies_a_new_sort_order(connection):
    connection.execute(
        "CREATE TABLE events AS SELECT i AS id, i % 1000 AS day, i * 7 % 997 AS code"
        " FROM generate_series(1, 600000) AS i"
    )
    file_number = fetch_value(connection, "SELECT pg_relation_filenode('events')")

    def are_row_groups_skipped(query):
        scanned_count, pruned_count = count_row_groups(connection, query)
        return pruned_count >= scanned_count

    for column in ["day", "code"]:
        query = f"SELECT sum(id) FROM events WHERE {column} = 500"
        expected_sum = fetch_value(connection, query)
        assert not are_row_groups_skipped(query)
        connection.execute(f"ALTER TABLE events SET (mpp.order_by = '{column}')")
        assert fetch_value(connection, query) == expected_sum
        wait_until(lambda query=query: are_row_groups_skipped(query))
        assert fetch_value(connection, query) == expected_sum
    assert fetch_value(connection, "SELECT pg_relation_filenode('events')") == file_number


def test_create_table_as_takes_the_order_of_its_query(items, connection):
    for definition, expected_order in [
        ("(a, b) AS SELECT id, day FROM items ORDER BY day DESC, 1", "b,a"),
        ("AS SELECT id, day FROM items ORDER BY day, small, id", "day"),
        ("AS SELECT id, ARRAY[day] FROM items ORDER BY 2, 1", ""),
        ("WITH (mpp.order_by = 'id') AS SELECT * FROM items ORDER BY day", "id"),
    ]:
        connection.execute(f"CREATE TABLE sorted {definition}")
        assert expected_order == fetch_value(
            connection,
            "SELECT coalesce(array_to_string(order_by, ','), '') FROM mpp.tables"
            " WHERE table_name = 'sorted'::regclass",
        )
        connection.execute("DROP TABLE sorted")
