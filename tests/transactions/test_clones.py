"""mpp.clone_table makes an independent table that shares the source's files."""

import pytest
from psycopg import errors

from harness import wait_until
from harness.cleanup import wait_for_cleanup
from harness.shards import list_segment_files

CREATE_SNAPSHOT = "SELECT mpp.create_snapshot('base')"
CLONE = "SELECT mpp.clone_table('items', 'twin')"
RESTORE = "SELECT mpp.clone_table('items', 'twin', as_of => 'base')"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(2, {"mpp.segment_file_min_rows": 16}, has_mirrors=True)
    cluster.execute("CREATE ROLE clerk")
    return cluster


@pytest.fixture
def session(cluster):
    cluster.execute(
        """CREATE SCHEMA stock; GRANT ALL ON SCHEMA stock TO clerk; SET LOCAL search_path = stock;
        CREATE TABLE items (id int PRIMARY KEY, size int);
        INSERT INTO items SELECT i, i % 9 FROM generate_series(1, 2000) i"""
    )
    connection = cluster.connect()
    connection.execute("SET search_path = stock")
    yield connection
    cluster.close_connections()
    cluster.execute("SELECT mpp.drop_snapshot(name) FROM mpp.snapshots")
    cluster.execute("DROP SCHEMA IF EXISTS stock CASCADE")


def read_rows(session, table):
    return session.execute(f"SELECT * FROM {table} ORDER BY 1, 2").fetchall()


def list_files(cluster):
    return [path for node in cluster.data_nodes for path in list_segment_files(node)]


def collect_messages(session):
    messages = []
    session.add_notice_handler(lambda notice: messages.append(notice.message_primary))
    return messages


@pytest.mark.parametrize("options", ["mpp.order_by = 'size'", "mpp.replicated"])
def test_tables_are_independent(session, options):
    session.execute(f"ALTER TABLE items SET ({options}); DELETE FROM items WHERE size = 1")
    expected = read_rows(session, "items")
    session.execute(CLONE)
    session.execute("UPDATE items SET size = -1")
    assert read_rows(session, "twin") == expected
    with pytest.raises(errors.UniqueViolation):
        session.execute("INSERT INTO twin VALUES (2, 0)")
    session.execute("INSERT INTO twin VALUES (1, 0); UPDATE twin SET size = size + 1")
    assert session.execute("SELECT DISTINCT size FROM items").fetchall() == [(-1,)]
    session.execute("DROP TABLE items")
    session.execute("VACUUM twin")
    assert read_rows(session, "twin") == [(1, 1), *((key, size + 1) for key, size in expected)]


def wait_for_link_count(cluster, link_count):
    wait_until(
        lambda: {path.stat().st_nlink for path in list_files(cluster)} == {link_count},
        ignored_errors=(FileNotFoundError,),
    )


def test_all_replicas_share_files_until_both_tables_are_dropped(cluster, session):
    session.execute("VACUUM items")
    expected = read_rows(session, "items")
    session.execute(CLONE)
    wait_for_link_count(cluster, 2)
    session.execute("DROP TABLE items")
    wait_for_link_count(cluster, 1)
    for node in cluster.data_nodes:
        node.kill()
    cluster.start()
    assert wait_until(lambda: read_rows(cluster.connect(), "stock.twin")) == expected
    cluster.execute("DROP TABLE stock.twin")
    wait_until(lambda: not list_files(cluster))


def test_clone_is_transactional(session):
    session.execute("BEGIN; DELETE FROM items WHERE id > 2; INSERT INTO items VALUES (9, 0)")
    session.execute(f"SAVEPOINT first; {CLONE}; ROLLBACK TO first; {CLONE}")
    session.execute("DELETE FROM twin WHERE id = 1; SELECT mpp.clone_table('twin', 'third')")
    session.execute("DROP TABLE twin; COMMIT")
    assert read_rows(session, "third") == [(2, 2), (9, 0)]


def test_uncommitted_rows_of_others_are_omitted(cluster, session):
    expected = read_rows(session, "items")
    writer = cluster.connect()
    writer.execute("BEGIN; UPDATE stock.items SET size = 100")
    session.execute(CLONE)
    writer.execute("COMMIT")
    assert read_rows(session, "twin") == expected


@pytest.mark.parametrize("is_dropped", [False, True])
def test_definition_is_kept(session, is_dropped):
    session.execute(
        """CREATE TYPE color AS ENUM ('red');
        ALTER TABLE items ADD obsolete int, ADD serial_number serial, ADD shade color,
            ADD twice int GENERATED ALWAYS AS (size * 2) STORED,
            ADD thrice int GENERATED ALWAYS AS (size * 3), ADD CHECK (size < 50);
        ALTER TABLE items DROP obsolete, ADD "Odd, name" varchar(5) COLLATE "C" DEFAULT 'a''b',
            ADD price numeric(8, 2) NOT NULL DEFAULT 1.5, SET (mpp.order_by = 'price')"""
    )
    expected = read_rows(session, "items")
    session.execute(CREATE_SNAPSHOT)
    messages = collect_messages(session)
    session.execute(f"DROP TABLE items; {RESTORE}" if is_dropped else CLONE)
    assert messages == ['the clone lacks the default of column "serial_number"']
    assert read_rows(session, "twin") == expected
    insert = "INSERT INTO twin (id, size, serial_number) VALUES (%s, %s, %s) RETURNING twin::text"
    assert session.execute(insert, [0, 2, 0]).fetchone() == ("(0,2,0,,4,6,a'b,1.50)",)
    for row in ([1, 1, 1], [-1, 50, 1], [-1, 1, None]):
        with pytest.raises(errors.IntegrityError):
            session.execute(insert, row)


def test_dropped_table_is_retained_only_for_its_snapshots(cluster, session):
    expected = read_rows(session, "items")
    for statement in (CREATE_SNAPSHOT, "DELETE FROM items WHERE id > 5", "DROP TABLE items"):
        session.execute(statement)
    session.execute("CREATE TABLE items (name text); SELECT mpp.create_snapshot('later')")
    wait_for_cleanup(cluster)
    query = "SELECT name FROM mpp.snapshots WHERE retained_bytes > 0"
    assert session.execute(query).fetchall() == [("base",)]
    session.execute(RESTORE)
    assert read_rows(session, "twin") == expected
    session.execute("DROP TABLE twin; SELECT mpp.drop_snapshot('base')")
    wait_until(lambda: not list_files(cluster))
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="not available"):
        session.execute("SELECT mpp.clone_table('items', 'twin', 'later')")


def test_violated_later_constraint_is_omitted(session):
    session.execute(CREATE_SNAPSHOT)
    session.execute("DELETE FROM items WHERE size > 5")
    session.execute("ALTER TABLE items ADD CHECK (size <= 5), ADD CHECK (id > 0)")
    messages = collect_messages(session)
    session.execute(RESTORE)
    assert messages == ['the clone lacks constraint "items_size_check"']
    assert len(read_rows(session, "twin")) == 2000


@pytest.mark.parametrize(
    "statement", ["DROP TYPE pair", "ALTER TYPE pair ALTER ATTRIBUTE a TYPE text"]
)
def test_changed_type_of_dropped_table_fails(session, statement):
    session.execute("CREATE TYPE pair AS (a int); ALTER TABLE items ADD p pair DEFAULT ROW(1)")
    for command in (CREATE_SNAPSHOT, "DROP TABLE items", statement):
        session.execute(command)
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="dropped or altered"):
        session.execute(RESTORE)


def test_privileges(session):
    session.execute(CREATE_SNAPSHOT)
    for statement, clone in (
        ("GRANT SELECT (id) ON items TO clerk", CLONE),
        ("GRANT SELECT ON items TO clerk; ALTER TABLE items ENABLE ROW LEVEL SECURITY", CLONE),
        ("ALTER TABLE items DISABLE ROW LEVEL SECURITY; TRUNCATE items", RESTORE),
        ("DROP TABLE items", RESTORE),
    ):
        session.execute(f"RESET ROLE; {statement}; SET ROLE clerk")
        with pytest.raises(errors.InsufficientPrivilege):
            session.execute(clone)
    session.execute("CREATE TABLE own AS SELECT 1 AS a, 2 AS b")
    session.execute("RESET ROLE; SELECT mpp.create_snapshot('later'); SET ROLE clerk")
    session.execute("DROP TABLE own; SELECT mpp.clone_table('own', 'own', 'later')")
    assert read_rows(session, "own") == [(1, 2)]


@pytest.mark.parametrize(
    ("arguments", "error"),
    [
        ("'missing', 'twin'", errors.UndefinedTable),
        ("'items', 'items'", errors.DuplicateTable),
        ("'items', 'a b'", errors.InvalidName),
        ("'items', NULL", errors.NullValueNotAllowed),
        ("'items', 'twin', NULL::timestamptz", errors.NullValueNotAllowed),
        ("'items', 'twin', 'yesterday'", errors.UndefinedObject),
        ("'items', 'twin', now()", errors.UndefinedObject),
        ("'items', 'twin', '2999-01-01'", errors.InvalidParameterValue),
        ("'pg_class', 'twin'", errors.FeatureNotSupported),
    ],
)
def test_invalid_arguments(session, arguments, error):
    with pytest.raises(error):
        session.execute(f"SELECT mpp.clone_table({arguments})")
