"""INSERT ... SELECT and CREATE TABLE AS, written from node to node."""

import psycopg
import pytest

from harness.explain import set_estimated_row_counts

HASHED = "WITH (mpp.distributed_by = 'k')"


@pytest.fixture
def oracle(oracle):
    oracle.execute(
        """
        CREATE TABLE source (id int PRIMARY KEY, k int, amount numeric(9, 3), note text, j jsonb);
        INSERT INTO source SELECT n, nullif(n % 5003, 7), n / 7.0, 'n' || n % 9, to_jsonb(n)
        FROM generate_series(1, 20000) n;
        ANALYZE source"""
    )
    return oracle


def is_written_on_nodes(connection, statement):
    with connection.transaction(force_rollback=True):
        lines = [line for (line,) in connection.execute(f"EXPLAIN ANALYZE {statement}")]
    return any("Insert" in line and "Insert on" not in line for line in lines)


@pytest.mark.parametrize("placement", [HASHED, ""])
@pytest.mark.parametrize(
    ("statement", "expects_nodes"),
    [
        ("INSERT INTO t SELECT k, amount, note, j FROM source", True),
        ("INSERT INTO t (note, k) SELECT id, id FROM source ORDER BY amount", True),
        ("INSERT INTO t (k, amount) SELECT k, sum(amount) FROM source GROUP BY k", True),
        # The coordinator finishes an aggregate with few groups.
        ("INSERT INTO t (k, amount) SELECT k % 9, sum(amount) FROM source GROUP BY 1", False),
        (
            """WITH small AS (SELECT * FROM source WHERE id < 15000)
               INSERT INTO t (k, j) SELECT a.id, b.j FROM small a JOIN source b ON a.k = b.id""",
            True,
        ),
        ("INSERT INTO t (k) SELECT id FROM source ORDER BY id LIMIT 5", False),
        ("INSERT INTO t (k) SELECT id FROM source RETURNING k", True),
    ],
)
def test_insert_select(oracle, placement, statement, expects_nodes):
    oracle.execute(
        f"""CREATE TABLE t (k int8, x int, amount numeric(12, 1) DEFAULT 2.5,
                            note varchar(8), j jsonb)
            {placement};
            ALTER TABLE t DROP COLUMN x"""
    )
    set_estimated_row_counts(oracle.mpp, {"source": 1e6})
    assert is_written_on_nodes(oracle.mpp, statement) == expects_nodes
    oracle.assert_same_result(statement)
    oracle.assert_same_result("INSERT INTO t SELECT * FROM t")
    oracle.assert_same_result("SELECT * FROM t")
    oracle.assert_same_result("SELECT * FROM t WHERE k = 3")


@pytest.mark.parametrize("kind", ["TABLE", "MATERIALIZED VIEW"])
def test_create_table_as(oracle, kind):
    statement = f"CREATE {kind} t {HASHED} AS SELECT k, amount / 3 AS third, k AS copy FROM source"
    assert is_written_on_nodes(oracle.mpp, statement)
    oracle.assert_same_result(statement)
    if kind != "TABLE":
        oracle.execute("DELETE FROM source WHERE id < 50; REFRESH MATERIALIZED VIEW t")
    oracle.assert_same_result("SELECT * FROM t")
    oracle.assert_same_result("SELECT * FROM t WHERE k = 3")


@pytest.mark.parametrize("constraint", ["NOT NULL", "UNIQUE", "CHECK (k <> 4000)"])
def test_violation_writes_nothing(oracle, constraint):
    oracle.execute(f"CREATE TABLE t (k int {constraint}) {HASHED}")
    assert oracle.assert_same_error("INSERT INTO t SELECT k FROM source").startswith("23")
    oracle.assert_same_result("INSERT INTO t SELECT id FROM source WHERE id > 4000")
    oracle.assert_same_result("SELECT * FROM t")


def test_violation_has_postgres_message(oracle):
    oracle.execute("CREATE TABLE t (id int, k int NOT NULL)")
    with pytest.raises(psycopg.errors.NotNullViolation) as error:
        oracle.mpp.execute("INSERT INTO t SELECT id, k FROM source WHERE id < 5000")
    assert error.value.diag.message_detail == "Failing row contains (7, null)."


def test_rolled_back_inserts_leave_no_rows(oracle):
    oracle.execute(f"CREATE TABLE t (k int) {HASHED}; BEGIN")
    for last_id in range(1000, 20000, 3000):
        oracle.execute("SAVEPOINT s")
        oracle.assert_same_error(f"INSERT INTO t SELECT id / (id - {last_id}) FROM source")
        oracle.execute(f"ROLLBACK TO s; INSERT INTO t SELECT id FROM source WHERE id < {last_id}")
    oracle.execute("COMMIT")
    oracle.assert_same_result("SELECT k, count(*) FROM t GROUP BY k")


def test_prepared_insert_in_function(oracle):
    oracle.execute(
        f"""CREATE TABLE t (k int8, note text DEFAULT current_user) {HASHED};
            CREATE FUNCTION add_rows(last_id int) RETURNS int8 LANGUAGE plpgsql AS $$
            DECLARE inserted_count int8;
            BEGIN
                INSERT INTO t (k) SELECT id + last_id FROM source WHERE id <= last_id;
                GET DIAGNOSTICS inserted_count = ROW_COUNT;
                RETURN inserted_count;
            END $$"""
    )
    oracle.assert_same_result("SELECT add_rows(n * 100) FROM generate_series(0, 9) n")
    oracle.assert_same_result("SELECT * FROM t")


@pytest.mark.parametrize("placement", ["", "WITH (mpp.replicated)"])
def test_sequences_number_batches_in_the_order_of_the_query(oracle, placement):
    oracle.execute(
        f"""CREATE TABLE numbers AS SELECT n, n % 7 AS m FROM generate_series(1, 30000) n;
        CREATE TABLE kinds WITH (mpp.replicated) AS SELECT generate_series(0, 6) AS m;
        CREATE TABLE numbered (
            a serial PRIMARY KEY, n numeric(6, 1) CHECK (n > 0), m int, m2 int,
            note text DEFAULT 'x',
            b bigint GENERATED ALWAYS AS IDENTITY (INCREMENT -3)) {placement}"""
    )
    insert = "INSERT INTO numbered (n, m, m2) SELECT {}, m, m FROM numbers NATURAL JOIN kinds"
    insert += " ORDER BY 2, 1 DESC"
    oracle.assert_same_result(insert.format("n"))
    oracle.assert_same_result(insert.format("n") + " LIMIT 20000")
    oracle.assert_same_result("INSERT INTO numbered SELECT FROM numbers")
    oracle.assert_same_result("SELECT currval('numbered_a_seq'), lastval()")
    oracle.assert_same_error(insert.format("n - 1"))
    oracle.assert_same_result("TABLE numbered")
