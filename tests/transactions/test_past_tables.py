"""Past reads, change scans and named snapshots agree on the partitions and columns of a table."""

import pytest
from psycopg import errors

from harness import wait_until
from harness.accounts import run_in_background

READ_BASE = "SET mpp.read_as_of = 'base'"
CREATE_NEXT = "SELECT mpp.create_snapshot('next')"
REPEATABLE_READ = "BEGIN ISOLATION LEVEL REPEATABLE READ"
TOTAL = "SELECT sum(debit) FROM ledger"
CHANGED_TOTAL = "SELECT sum(sign * (data).debit) FROM mpp.get_changes(NULL::ledger, 'base')"
CREATE_LEDGER = "CREATE TABLE ledger (month int, debit int, credit int) PARTITION BY LIST (month)"
DETACH = "ALTER TABLE ledger DETACH PARTITION ledger_1"
ATTACH = "ALTER TABLE ledger ATTACH PARTITION ledger_1 FOR VALUES IN (1)"
ATTACH_STAGED = "ALTER TABLE ledger ATTACH PARTITION staged FOR VALUES IN (3)"
EXCHANGE_COLUMNS = """
    ALTER TABLE {0} RENAME debit TO other; ALTER TABLE {0} RENAME credit TO debit;
    ALTER TABLE {0} RENAME other TO credit"""
EXCHANGE_ATTRIBUTES = """
    ALTER TYPE {0} RENAME ATTRIBUTE debit TO other CASCADE;
    ALTER TYPE {0} RENAME ATTRIBUTE credit TO debit CASCADE;
    ALTER TYPE {0} RENAME ATTRIBUTE other TO credit CASCADE"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2)


@pytest.fixture(params=["on", "off"])
def session(cluster, connection, request):
    connection.execute(f"""
        SET mpp.enable_query_pushdown = {request.param};
        {CREATE_LEDGER};
        CREATE TABLE ledger_1 PARTITION OF ledger FOR VALUES IN (1);
        CREATE TABLE ledger_2 PARTITION OF ledger FOR VALUES IN (2);
        INSERT INTO ledger VALUES (1, 10, 1), (2, 20, 2);
        CREATE TABLE staged AS SELECT 3 AS month, 300 AS debit, 3 AS credit""")
    connection.execute("SELECT mpp.create_snapshot('base')")
    yield connection
    cluster.close_connections()
    cluster.execute("SELECT mpp.drop_snapshot(name) FROM mpp.snapshots")


def fetch_value(session, query):
    return session.execute(query).fetchone()[0]


@pytest.mark.parametrize(
    "statement",
    [
        f"""DROP TABLE ledger; {CREATE_LEDGER};
            CREATE TABLE ledger_1 PARTITION OF ledger DEFAULT; INSERT INTO ledger VALUES (1, 5)""",
        f"DROP TABLE ledger; {CREATE_LEDGER}",
        f"{DETACH}; DROP TABLE ledger; {CREATE_LEDGER}; {ATTACH}",
        f"{DETACH}; ALTER TABLE ledger_1 DROP debit, ADD debit int DEFAULT 7; {ATTACH}",
        f"{DETACH}; {EXCHANGE_COLUMNS.format('ledger_1')}; {ATTACH}",
        f"""{DETACH}; CREATE TABLE other (LIKE ledger) PARTITION BY LIST (month);
            ALTER TABLE other ATTACH PARTITION ledger_1 DEFAULT; {EXCHANGE_COLUMNS.format("other")};
            ALTER TABLE ledger ATTACH PARTITION other DEFAULT""",
        f"""{DETACH}; ALTER TABLE ledger RENAME debit TO net; ALTER TABLE ledger ADD debit int;
            ALTER TABLE ledger_1 ADD net int; {ATTACH}""",
        f"{DETACH}; ALTER TABLE ledger DROP debit, ADD debit int; {ATTACH}",
        f"""{DETACH}; {EXCHANGE_COLUMNS.format("ledger")};
            CREATE TABLE other PARTITION OF ledger DEFAULT PARTITION BY LIST (month);
            ALTER TABLE other ATTACH PARTITION ledger_1 DEFAULT""",
        f"{DETACH}; {EXCHANGE_ATTRIBUTES.format('ledger_1')}; {ATTACH}",
        f"""{DETACH}; CREATE TYPE entry AS (month int, debit int, credit int);
            ALTER TABLE ledger_1 OF entry; {EXCHANGE_ATTRIBUTES.format("entry")};
            ALTER TABLE ledger_1 NOT OF; {ATTACH}""",
    ],
    ids=[
        "recreated",
        "emptied",
        "new_parent",
        "replaced",
        "exchanged",
        "exchanged_by_parent",
        "renamed_in_parent",
        "replaced_in_parent",
        "exchanged_in_root",
        "exchanged_attributes",
        "exchanged_by_type",
    ],
)
def test_other_table_or_columns_have_no_history(session, statement):
    session.execute(statement)
    session.execute(CREATE_NEXT)
    for query in (CHANGED_TOTAL, CHANGED_TOTAL.replace("'base'", "'base', 'next'")):
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="not available"):
            session.execute(query)
    session.execute(READ_BASE)
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="not available"):
        session.execute(TOTAL)


@pytest.mark.parametrize(
    "statement",
    [
        f"{DETACH}; {ATTACH}",
        "ALTER TABLE ledger DROP credit",
        "ALTER TABLE ledger RENAME credit TO c",
    ],
)
def test_same_columns_keep_the_history(session, statement):
    session.execute(f"{statement}; UPDATE ledger SET debit = debit + 1")
    assert fetch_value(session, CHANGED_TOTAL) == 2
    session.execute(READ_BASE)
    assert fetch_value(session, TOTAL) == 30


def test_ddl_just_before_a_snapshot_keeps_the_history_beside_an_older_writer(session, connect):
    writer = connect()
    writer.execute("BEGIN; SELECT pg_current_xact_id()")
    for statement in (
        "ALTER TABLE staged ADD obsolete int; ALTER TABLE staged DROP obsolete",
        ATTACH_STAGED,
        "CREATE DOMAIN cents AS int CHECK (VALUE > 0)",
        "CREATE TABLE fees (id int PRIMARY KEY, amount cents) PARTITION BY LIST (id)",
        CREATE_NEXT,
        "CREATE TABLE all_fees PARTITION OF fees DEFAULT; INSERT INTO fees VALUES (1, 5)",
    ):
        session.execute(statement)
    assert fetch_value(session, "SELECT count(*) FROM mpp.get_changes(NULL::fees, 'next')") == 1
    session.execute("SET mpp.read_as_of = 'next'")
    assert fetch_value(session, TOTAL) == 330
    assert session.execute("SELECT id, amount FROM fees GROUP BY id").fetchall() == []


def test_parent_from_a_running_subtransaction_has_no_history(session, connect):
    writer = connect()
    writer.execute("BEGIN; SAVEPOINT s; CREATE TABLE fees (id int) PARTITION BY LIST (id)")
    # This commit advances the snapshot's xmax beyond the subtransaction's id.
    session.execute("DELETE FROM staged")
    session.execute(CREATE_NEXT)
    writer.execute("COMMIT")
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="created after"):
        session.execute("SELECT FROM mpp.get_changes(NULL::fees, 'next')")


def test_past_read_has_a_partition_that_is_attached_during_its_planning(session, connect):
    operator, loader = connect(), connect()
    operator.execute("""
        CREATE TABLE refunds (LIKE ledger) PARTITION BY LIST (month);
        CREATE TABLE all_refunds PARTITION OF refunds DEFAULT""")
    operator.execute(CREATE_NEXT)
    operator.execute(DETACH)
    loader.execute("BEGIN; LOCK all_refunds")
    session.execute("SET mpp.read_as_of = 'next'")
    query = "SELECT sum(debit) FROM (TABLE ledger UNION ALL TABLE refunds) AS entries"
    report = run_in_background(session.execute, query)
    wait_until(
        lambda: fetch_value(operator, f"SELECT pg_blocking_pids({session.info.backend_pid})")
    )
    operator.execute(ATTACH)
    loader.execute("COMMIT")
    with pytest.raises(errors.SerializationFailure):
        report.result(60)
    assert fetch_value(session, query) == 30


@pytest.mark.parametrize(
    ("domain", "later_statement"),
    [
        ("NOT NULL DEFAULT 'EUR'", ""),
        ("DEFAULT 'EUR' CHECK (VALUE <> '')", ""),
        ("DEFAULT 'EUR' NOT NULL", "ALTER DOMAIN currency DROP DEFAULT"),
        ("DEFAULT gen_random_uuid()", ""),
        ("DEFAULT gen_random_uuid()", "ALTER DOMAIN currency DROP DEFAULT"),
    ],
)
def test_later_column_of_a_domain_is_not_null(session, domain, later_statement):
    session.execute(f"CREATE DOMAIN currency AS text {domain}")
    session.execute(CREATE_NEXT)
    session.execute(f"ALTER TABLE staged ADD code currency; {later_statement}")
    session.execute("SET mpp.read_as_of = 'next'")
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match='"code" was added'):
        session.execute("SELECT code FROM staged")


@pytest.mark.parametrize(
    "statement",
    [
        "ADD code text DEFAULT random(); ALTER TABLE ledger ALTER code DROP DEFAULT",
        "ADD code int GENERATED ALWAYS AS (debit) STORED;"
        "ALTER TABLE ledger ALTER code DROP EXPRESSION",
    ],
)
def test_later_column_without_its_default_is_not_null(session, statement):
    session.execute("TRUNCATE ledger; ALTER TABLE ledger ADD note text")
    session.execute(READ_BASE)
    assert session.execute("SELECT note FROM ledger").fetchall() == [(None,), (None,)]
    session.execute("RESET mpp.read_as_of")
    session.execute(f"ALTER TABLE ledger {statement}")
    session.execute(READ_BASE)
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match='"code" was added'):
        session.execute("SELECT code FROM ledger")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT month, debit FROM staged GROUP BY month",
        "TABLE grouped",
        "SELECT * FROM list_groups()",
    ],
)
def test_past_groups_do_not_rely_on_a_later_key(session, query):
    session.execute("""
        ALTER TABLE staged ADD PRIMARY KEY (month);
        CREATE VIEW grouped AS SELECT month, debit FROM staged GROUP BY month;
        CREATE FUNCTION list_groups() RETURNS SETOF grouped STABLE LANGUAGE sql
            BEGIN ATOMIC SELECT month, debit FROM staged GROUP BY month; END""")
    session.execute(CREATE_NEXT)
    session.execute(READ_BASE)
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="staged_pkey"):
        session.execute(query)
    session.execute("SET mpp.read_as_of = 'next'")
    assert session.execute(query).fetchall() == [(3, 300)]


def test_snapshot_fails_after_a_read_of_a_partition_that_is_being_detached(session, connect):
    operator = connect()
    session.execute(f"{REPEATABLE_READ}; SELECT 1")
    operator.execute(ATTACH_STAGED)
    assert fetch_value(session, CHANGED_TOTAL) == 300
    detachment = run_in_background(
        connect().execute, "ALTER TABLE ledger DETACH PARTITION staged CONCURRENTLY"
    )
    wait_until(
        lambda: operator.execute("SELECT FROM pg_inherits WHERE inhdetachpending").fetchall()
    )
    with pytest.raises(errors.SerializationFailure):
        session.execute(CREATE_NEXT)
    session.execute("ROLLBACK")
    detachment.result(60)


def test_snapshot_fails_after_a_read_in_a_savepoint(session, connect):
    session.execute(f"{REPEATABLE_READ}; SELECT 1")
    connect().execute(ATTACH_STAGED)
    session.execute(f"SAVEPOINT s; {TOTAL}; ROLLBACK TO s")
    with pytest.raises(errors.SerializationFailure):
        session.execute(CREATE_NEXT)


@pytest.mark.parametrize("is_read_first", [False, True])
@pytest.mark.parametrize(("reader_index", "creator_index"), [(0, 0), (0, 1), (1, 0)])
def test_shared_snapshot_has_one_list_of_partitions(
    session, connect, is_read_first, reader_index, creator_index
):
    sessions = [session, connect()]
    session.execute(f"{REPEATABLE_READ}; SELECT 1")
    if reader_index != creator_index:
        identifier = fetch_value(session, "SELECT pg_export_snapshot()")
        sessions[1].execute(f"{REPEATABLE_READ}; SET TRANSACTION SNAPSHOT '{identifier}'")
    steps = [(sessions[reader_index], TOTAL), (sessions[creator_index], CREATE_NEXT)]
    if not is_read_first:
        sessions[creator_index].execute(CREATE_NEXT)
    connect().execute(ATTACH_STAGED)
    if is_read_first:
        assert fetch_value(*steps.pop(0)) == 330
    last_session, last_statement = steps[0]
    with pytest.raises(errors.SerializationFailure):
        last_session.execute(last_statement)


def test_change_of_an_unread_table_does_not_fail_a_snapshot(session, connect):
    session.execute(f"{REPEATABLE_READ}; TABLE ledger_1")
    connect().execute(ATTACH_STAGED)
    session.execute(f"{CREATE_NEXT}; TABLE ledger_2; COMMIT")
    assert fetch_value(session, CHANGED_TOTAL.replace("base", "next")) == 300


def test_temporary_parent_has_a_history_only_in_its_own_snapshots(session, connect):
    session.execute("""
        CREATE TEMPORARY TABLE notes (id int) USING mpp;
        CREATE TEMPORARY TABLE more_notes () INHERITS (notes) USING mpp;
        INSERT INTO more_notes VALUES (1)""")
    session.execute("SELECT mpp.create_snapshot('own')")
    connect().execute(CREATE_NEXT)
    query = "SELECT count(*) FROM mpp.get_changes(NULL::notes, '{}')"
    assert fetch_value(session, query.format("own")) == 0
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="temporary table"):
        session.execute(query.format("next"))
