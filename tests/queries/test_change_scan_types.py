"""A change scan reads each field with the type and collation that its column has under the lock."""

from contextlib import suppress

import pytest
from psycopg import errors

from harness import wait_until
from harness.accounts import run_in_background

CHANGES = "mpp.get_changes(NULL::ledger, 'base')"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(1)


@pytest.fixture(autouse=True)
def ledger(cluster, connection):
    # The partition is newer than the snapshot, so its rewrite does not end the history.
    connection.execute(f"""
        CREATE TABLE ledger (month int, amount int, account text COLLATE "C", note varchar(5))
            PARTITION BY LIST (month);
        CREATE VIEW changes AS SELECT * FROM {CHANGES};
        CREATE VIEW nested_changes AS TABLE changes""")
    connection.execute("SELECT mpp.create_snapshot('base')")
    connection.execute("""
        CREATE TABLE ledger_1 PARTITION OF ledger DEFAULT;
        INSERT INTO ledger VALUES (1, 100, '77', 'x')""")
    yield
    cluster.close_connections()
    cluster.execute("SELECT mpp.drop_snapshot(name) FROM mpp.snapshots")


# The aggregate of a field, a change of its column, and the aggregate's value afterwards.
COLUMN_CHANGES = [
    ("max((data).amount)", "ALTER amount TYPE numeric(12, 2) USING 12.34", "12.34"),
    ("max((data).amount)", "ALTER amount TYPE bigint USING 3000000000", "3000000000"),
    ("max((data).account::int)", "ALTER account TYPE bigint USING 4711", "4711"),
    ("min((data).account || 'a') < '77B'", 'ALTER account TYPE text COLLATE "en-x-icu"', "true"),
    ("max((data).note::varchar(5))", "ALTER note TYPE varchar(9) USING '123456789'", "12345"),
    ("max((data).note)", "DROP note, ADD note text DEFAULT 'new'", "new"),
]


@pytest.mark.parametrize("execution_count", [0, 1])
@pytest.mark.parametrize(("value", "change", "expected"), COLUMN_CHANGES)
def test_prepared_query_of_a_view_gets_the_new_column(
    connection, connect, value, change, expected, execution_count
):
    # A session that has parsed the call itself already tracks the table.
    reader = connect()
    reader.execute(f"PREPARE report AS SELECT ({value})::text FROM nested_changes")
    for _ in range(execution_count):
        reader.execute("EXECUTE report")
    connection.execute(f"ALTER TABLE ledger {change}")
    assert reader.execute("EXECUTE report").fetchall() == [(expected,)]


def run_behind(writer, statement, reader, query):
    """Returns the future of `query`, which has waited for the commit of `statement`."""
    # The first use of the row type in a session takes the lock.
    reader.execute(query)
    writer.execute(f"BEGIN; {statement}")
    execution = run_in_background(reader.execute, query)
    blocker_query = f"SELECT pg_blocking_pids({reader.info.backend_pid})"
    wait_until(lambda: writer.execute(blocker_query).fetchone()[0])
    writer.execute("COMMIT")
    return execution


@pytest.mark.parametrize("suffix", ["", "WITH ORDINALITY"])
@pytest.mark.parametrize(("value", "change", "expected"), COLUMN_CHANGES)
def test_scan_that_waits_for_a_column_change_fails(
    connection, connect, value, change, expected, suffix
):
    reader = connect()
    query = f"SELECT ({value})::text FROM {CHANGES} {suffix}"
    with pytest.raises(errors.SerializationFailure):
        run_behind(connection, f"ALTER TABLE ledger {change}", reader, query).result(60)
    assert reader.execute(query).fetchall() == [(expected,)]


def test_scan_that_waits_for_a_drop_fails(connection, connect):
    query = f"SELECT (data).amount FROM {CHANGES}"
    with pytest.raises(errors.SerializationFailure):
        run_behind(connection, "DROP TABLE ledger CASCADE", connect(), query).result(60)


MIGRATION = """ALTER TABLE ledger RENAME amount TO old_amount; ALTER TABLE ledger ADD amount int;
    UPDATE ledger SET amount = old_amount * 100, old_amount = 0"""


@pytest.mark.parametrize("isolation", ["read committed", "repeatable read"])
@pytest.mark.parametrize("condition", ["true", "EXISTS (TABLE ledger)"], ids=["planner", "parser"])
def test_scan_that_waits_for_a_rename_fails(connection, connect, isolation, condition):
    reader = connect()
    reader.execute(f"SET default_transaction_isolation = '{isolation}'")
    query = f"SELECT sum((data).amount) FROM {CHANGES} WHERE {condition}"
    with pytest.raises(errors.SerializationFailure):
        run_behind(connection, MIGRATION, reader, query).result(60)
    assert reader.execute(query).fetchall() == [(10000,)]


def test_scan_that_waits_for_the_rename_of_another_column_succeeds(connection, connect):
    query = f"SELECT sum((data).amount) FROM {CHANGES}"
    execution = run_behind(connection, "ALTER TABLE ledger RENAME note TO memo", connect(), query)
    assert execution.result(60).fetchall() == [(100,)]


def begin_before_migration(connection, reader, query, first_statement="SELECT"):
    for _ in range(2):
        reader.execute(query)
    reader.execute(f"BEGIN; {first_statement}")
    connection.execute(MIGRATION)


@pytest.mark.parametrize("condition", ["true", "EXISTS (TABLE ledger)"])
def test_open_transaction_reads_no_renamed_column(connection, connect, condition):
    reader = connect()
    query = f"SELECT sum((data).amount) FROM {CHANGES} WHERE {condition}"
    begin_before_migration(connection, reader, query)
    assert reader.execute(query).fetchall() == [(10000,)]


def test_open_transaction_reads_a_column_by_its_new_name(connection, connect):
    reader = connect()
    query = "SELECT sum((data).{}) FROM " + CHANGES
    begin_before_migration(connection, reader, query.format("amount"))
    assert reader.execute(query.format("old_amount")).fetchall() == [(0,)]


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize(
    "source",
    [
        "get_changes(NULL::ledger, 'base')",
        "get_changes(NULL::ledger, 'base') WHERE (data).amount > 0 AND EXISTS (TABLE mpp.tables)",
        "changes",
    ],
)
def test_field_that_precedes_every_refresh_of_the_caches(connection, connect, source, is_prepared):
    reader = connect()
    reader.execute("SELECT set_config('search_path', current_schema() || ', mpp', false)")
    query = f"SELECT sum((data).amount), (SELECT count(*) FROM ledger) FROM {source}"
    # PREPARE locks the view, but not the table.
    begin_before_migration(connection, reader, query, "PREPARE first AS SELECT FROM changes")
    with suppress(errors.SerializationFailure):
        assert reader.execute(query, prepare=is_prepared).fetchall() == [(10000, 1)]
    reader.execute("ROLLBACK")
    assert reader.execute(query).fetchall() == [(10000, 1)]


def test_scan_after_a_lock_that_received_the_rename_succeeds(connection, connect):
    reader = connect()
    begin_before_migration(connection, reader, "SELECT (data).amount FROM changes")
    results = reader.execute("LOCK TABLE ledger; SELECT sum((data).old_amount) FROM changes")
    assert results.nextset()
    assert results.fetchall() == [(0,)]
