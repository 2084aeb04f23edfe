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
        "TRUNCATE low",
        "VACUUM FULL low",
        "DROP TABLE low",
        "ALTER TABLE ledger DETACH PARTITION low",
        "ALTER TABLE ledger ATTACH PARTITION high DEFAULT",
    ],
)
def test_missing_history_fails(session, statement):
    session.execute(f"CREATE MATERIALIZED VIEW totals WITH (mpp.incremental) AS {TOTALS}")
    for command in (CREATE_SNAPSHOT, statement, READ_BASE):
        session.execute(command)
    for query in QUERIES:
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="not available"):
            session.execute(query)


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
