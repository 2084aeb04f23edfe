"""A utility statement that renews its snapshot misses no row of a newly attached partition."""

import pytest

from harness import wait_until
from harness.accounts import run_in_background

QUERY = "SELECT id FROM sales UNION ALL SELECT id FROM returns"


@pytest.mark.parametrize(
    ("access_method", "blocking_statement"),
    [
        ("mpp", "ALTER TABLE returns_all ADD PRIMARY KEY (id)"),
        ("mpp", "ALTER TABLE returns_all SET ACCESS METHOD heap"),
        ("mpp", "LOCK returns_all"),
        ("heap", "ALTER TABLE returns_all ADD PRIMARY KEY (id)"),
    ],
    ids=["rewrite", "conversion", "lock_control", "heap_control"],
)
@pytest.mark.parametrize("statement_kind", ["copy", "refresh", "declare", "execute"])
def test_rows_that_move_to_a_new_partition_during_the_wait(
    connect, connection, statement_kind, access_method, blocking_statement
):
    connection.execute(f"""
        SET default_table_access_method = {access_method};
        CREATE TABLE sales (id int, year int) PARTITION BY LIST (year);
        CREATE TABLE sales_2026 PARTITION OF sales FOR VALUES IN (2026);
        CREATE TABLE sales_2027 (LIKE sales);
        CREATE TABLE returns (id int) PARTITION BY RANGE (id);
        CREATE TABLE returns_all PARTITION OF returns DEFAULT;
        INSERT INTO sales SELECT generate_series(1, 300), 2026;
        CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM ({QUERY})""")
    reader, blocker = connect(), connect()
    reader.execute(f"PREPARE read_ids AS {QUERY}; EXECUTE read_ids")

    def count_rows():
        if statement_kind == "refresh":
            reader.execute("REFRESH MATERIALIZED VIEW total")
            return reader.execute("TABLE total").fetchone()[0]
        if statement_kind == "declare":
            reader.execute(f"DECLARE ids CURSOR WITH HOLD FOR {QUERY}")
            return reader.execute("FETCH ALL ids").rowcount
        if statement_kind == "execute":
            return reader.execute("EXECUTE read_ids").rowcount
        with reader.cursor().copy(f"COPY ({QUERY}) TO STDOUT") as copy:
            return len(list(copy.rows()))

    blocker.execute(f"BEGIN; {blocking_statement}")
    future = run_in_background(count_rows)
    blockers = f"SELECT pg_blocking_pids({reader.info.backend_pid})"
    wait_until(lambda: connection.execute(blockers).fetchone()[0])
    connection.execute("ALTER TABLE sales ATTACH PARTITION sales_2027 FOR VALUES IN (2027)")
    connection.execute("UPDATE sales SET year = 2027 WHERE id > 100")
    blocker.execute("COMMIT")
    # Every snapshot has 300 rows.
    assert future.result() == 300
