"""mpp.get_changes returns all changes of a table, or raises an error."""

import pytest
from psycopg import errors

from harness.explain import count_row_groups, explain, find_nodes, is_wholly_distributed

CHANGES = "mpp.get_changes(NULL::items, 'base')"
WRITES = """
    DELETE FROM items WHERE id = 1;
    UPDATE items SET amount = 0 WHERE id = 2;
    INSERT INTO items VALUES (11, 110, 'new')"""
# The sign, id and amount of the changes of WRITES.
EXPECTED_CHANGES = [(-1, 1, 10), (-1, 2, 20), (1, 2, 0), (1, 11, 110)]
FIELDS = "sign, (data).id, (data).amount"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(2)
    cluster.execute("CREATE ROLE reader")
    return cluster


@pytest.fixture(autouse=True)
def items(cluster, connection):
    connection.execute("""
        CREATE TABLE items (id int PRIMARY KEY, amount int, note text);
        INSERT INTO items SELECT n, n * 10, 'old' FROM generate_series(1, 10) n;
        CREATE TABLE events (id int, amount int) PARTITION BY RANGE (id);
        CREATE TABLE events_low PARTITION OF events FOR VALUES FROM (0) TO (10);
        CREATE TABLE events_other PARTITION OF events DEFAULT;
        INSERT INTO events VALUES (1, 1), (15, 15);
        CREATE TABLE staged AS SELECT 25 AS amount, 20 AS id""")
    schema = fetch_rows(connection, "SELECT current_schema")[0][0]
    connection.execute(f"GRANT USAGE ON SCHEMA {schema} TO reader")
    create_snapshot(connection, "base")
    connection.execute(WRITES)
    yield
    cluster.close_connections()
    cluster.execute("SELECT mpp.drop_snapshot(name) FROM mpp.snapshots")


@pytest.fixture(params=["on", "off"], ids=["engine", "postgres"])
def session(request, connection):
    connection.execute(f"SET mpp.enable_query_pushdown = {request.param}")
    return connection


def create_snapshot(connection, name):
    connection.execute("SELECT mpp.create_snapshot(%s)", [name])


def fetch_rows(connection, query):
    return sorted(connection.execute(query), key=str)


def fetch_changes(connection, table="items", snapshots="'base'"):
    query = f"SELECT {FIELDS} FROM mpp.get_changes(NULL::{table}, {snapshots}) ORDER BY 1, 2, 3"
    return connection.execute(query).fetchall()


def test_every_form_of_call_returns_the_changes(session):
    session.execute(f"""
        CREATE VIEW item_changes AS SELECT * FROM {CHANGES};
        CREATE TABLE progress USING heap AS SELECT 'base' AS name;
        CREATE FUNCTION list_changes(name text) RETURNS TABLE (sign int, data items) STABLE
            LANGUAGE sql AS 'SELECT sign, data FROM mpp.get_changes(NULL::items, name)'""")
    for source in [
        CHANGES,
        "item_changes",
        "list_changes('base')",
        "mpp.get_changes(NULL::items, to_snapshot => NULL, from_snapshot => 'base')",
        "mpp.get_changes(NULL::items, 'base', NULL)",
        "mpp.get_changes(NULL::items, (SELECT name FROM progress))",
        "mpp.get_changes(NULL::items, 'base' || left('x', (random() * 0)::int))",
        "mpp.get_changes((SELECT items FROM items LIMIT 1), 'base')",
        "mpp.get_changes(NULL::items, (SELECT 'base' FROM items HAVING count(*) > 0))",
        "(WITH p AS (TABLE progress) SELECT * FROM mpp.get_changes(NULL::items, (TABLE p))) s",
        "progress, mpp.get_changes(NULL::items, name)",
        f"{CHANGES} WITH ORDINALITY",
        f"ROWS FROM ({CHANGES}, generate_series(1, 2))",
        f"(SELECT (c).* FROM (SELECT {CHANGES} AS c) s) s",
        f"{CHANGES}, progress FOR UPDATE",
        "item_changes, progress FOR UPDATE",
        f"({CHANGES} CROSS JOIN progress) j WHERE j::text LIKE '%old%' OR j::text LIKE '%new%'",
        f"(SELECT DISTINCT * FROM {CHANGES}) s",
        f"{CHANGES} GROUP BY sign, data",
        f"{CHANGES} a JOIN {CHANGES} b USING (sign, data)",
        f"(SELECT * FROM {CHANGES} UNION SELECT * FROM {CHANGES}) s",
    ]:
        assert sorted(session.execute(f"SELECT {FIELDS} FROM {source}")) == EXPECTED_CHANGES, source


def test_nodes_filter_and_aggregate_the_fields(connection):
    connection.execute(f"CREATE VIEW item_changes AS SELECT * FROM {CHANGES}")
    for source in [
        CHANGES,
        "item_changes",
        f"(WITH c AS (SELECT * FROM {CHANGES}) TABLE c) s",
        "mpp.get_changes(NULL::items, (SELECT max(name) FROM mpp.snapshots))",
    ]:
        query = f"SELECT sum(sign * (data).amount) FROM {source} WHERE (data).id % 2 = 0"
        plan = explain(connection, query)
        assert is_wholly_distributed(plan)
        assert find_nodes(plan, "Partial Aggregate")[0]["Location"] == "2 data nodes"
        (scan,) = find_nodes(plan, "Change Scan")
        assert ".id" in scan["Filter"]
        assert fetch_rows(connection, query) == [(-20,)]


def test_scan_reads_only_the_changed_row_groups(connection):
    connection.execute("INSERT INTO items SELECT n, n FROM generate_series(100, 300000) n")
    create_snapshot(connection, "loaded")
    query = "SELECT sum((data).amount) FROM mpp.get_changes(NULL::items, 'loaded')"
    assert count_row_groups(connection, query) == [0, 0]
    connection.execute("UPDATE items SET amount = 0 WHERE id = 200000")
    connection.execute("VACUUM items")
    assert count_row_groups(connection, query)[0] == 2


def test_changes_are_a_source_of_writes(session):
    session.execute(f"""
        CREATE TABLE mirror (LIKE items INCLUDING ALL);
        INSERT INTO mirror SELECT n, n * 10, 'old' FROM generate_series(1, 10) n;
        CREATE VIEW item_changes AS SELECT * FROM {CHANGES};
        DELETE FROM mirror USING item_changes WHERE id = (data).id AND sign < 0;
        INSERT INTO mirror SELECT (data).* FROM {CHANGES} WHERE sign > 0;
        CREATE TABLE stored AS SELECT {FIELDS} FROM {CHANGES}""")
    assert fetch_rows(session, "TABLE mirror") == fetch_rows(session, "TABLE items")
    assert sorted(session.execute("TABLE stored")) == EXPECTED_CHANGES
    session.execute(f"""
        MERGE INTO items USING (SELECT (data).* FROM {CHANGES} WHERE sign < 0) c ON items.id = c.id
        WHEN MATCHED THEN UPDATE SET amount = c.amount
        WHEN NOT MATCHED THEN INSERT VALUES (c.*);
        DELETE FROM items
        WHERE id IN (SELECT (data).id FROM {CHANGES} GROUP BY 1 HAVING sum(sign) > 0)""")
    assert sorted(session.execute("TABLE items")) == [(n, n * 10, "old") for n in range(1, 11)]


def test_view_of_changes_in_a_subquery_of_a_heap_delete(session):
    session.execute(f"""
        CREATE VIEW item_changes AS SELECT * FROM {CHANGES} ORDER BY sign;
        CREATE TABLE marks USING heap AS SELECT id FROM items""")
    assert fetch_rows(
        session,
        "DELETE FROM marks WHERE EXISTS (SELECT FROM item_changes WHERE (data).id = id)"
        " RETURNING id",
    ) == [(11,), (2,)]


def test_query_is_repeated_after_a_speculative_error(connection):
    query = f"""SELECT 100 / (data).amount FROM {CHANGES} JOIN items ON id = (data).id
                WHERE note = 'new' AND CASE WHEN note = 'new' THEN 100 / (data).amount = 0 END"""
    assert fetch_rows(connection, query) == [(0,)]
    with pytest.raises(errors.DivisionByZero):
        connection.execute(
            f"SELECT FROM {CHANGES} JOIN items ON id = (data).id WHERE 1 / (data).amount = 0"
        )


def test_prepared_statement_resolves_the_names_in_each_execution(session):
    session.execute(f"""
        SET plan_cache_mode = force_generic_plan;
        PREPARE changes AS SELECT {FIELDS} FROM mpp.get_changes(NULL::items, $1, $2)""")
    create_snapshot(session, "next")
    session.execute("DELETE FROM items WHERE id = 3")
    assert sorted(session.execute("EXECUTE changes('base', 'next')")) == EXPECTED_CHANGES
    assert fetch_rows(session, "EXECUTE changes('next', NULL)") == [(-1, 3, 30)]
    session.execute("SELECT mpp.drop_snapshot('next')")
    with pytest.raises(errors.UndefinedObject):
        session.execute("EXECUTE changes('next', NULL)")
    create_snapshot(session, "next")
    assert fetch_rows(session, "EXECUTE changes('next', NULL)") == []


def test_subquery_argument_has_the_parameters_and_privileges_of_the_statement(session):
    create_snapshot(session, "next")
    session.execute(f"""
        CREATE TABLE progress (job int, name text);
        INSERT INTO progress VALUES (1, 'base'), (2, 'next'), (3, 'base'), (3, 'next');
        GRANT SELECT ON items TO reader;
        PREPARE changes AS SELECT {FIELDS}
            FROM mpp.get_changes(NULL::items, (SELECT name FROM progress WHERE job = $1))""")
    assert sorted(session.execute("EXECUTE changes(1)")) == EXPECTED_CHANGES
    assert fetch_rows(session, "EXECUTE changes(2)") == []
    with pytest.raises(errors.CardinalityViolation):
        session.execute("EXECUTE changes(3)")
    with pytest.raises(errors.NullValueNotAllowed):
        session.execute("EXECUTE changes(4)")
    with pytest.raises(errors.InsufficientPrivilege):
        session.execute("SET ROLE reader; EXECUTE changes(1)")


def test_cursor_ignores_later_writes_and_a_dropped_snapshot(session, connect):
    session.execute(f"BEGIN; DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT {FIELDS} FROM {CHANGES}")
    session.execute("DELETE FROM items WHERE id IN (3, 11)")
    connect().execute("DELETE FROM items WHERE id = 4; SELECT mpp.drop_snapshot('base')")
    assert sorted(session.execute("FETCH ALL c")) == EXPECTED_CHANGES
    session.execute("COMMIT")
    assert sorted(session.execute("FETCH BACKWARD ALL c")) == EXPECTED_CHANGES


def test_transaction_that_runs_during_a_snapshot_is_a_later_change(session, connect):
    writer = connect()
    writer.execute("BEGIN; DELETE FROM items WHERE id = 3")
    session.execute("DELETE FROM items WHERE id = 4")
    create_snapshot(session, "next")
    assert fetch_changes(session, snapshots="'next'") == []
    writer.execute("COMMIT")
    assert fetch_changes(session, snapshots="'next'") == [(-1, 3, 30)]


def test_rows_have_the_current_columns(session):
    session.execute("""
        ALTER TABLE items DROP note, ADD rate int DEFAULT 7,
            ADD doubled int GENERATED ALWAYS AS (amount * 2) VIRTUAL""")
    assert fetch_rows(session, f"SELECT (data).* FROM {CHANGES} WHERE sign < 0") == [
        (1, 10, 7, 20),
        (2, 20, 7, 40),
    ]
    query = f"SELECT data::text FROM {CHANGES} WITH ORDINALITY WHERE (data).id = 1"
    assert fetch_rows(session, query) == [("(1,10,7,20)",)]


def test_deleted_rows_may_violate_current_constraints(session):
    session.execute("INSERT INTO events VALUES (2, NULL), (3, -1)")
    create_snapshot(session, "dirty")
    session.execute("""
        DELETE FROM events WHERE id > 1;
        ALTER TABLE events ALTER amount SET NOT NULL, ADD CHECK (amount > 0);
        CREATE TABLE events_high PARTITION OF events FOR VALUES FROM (10) TO (20);
        SET constraint_exclusion = on;
        GRANT SELECT ON events TO reader;
        ALTER TABLE events ENABLE ROW LEVEL SECURITY""")
    query = "SELECT (data).id FROM mpp.get_changes(NULL::events, 'dirty')"
    for condition, row_id in [("amount IS NULL", 2), ("amount < 0", 3), ("id = 15", 15)]:
        assert fetch_rows(session, f"{query} WHERE (data).{condition}") == [(row_id,)]
        session.execute(f"BEGIN; CREATE POLICY p ON events USING ({condition}); SET ROLE reader")
        assert fetch_rows(session, query) == [(row_id,)]
        session.execute("ROLLBACK")


@pytest.mark.parametrize(
    "statement",
    [
        "TRUNCATE items",
        "VACUUM FULL items",
        "ALTER TABLE items ALTER amount TYPE numeric",
        "ALTER TABLE items SET (mpp.replicated)",
        "ALTER TABLE items SET ACCESS METHOD heap; ALTER TABLE items SET ACCESS METHOD mpp",
        "DROP TABLE items; CREATE TABLE items (id int, amount int)",
    ],
)
def test_new_storage_has_no_earlier_history(session, statement):
    create_snapshot(session, "before")
    session.execute(statement)
    for snapshots in ["'base'", "'base', 'before'"]:
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="truncated or rewritten"):
            fetch_changes(session, snapshots=snapshots)
    create_snapshot(session, "after")
    session.execute("INSERT INTO items VALUES (20, 200)")
    assert fetch_changes(session, snapshots="'after'") == [(1, 20, 200)]


def test_rows_of_a_new_partition_are_insertions(session):
    session.execute("INSERT INTO staged VALUES (26, 21)")
    create_snapshot(session, "staged")
    session.execute("""
        ALTER TABLE events ATTACH PARTITION staged FOR VALUES FROM (20) TO (30);
        CREATE TABLE events_new PARTITION OF events FOR VALUES FROM (30) TO (40);
        UPDATE events SET id = 30 WHERE id = 1""")
    create_snapshot(session, "attached")
    session.execute("DELETE FROM events WHERE id = 21")
    expected = [(-1, 1, 1), (1, 20, 25), (1, 30, 1)]
    assert fetch_changes(session, "events") == expected
    assert fetch_changes(session, "events", "'base', 'staged'") == []
    assert fetch_changes(session, "events", "'base', 'attached'") == sorted(
        [*expected, (1, 21, 26)]
    )
    assert fetch_changes(session, "events", "'attached'") == [(-1, 21, 26)]


@pytest.mark.parametrize(
    ("statement", "reason"),
    [
        ("ALTER TABLE events DETACH PARTITION events_low", '"events_low" was detached'),
        ("DROP TABLE events_low", "was dropped"),
        ("DROP TABLE events_low, events_other", "was dropped"),
        ("TRUNCATE events_low", '"events_low" was created, truncated or rewritten'),
    ],
)
def test_removed_partition_is_an_error(session, statement, reason):
    session.execute("PREPARE changes AS SELECT FROM mpp.get_changes(NULL::events, 'base')")
    assert fetch_rows(session, "EXECUTE changes") == []
    session.execute(statement)
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match=reason):
        session.execute("EXECUTE changes")


def test_consumer_gets_a_concurrently_attached_partition_once(connection, connect):
    consume = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"
    connection.execute(consume)
    connect().execute("ALTER TABLE events ATTACH PARTITION staged FOR VALUES FROM (20) TO (30)")
    # As in PostgreSQL, the transaction reads a partition that its snapshot does not list.
    assert fetch_changes(connection, "events") == [(1, 20, 25)]
    with pytest.raises(errors.SerializationFailure):
        create_snapshot(connection, "next")
    connection.execute(f"ROLLBACK; {consume}")
    assert fetch_changes(connection, "events") == [(1, 20, 25)]
    create_snapshot(connection, "next")
    assert fetch_changes(connection, "events", "'next'") == []


def test_changes_include_those_of_child_tables(session):
    session.execute("""
        CREATE TABLE child (extra int) INHERITS (items);
        INSERT INTO child VALUES (11, 111, 'child', 0)""")
    assert fetch_changes(session) == [*EXPECTED_CHANGES, (1, 11, 111)]


def test_invalid_arguments_are_refused(session):
    session.execute("""
        CREATE TABLE local_items (LIKE items) USING heap;
        CREATE VIEW item_view AS TABLE items;
        CREATE TABLE events_local PARTITION OF events FOR VALUES FROM (50) TO (60) USING heap;
        CREATE TABLE unpartitioned (LIKE items) PARTITION BY LIST (id)""")
    create_snapshot(session, "next")
    assert fetch_changes(session, "unpartitioned", "'next'") == []
    for arguments, error in [
        ("NULL::items, 'missing'", errors.UndefinedObject),
        ("NULL::items, 'base', 'missing'", errors.UndefinedObject),
        ("NULL::unpartitioned, 'missing'", errors.UndefinedObject),
        ("NULL::unpartitioned, 'base'", errors.ObjectNotInPrerequisiteState),
        ("NULL::items, NULL", errors.NullValueNotAllowed),
        ("NULL::items, 'next', 'base'", errors.InvalidParameterValue),
        ("NULL::local_items, 'base'", errors.FeatureNotSupported),
        ("NULL::item_view, 'base'", errors.FeatureNotSupported),
        ("NULL::events, 'base'", errors.FeatureNotSupported),
        ("from_snapshot => 'base', row_type => NULL::items", errors.DatatypeMismatch),
        ("'items'::regclass, 'base'", errors.WrongObjectType),
    ]:
        with pytest.raises(error):
            session.execute(f"SELECT * FROM mpp.get_changes({arguments})")


def test_reader_needs_the_privileges_of_the_selected_columns(session):
    session.execute(f"PREPARE changes AS SELECT {FIELDS} FROM {CHANGES}; EXECUTE changes")
    session.execute("SET ROLE reader")
    for query in ["EXECUTE changes", f"SELECT count(*) FROM {CHANGES}", f"SELECT {CHANGES}"]:
        with pytest.raises(errors.InsufficientPrivilege):
            session.execute(query)
    session.execute("RESET ROLE; GRANT SELECT (id, amount) ON items TO reader; SET ROLE reader")
    assert sorted(session.execute("EXECUTE changes")) == EXPECTED_CHANGES
    for query in [
        f"SELECT (data).note FROM {CHANGES}",
        f"SELECT sign FROM {CHANGES} WHERE (data).note = 'old'",
        f"SELECT data FROM {CHANGES}",
        f"SELECT c FROM {CHANGES} c",
        f"SELECT {CHANGES}",
    ]:
        with pytest.raises(errors.InsufficientPrivilege):
            session.execute(query)
    session.execute("""
        BEGIN; RESET ROLE;
        REVOKE EXECUTE ON FUNCTION mpp.get_changes FROM PUBLIC; SET ROLE reader""")
    with pytest.raises(errors.InsufficientPrivilege, match="function get_changes"):
        session.execute("EXECUTE changes")


def test_policies_apply_to_each_row_version(session):
    session.execute(f"""
        CREATE TABLE limits USING heap AS SELECT 15 AS min_amount;
        GRANT SELECT ON items, limits TO reader;
        ALTER TABLE items ENABLE ROW LEVEL SECURITY;
        CREATE POLICY large ON items USING (amount > (SELECT min_amount FROM limits));
        PREPARE changes AS SELECT {FIELDS} FROM {CHANGES}""")
    assert sorted(session.execute("EXECUTE changes")) == EXPECTED_CHANGES
    session.execute("SET ROLE reader")
    for query in [
        "EXECUTE changes",
        f"SELECT {FIELDS} FROM {CHANGES} WITH ORDINALITY",
        f"SELECT {FIELDS} FROM {CHANGES} WHERE 1 / (data).amount = 0",
    ]:
        assert sorted(session.execute(query)) == [(-1, 2, 20), (1, 11, 110)]
    session.execute("SET row_security = off")
    with pytest.raises(errors.InsufficientPrivilege, match="row-level security"):
        session.execute("EXECUTE changes")


def test_internal_sampling_method_cannot_be_named(connection):
    with pytest.raises(errors.WrongObjectType):
        connection.execute("SELECT FROM items TABLESAMPLE mpp.get_change_scan_method(1)")
