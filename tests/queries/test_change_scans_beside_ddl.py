"""mpp.get_changes follows DDL that commits after its statement was analyzed or planned."""

from contextlib import suppress

import pytest
from psycopg import errors

from harness import wait_until
from harness.accounts import run_in_background

CHANGES = "mpp.get_changes(NULL::events, 'base')"
CONSUMER = f"""
    SELECT ARRAY(SELECT (data).id FROM {CHANGES}),
           (SELECT count(*) FROM local_ids WHERE id = wait_for_lock()),
           mpp.create_snapshot('next')"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(1)


@pytest.fixture(autouse=True)
def events(cluster, connection):
    connection.execute("""
        CREATE TABLE events (id int, note varchar(5)) PARTITION BY LIST (id);
        CREATE TABLE first_events PARTITION OF events FOR VALUES IN (1);
        CREATE TABLE staged AS SELECT 2 AS id, 'b'::varchar(5) AS note""")
    connection.execute("SELECT mpp.create_snapshot('base')")
    connection.execute("INSERT INTO events VALUES (1, 'a')")
    yield
    cluster.close_connections()
    cluster.execute("SELECT mpp.drop_snapshot(name) FROM mpp.snapshots")


@pytest.mark.parametrize("execution_count", [0, 1])
@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE events RENAME TO old_events; ALTER TABLE staged RENAME TO events",
        "DROP TABLE events; ALTER TABLE staged RENAME TO events",
        "ALTER TABLE events ADD amount int DEFAULT 7",
    ],
    ids=["rename", "drop", "add_column"],
)
def test_prepared_statement_is_analyzed_again(connection, connect, statement, execution_count):
    query = f"SELECT fields::text FROM (SELECT (data).* FROM {CHANGES}) AS fields"
    connection.execute(f"PREPARE changes AS {query}" + "; EXECUTE changes" * execution_count)
    connect().execute(f"DELETE FROM staged; {statement}")
    expected_rows = connection.execute(query).fetchall()
    assert len(expected_rows) == 1
    assert connection.execute("EXECUTE changes").fetchall() == expected_rows


def test_cached_utility_statement_is_analyzed_again(connection):
    connection.execute(f"""
        CREATE PROCEDURE store_changes() LANGUAGE plpgsql
            AS $$BEGIN CREATE TABLE stored AS SELECT (data).* FROM {CHANGES}; END$$;
        CALL store_changes(); DROP TABLE stored;
        ALTER TABLE events ADD amount int DEFAULT 7;
        CALL store_changes()""")
    assert connection.execute("TABLE stored").fetchall() == [(1, "a", 7)]


# SELECT waits while the planner estimates its condition, and takes its snapshot afterwards. EXECUTE
# waits between its snapshot and the planning.
@pytest.mark.parametrize("pushdown", ["on", "off"])
@pytest.mark.parametrize(
    "statement", [CONSUMER, "EXECUTE consumer(wait_for_lock())"], ids=["select", "execute"]
)
def test_single_statement_gets_an_attached_partition_once(connection, connect, statement, pushdown):
    connection.execute(f"""
        SET mpp.enable_query_pushdown = {pushdown};
        CREATE TABLE local_ids (id int) USING heap;
        CREATE FUNCTION wait_for_lock() RETURNS int STABLE LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN 1; END';
        PREPARE consumer(int) AS {CONSUMER}""")
    loader = connect()
    loader.execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
    execution = run_in_background(connection.execute, statement)
    blocker_query = f"SELECT pg_blocking_pids({connection.info.backend_pid})"
    wait_until(lambda: loader.execute(blocker_query).fetchone()[0])
    loader.execute("ALTER TABLE events ATTACH PARTITION staged FOR VALUES IN (2); COMMIT")
    result = None
    with suppress(errors.SerializationFailure):
        result = execution.result(60)
    assert sorted((result or connection.execute(statement)).fetchone()[0]) == [1, 2]
    assert not connection.execute("SELECT * FROM mpp.get_changes(NULL::events, 'next')").fetchall()


@pytest.mark.parametrize("pushdown", ["on", "off"])
def test_temporary_child_of_another_session_is_ignored(connection, connect, pushdown):
    connect().execute("CREATE TEMPORARY TABLE child () INHERITS (staged)")
    connection.execute("SELECT mpp.create_snapshot('next')")
    connection.execute(f"SET mpp.enable_query_pushdown = {pushdown}; DELETE FROM staged")
    for name in ("base", "next"):
        query = f"SELECT sign FROM mpp.get_changes(NULL::staged, '{name}')"
        assert connection.execute(query).fetchall() == [(-1,)]


RESTORE_STOCK = "INSERT INTO stock SELECT (data).* FROM mpp.get_changes(NULL::stock, 'next')"


@pytest.mark.parametrize(
    ("value", "alteration"),
    [
        ("0::quantity", "ADD CHECK (VALUE > 0)"),
        ("NULL::quantity", "SET NOT NULL"),
        ("0::derived", "ADD CHECK (VALUE > 0)"),
        ("'{0}'::quantity[]", "ADD CHECK (VALUE > 0) NOT VALID"),
        ("'(0)'::item", "ADD CHECK (VALUE > 0) NOT VALID"),
        ("'{[0,1]}'::quantity_multirange", "ADD CHECK (VALUE > 0) NOT VALID"),
    ],
)
def test_restored_row_satisfies_a_later_domain_constraint(connection, value, alteration):
    connection.execute(f"""
        CREATE DOMAIN quantity AS int;
        CREATE DOMAIN derived AS quantity;
        CREATE TYPE item AS (amount quantity);
        CREATE TYPE quantity_range AS RANGE (subtype = quantity);
        CREATE TABLE stock AS SELECT 1 AS id, {value}""")
    connection.execute("SELECT mpp.create_snapshot('next')")
    connection.execute(f"DELETE FROM stock; ALTER DOMAIN quantity {alteration}")
    connection.execute("VACUUM FREEZE pg_constraint")
    for pushdown in ("on", "off"):
        connection.execute(f"SET mpp.enable_query_pushdown = {pushdown}")
        for suffix in ("", " WITH ORDINALITY"):
            with pytest.raises(errors.ObjectNotInPrerequisiteState, match='Domain "quantity"'):
                connection.execute(RESTORE_STOCK + suffix)


def test_domain_constraint_of_a_concurrent_subtransaction_is_detected(connection, connect):
    connection.execute("CREATE DOMAIN quantity AS int; CREATE TABLE stock AS SELECT 0::quantity")
    writer = connect()
    writer.execute("BEGIN; DELETE FROM stock; SAVEPOINT deleted")
    writer.execute("ALTER DOMAIN quantity ADD CHECK (VALUE > 0)")
    # This commit advances the snapshot's xmax beyond the subtransaction's id.
    connection.execute("DELETE FROM staged")
    connection.execute("SELECT mpp.create_snapshot('next')")
    writer.execute("COMMIT")
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match='Domain "quantity"'):
        connection.execute(RESTORE_STOCK)


def test_row_is_restored_under_an_older_domain_constraint(connection):
    connection.execute("""
        CREATE DOMAIN quantity AS int NOT NULL CHECK (VALUE > 0);
        CREATE TABLE stock AS SELECT 1::quantity""")
    connection.execute("SELECT mpp.create_snapshot('next')")
    connection.execute("DELETE FROM stock; CREATE DOMAIN unrelated AS int CHECK (VALUE > 1)")
    connection.execute(RESTORE_STOCK)
    assert connection.execute("TABLE stock").fetchall() == [(1,)]
    with pytest.raises(errors.CheckViolation):
        connection.execute("INSERT INTO stock VALUES (0)")
