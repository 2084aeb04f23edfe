"""mpp.read_as_of returns the rows of a named snapshot, or fails."""

import random

import pytest
from psycopg import errors

TOTALS = "SELECT account, sum(amount) FROM ledger GROUP BY account"
QUERIES = [
    "SELECT id, amount FROM ledger",
    "SELECT amount FROM ledger WHERE id = 7",
    "SELECT count(*) FROM ledger a JOIN ledger b ON a.account = b.id",
    TOTALS,
    "TABLE totals",
]
CREATE_SNAPSHOT = "SELECT mpp.create_snapshot('base')"
READ_BASE = "SET mpp.read_as_of = 'base'"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2)


@pytest.fixture
def session(cluster):
    cluster.execute(
        """CREATE SCHEMA books; SET LOCAL search_path = books;
        CREATE TABLE ledger (id int PRIMARY KEY, account int, amount int) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF ledger FOR VALUES FROM (0) TO (1000) USING mpp;
        CREATE TABLE high (LIKE ledger INCLUDING ALL) USING mpp;
        INSERT INTO ledger SELECT i, i % 9, i FROM generate_series(1, 500) i"""
    )
    connection = cluster.connect()
    connection.execute("SET search_path = books")
    yield connection
    cluster.close_connections()
    cluster.execute("DROP SCHEMA books CASCADE; SELECT mpp.drop_snapshot(name) FROM mpp.snapshots")


def read_results(session):
    results = [sorted(session.execute(query, prepare=True)) for query in QUERIES]
    with session.cursor().copy("COPY low (id, amount) TO STDOUT") as copy:
        return [*results, sorted(copy.rows())]


def test_random_history_keeps_each_snapshot(session):
    generator = random.Random(1)
    session.execute(f"CREATE MATERIALIZED VIEW totals WITH (mpp.incremental) AS {TOTALS}")
    session.execute("CREATE INDEX ON ledger USING mpp_copy (account)")
    session.execute("SET mpp.force_view_rewrite = on")
    expected = {}
    for index in range(5):
        session.execute("SELECT mpp.create_snapshot(%s)", [str(index)])
        expected[str(index)] = read_results(session)
        session.execute(f"DELETE FROM ledger WHERE id % 20 = {generator.randrange(20)}")
        session.execute(f"UPDATE ledger SET amount = -amount WHERE id < {generator.randrange(500)}")
        session.execute(f"INSERT INTO ledger VALUES ({600 + index}, 1, 1)")
        session.execute("REFRESH MATERIALIZED VIEW totals")
        session.execute("VACUUM ledger")
    session.execute("ALTER TABLE ledger ADD note int DEFAULT 1")
    session.execute("CREATE TABLE other PARTITION OF ledger DEFAULT USING mpp")
    session.execute("INSERT INTO ledger VALUES (5000, 1, 1)")
    expected[""] = read_results(session)
    for pushdown in ("on", "off"):
        session.execute(f"SET mpp.enable_query_pushdown = {pushdown}")
        for name in generator.sample(list(expected), len(expected)):
            session.execute(f"SET mpp.read_as_of = '{name}'")
            assert read_results(session) == expected[name]


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE ledger ALTER amount TYPE numeric",
        "ALTER TABLE ledger ADD note float8 DEFAULT random()",
        "ALTER TABLE low SET ACCESS METHOD heap",
        "DROP TABLE low",
        "ALTER TABLE ledger DETACH PARTITION low",
        "ALTER TABLE ledger ATTACH PARTITION high DEFAULT",
        "TRUNCATE high; ALTER TABLE ledger ATTACH PARTITION high DEFAULT",
    ],
)
def test_missing_history_fails(session, statement):
    # A view prevents a change of its columns.
    has_view = " TYPE " not in statement and "METHOD" not in statement
    if has_view:
        session.execute(f"CREATE MATERIALIZED VIEW totals WITH (mpp.incremental) AS {TOTALS}")
    for command in (CREATE_SNAPSHOT, statement, READ_BASE):
        session.execute(command)
    for query in QUERIES if has_view else QUERIES[:-1]:
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="not available"):
            session.execute(query)


def read_in_both_executors(session, query):
    results = []
    for pushdown in ("off", "on"):
        session.execute(f"SET mpp.enable_query_pushdown = {pushdown}")
        results.append(sorted(session.execute(query), key=repr))
    assert results[0] == results[1]
    return results[0]


@pytest.mark.parametrize(
    "statement",
    [
        "TRUNCATE parts",
        "VACUUM FULL parts",
        "ALTER TABLE parts ALTER size SET NOT NULL",
        "ALTER TABLE parts ADD CHECK (size < 5)",
        "ALTER TABLE parts ADD PRIMARY KEY (id)",
        "ALTER TABLE parts SET (mpp.replicated); CREATE UNIQUE INDEX ON parts (id) WHERE size > 0",
        "ALTER TABLE parts ALTER id TYPE bigint",
        "ALTER TABLE parts ALTER size TYPE int USING size * 2",
        "ALTER TABLE parts SET (mpp.order_by = 'size')",
        "ALTER TABLE parts SET (mpp.distributed_by = 'size')",
        "ALTER TABLE parts SET (mpp.replicated)",
        "ALTER TABLE parts SET UNLOGGED",
        "ALTER TABLE parts DROP note; TRUNCATE parts; ALTER TABLE parts ADD note int",
    ],
)
def test_past_rows_are_independent_of_later_ddl(session, statement):
    session.execute(
        """CREATE TABLE parts (id int, size int, note text) WITH (mpp.distributed_by = 'id');
        INSERT INTO parts SELECT i % 300, nullif(i % 10, 0) FROM generate_series(1, 600) i;
        ALTER TABLE parts ADD weight int DEFAULT 7"""
    )
    queries = [
        "SELECT id, size, weight FROM parts",
        "SELECT id FROM parts WHERE size IS NULL",
        "SELECT id FROM parts WHERE size > 7",
        "SELECT size FROM parts WHERE id = 7",
        "SELECT id, count(*) FROM parts GROUP BY id, size",
        "SELECT size, count(*) FROM parts GROUP BY size",
        "SELECT count(*) FROM low LEFT JOIN parts USING (id)",
        "SELECT count(*) FROM parts a JOIN parts b USING (id)",
    ]
    expected = [read_in_both_executors(session, query) for query in queries]
    session.execute(CREATE_SNAPSHOT)
    session.execute("DELETE FROM parts; INSERT INTO parts VALUES (7, 1)")
    session.execute(statement)
    session.execute("SELECT mpp.clone_table('parts', 'restored', 'base')")
    session.execute(f"SET constraint_exclusion = on; {READ_BASE}")
    assert [read_in_both_executors(session, query) for query in queries] == expected
    session.execute("RESET mpp.read_as_of")
    queries = [query.replace("parts", "restored") for query in queries]
    assert [read_in_both_executors(session, query) for query in queries] == expected


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE TABLE middle PARTITION OF ledger FOR VALUES FROM (1000) TO (2000)",
        """ALTER TABLE ledger DETACH PARTITION high;
        ALTER TABLE ledger ATTACH PARTITION high FOR VALUES FROM (2000) TO (3000)""",
    ],
)
def test_current_partition_bounds_hide_no_past_rows(session, statement):
    session.execute("ALTER TABLE ledger ATTACH PARTITION high DEFAULT")
    session.execute("INSERT INTO ledger VALUES (1500, 1, 1)")
    for command in (CREATE_SNAPSHOT, "DELETE FROM high", statement, READ_BASE):
        session.execute(command)
    assert read_in_both_executors(session, "SELECT id FROM ledger WHERE id = 1500") == [(1500,)]
    query = "SELECT id FROM ledger WHERE id >= %s AND id < 1600"
    for _ in range(8):
        assert session.execute(query, [1000], prepare=True).fetchall() == [(1500,)]
    session.execute("RESET mpp.read_as_of")
    assert session.execute("SHOW enable_partition_pruning").fetchone() == ("on",)


def test_snapshot_during_an_open_truncation_fails(cluster, session):
    session.execute("BEGIN; TRUNCATE low")
    cluster.execute(CREATE_SNAPSHOT)
    session.execute("COMMIT")
    session.execute(READ_BASE)
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="not available"):
        session.execute("TABLE ledger")


def test_writes_and_heap_tables_are_refused(session):
    for command in ("CREATE TABLE notes (id serial) USING heap", CREATE_SNAPSHOT, READ_BASE):
        session.execute(command)
    for statement in (
        "DELETE FROM ledger",
        "TRUNCATE ledger",
        "TABLE low FOR UPDATE",
        "SELECT nextval('notes_id_seq')",
        "EXPLAIN ANALYZE CREATE TABLE saved AS TABLE low",
    ):
        with pytest.raises(errors.ReadOnlySqlTransaction):
            session.execute(statement)
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="not available"):
        session.execute("TABLE notes")
    assert session.execute("SELECT name FROM mpp.snapshots").fetchall() == [("base",)]


def test_transaction_keeps_its_snapshot(session):
    for command in (CREATE_SNAPSHOT, "DELETE FROM ledger", READ_BASE):
        session.execute(command)
    session.execute("BEGIN; DECLARE entries CURSOR FOR TABLE ledger; RESET mpp.read_as_of")
    assert len(session.execute("FETCH ALL entries").fetchall()) == 500
    with pytest.raises(errors.ActiveSqlTransaction):
        session.execute("TABLE ledger")


def test_current_policies_apply(session):
    session.execute(CREATE_SNAPSHOT)
    session.execute("ALTER TABLE low ENABLE ROW LEVEL SECURITY")
    session.execute("CREATE POLICY own ON low USING (id = 1)")
    session.execute(f"SET ROLE pg_read_all_data; {READ_BASE}")
    assert session.execute("SELECT id FROM low").fetchall() == [(1,)]
    session.execute("RESET ROLE; RESET mpp.read_as_of")
    session.execute("ALTER POLICY own ON low USING (id IN (SELECT id FROM high))")
    session.execute(f"SET ROLE pg_read_all_data; {READ_BASE}")
    with pytest.raises(errors.FeatureNotSupported, match="policy"):
        session.execute("TABLE low")
