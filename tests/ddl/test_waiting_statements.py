"""A READ COMMITTED statement that waits for REFRESH MATERIALIZED VIEW reads the new rows."""

import pytest

from harness import wait_until
from harness.accounts import run_in_background


# PostgreSQL's heap is the control.
@pytest.mark.parametrize("access_method", ["mpp", "heap"])
@pytest.mark.parametrize("statement_kind", ["copy", "refresh"])
def test_statement_that_waits_for_a_refresh(connect, connection, access_method, statement_kind):
    connection.execute(f"""
        CREATE TABLE source AS SELECT generate_series(1, 300) AS id;
        CREATE MATERIALIZED VIEW model USING {access_method} AS TABLE source;
        CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM model;
        DELETE FROM source WHERE id > 200""")
    reader = connect()

    def count_rows():
        if statement_kind == "refresh":
            reader.execute("REFRESH MATERIALIZED VIEW total")
            return reader.execute("TABLE total").fetchone()[0]
        with reader.cursor().copy("COPY (SELECT * FROM model) TO STDOUT") as copy:
            return len(list(copy.rows()))

    connection.execute("BEGIN; REFRESH MATERIALIZED VIEW model")
    future = run_in_background(count_rows)
    blockers = f"SELECT pg_blocking_pids({reader.info.backend_pid})"
    wait_until(lambda: connection.execute(blockers).fetchone()[0])
    connection.execute("COMMIT")
    assert future.result() == 200
