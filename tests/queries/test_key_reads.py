"""A SELECT by one unique column, which runs without a plan, gives PostgreSQL's results."""

import pytest

KEYS = {
    "integer": "{}",
    "bigint": "{}::bigint * 1000000007",
    "uuid": "md5({}::text)::uuid",
    "varchar(20)": "'key ' || {}",
    "char(9)": "({}::text)::char(12)",
    "numeric": "{} * 1.50",
    "float8": "{}::float8 / 4",
    "date": "DATE '2020-01-01' + {}",
    "interval": "make_interval(days => {})",
}


@pytest.mark.parametrize("placement", ["", "WITH (mpp.replicated)"])
@pytest.mark.parametrize("key_type", KEYS)
def test_key_types(oracle, key_type, placement):
    key = KEYS[key_type].format
    oracle.execute(f"CREATE TABLE t (id {key_type} PRIMARY KEY, x numeric, tags int[]) {placement}")
    oracle.execute(
        f"INSERT INTO t SELECT {key('n')}, nullif(n % 7, 0) / 3.0, ARRAY[n]"
        " FROM generate_series(0, 3000) n"
    )
    oracle.execute("ALTER TABLE t ADD note text DEFAULT 'added'")
    oracle.execute(f"UPDATE t SET note = 'updated' WHERE id = {key(5)}")
    oracle.execute(f"DELETE FROM t WHERE id = {key(6)}")
    row_counts = [
        len(oracle.assert_same_result(f"SELECT note, *, x FROM t WHERE id = {key(number)}"))
        for number in (0, 5, 6, 7, 2999, 4000)
    ]
    assert row_counts == [1, 1, 0, 1, 1, 0]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT FROM t WHERE 3 = id",
        "SELECT x FROM t WHERE id = NULL::integer",
        "SELECT x FROM t WHERE id = 4294967299",
        "SELECT x FROM t WHERE id = 3.0",
        "SELECT x FROM t WHERE id = 1 / 0",
        "SELECT x FROM t WHERE id = x",
        "SELECT x FROM t WHERE id <> 3",
        "SELECT x FROM t WHERE id = (SELECT 3)",
        "SELECT x FROM t WHERE id = get_argument()",
        "SELECT doubled FROM t WHERE id = 3",
        "SELECT x FROM t WHERE id = 3 LIMIT 0",
        "SELECT x FROM t WHERE id = 3 LIMIT 1",
        "SELECT x FROM t WHERE id = 3 LIMIT -1",
        "SELECT x FROM t WHERE id = 3 LIMIT ALL",
        "SELECT x FROM t WHERE id = 3 OFFSET 1",
        "SELECT x FROM t WHERE id = 3 GROUP BY ROLLUP (x)",
        "SELECT x, (SELECT u.x FROM t u WHERE u.id = t.x) FROM t",
    ],
)
def test_similar_queries(oracle, query):
    oracle.execute(
        "CREATE TABLE t (id int PRIMARY KEY, x int, doubled int GENERATED ALWAYS AS (2 * x))"
    )
    oracle.execute("INSERT INTO t SELECT n, n % 5 FROM generate_series(1, 20) n")
    oracle.execute(
        "CREATE FUNCTION get_argument(n int = 3) RETURNS int STABLE LANGUAGE plpgsql"
        " AS 'BEGIN RETURN n; END'"
    )
    oracle.assert_same_outcome(query)


def test_snapshots_and_own_writes(connect):
    reader, writer = connect(), connect()

    def read_balances():
        query = "SELECT balance FROM t WHERE id = %s"
        return sorted(balance for (balance,) in reader.execute(query, [1], prepare=True))

    writer.execute("CREATE TABLE t (id int PRIMARY KEY, balance int); INSERT INTO t VALUES (1, 10)")
    writer.execute("BEGIN; UPDATE t SET balance = 20")
    assert read_balances() == [10]
    writer.execute("COMMIT")
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    assert read_balances() == [20]
    writer.execute("DELETE FROM t")
    assert read_balances() == [20]
    reader.execute("SAVEPOINT s; INSERT INTO t VALUES (1, 30)")
    assert read_balances() == [20, 30]
    assert reader.execute("SELECT balance FROM t WHERE id = 1 LIMIT 1").rowcount == 1
    reader.execute("ROLLBACK TO s")
    assert read_balances() == [20]
    reader.execute("COMMIT")
    assert read_balances() == []


def test_row_security(oracle):
    oracle.execute("CREATE TABLE t (id int PRIMARY KEY, x int)")
    oracle.execute("INSERT INTO t VALUES (1, 1), (2, 2)")
    oracle.execute("ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (x = 1)")
    oracle.execute("SET ROLE pg_read_all_data")
    assert oracle.assert_same_result("SELECT x FROM t WHERE id = 1")
    assert not oracle.assert_same_result("SELECT x FROM t WHERE id = 2")


def test_whole_row_and_system_column(connection):
    connection.execute("CREATE TABLE t (id int PRIMARY KEY, x int); INSERT INTO t VALUES (1, 2)")
    assert connection.execute("SELECT t FROM t WHERE id = 1").fetchall() == [("(1,2)",)]
    expected = connection.execute("SELECT ctid FROM t").fetchall()
    assert connection.execute("SELECT ctid FROM t WHERE id = 1").fetchall() == expected
