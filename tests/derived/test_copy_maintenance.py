"""Builds and advances copies, and compares their stored rows with the source."""

import random

import pytest
from psycopg import errors

from harness.accounts import run_in_background
from harness.derived_storage import check_stored_rows, get_storage_name

COLUMNS = "id integer NOT NULL, k integer, v text, n numeric, f float8, j jsonb, omitted integer"
TABLES = {
    "key": f"CREATE TABLE t ({COLUMNS}, PRIMARY KEY (id))",
    "row_id": f"CREATE TABLE t ({COLUMNS}) WITH (mpp.distributed_by = 'v')",
    "partitioned": f"""
        CREATE TABLE t ({COLUMNS}, PRIMARY KEY (id)) PARTITION BY RANGE (id);
        CREATE TABLE t1 PARTITION OF t DEFAULT;
        CREATE TABLE t2 (dropped integer, {COLUMNS}, PRIMARY KEY (id));
        ALTER TABLE t2 DROP dropped;
        ALTER TABLE t ATTACH PARTITION t2 FOR VALUES FROM (50) TO (250)""",
}
CREATE_COPY = """CREATE INDEX c ON t USING mpp_copy (k) INCLUDE (id, v, n, f, j)
                 WITH (order_by = 'v, k')"""
COPY_ROWS = "SELECT k, id, v, n, f, j FROM t"
ASSIGNMENTS = [
    *("k = NULL", "k = id % 3", "v = NULL", "v = 'x'", "id = -id", "omitted = id", "j = '[1.0]'"),
    *("n = 1.0", "n = 1.00", "f = '0'", "f = '-0'", "f = 'NaN'", "j = '[1.00]'"),
]


def make_insert(first_id, row_count=100):
    return f"""INSERT INTO t SELECT i, nullif(i % 7, 0), 'v' || nullif(i % 5, 0), 1, 0, '[1]'
               FROM generate_series({first_id}, {first_id + row_count - 1}) AS i"""


@pytest.fixture
def session(connection):
    connection.execute(f"{TABLES['key']}; {make_insert(1)}")
    connection.execute(CREATE_COPY)
    return connection


@pytest.mark.parametrize("table", TABLES)
def test_random_changes(connection, table):
    generator = random.Random(table)
    connection.execute(f"{TABLES[table]}; {make_insert(1)}")
    connection.execute(CREATE_COPY)
    for step in range(1, 60):
        condition = f"WHERE abs(id) % {generator.randint(2, 20)} = 1"
        update = f"UPDATE t SET {generator.choice(ASSIGNMENTS)} {condition}"
        statements = [make_insert(step * 100 + 1), f"DELETE FROM t {condition}", update]
        connection.execute(generator.choices(statements, [1, 1, 4])[0])
        if generator.random() < 0.5:
            connection.execute("SELECT mpp.advance_view('c')")
            stored_rows, expected_rows = (
                sorted(connection.execute(f"SELECT (k, id, v, n, f, j)::text FROM {name}"))
                for name in (get_storage_name(connection, "c"), "t")
            )
            assert stored_rows == expected_rows


@pytest.mark.parametrize("isolation", ["READ COMMITTED", "REPEATABLE READ"])
@pytest.mark.parametrize("is_source_new", [False, True])
def test_own_writes_are_changes(connection, connect, isolation, is_source_new):
    statements = [f"{TABLES['key']}; {make_insert(1)}", f"BEGIN ISOLATION LEVEL {isolation}"]
    for statement in reversed(statements) if is_source_new else statements:
        connection.execute(statement)
    connection.execute(f"DELETE FROM t WHERE id < 10; {make_insert(101)}")
    if not is_source_new:
        connect().execute(make_insert(201))
    connection.execute(CREATE_COPY)
    connection.execute("UPDATE t SET k = 9 WHERE id % 3 = 0; SELECT mpp.advance_view('c')")
    connection.execute("SAVEPOINT s; SELECT mpp.advance_view('c'); ROLLBACK TO s")
    connection.execute(f"{make_insert(301)}; COMMIT")
    check_stored_rows(connection, "c", COPY_ROWS)


def test_update_of_an_omitted_column_writes_nothing(session):
    query = f"SELECT ctid::text FROM {get_storage_name(session, 'c')} ORDER BY id"
    locators = session.execute(query).fetchall()
    session.execute("UPDATE t SET omitted = 1")
    check_stored_rows(session, "c", COPY_ROWS)
    assert session.execute(query).fetchall() == locators


def test_advances_of_one_transaction_see_each_other(session, connect):
    writer = connect()
    with session.transaction():
        for value in range(3):
            writer.execute(f"UPDATE t SET k = {value}")
            session.execute("SELECT mpp.advance_view('c') FROM generate_series(1, 2)")
    check_stored_rows(session, "c", COPY_ROWS)


def test_concurrent_advances(session, connect):
    def write_and_advance(connection, remainder):
        for value in range(10):
            connection.execute(f"UPDATE t SET k = {value} WHERE id % 3 = {remainder}")
            connection.execute("SELECT mpp.advance_view('c')")

    for task in [run_in_background(write_and_advance, connect(), index) for index in range(3)]:
        task.result()
    check_stored_rows(session, "c", COPY_ROWS)


@pytest.mark.parametrize("function", ["mpp.advance_view", "mpp.fold_view"])
def test_invalid_calls(session, function):
    with pytest.raises(errors.WrongObjectType):
        session.execute(f"SELECT {function}('t')")
    with pytest.raises(errors.UndefinedTable):
        session.execute(f"SELECT {function}(1)")
    with pytest.raises(errors.ReadOnlySqlTransaction), session.transaction():
        session.execute(f"SET TRANSACTION READ ONLY; SELECT {function}('c')")
    with pytest.raises(errors.InsufficientPrivilege, match="owner"), session.transaction():
        session.execute(f"SET LOCAL ROLE pg_read_all_data; SELECT {function}('c')")
