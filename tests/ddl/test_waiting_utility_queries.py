"""A READ COMMITTED query that waits for REFRESH MATERIALIZED VIEW reads the new rows."""

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background

OLD_SNAPSHOT = pytest.mark.xfail(
    strict=True, raises=psycopg.errors.SerializationFailure, reason="the caller has the snapshot"
)
STATEMENTS = {
    "create_table_as": ["CREATE TABLE result AS TABLE total", "TABLE result"],
    "execute": ["EXECUTE read_total"],
    "declare": ["BEGIN", "DECLARE report CURSOR FOR TABLE total", "FETCH report"],
    "explain": ["EXPLAIN ANALYZE CREATE TABLE result AS TABLE total", "TABLE result"],
    "create_table_as_execute": ["CREATE TABLE result AS EXECUTE read_total", "TABLE result"],
    "stable_function": ["SELECT get_total()"],
    "stable_join": ["SELECT get_joined_total()"],
}
OPEN_KINDS = ("stable_function", "stable_join")
CASES = [
    pytest.param(method, kind, marks=[OLD_SNAPSHOT] * (method == "mpp" and kind in OPEN_KINDS))
    for method in ("mpp", "heap")
    for kind in STATEMENTS
]


# PostgreSQL's heap is the control.
@pytest.mark.parametrize(("access_method", "statement_kind"), CASES)
def test_query_that_waits_for_a_refresh(connect, connection, access_method, statement_kind):
    connection.execute(f"""
        CREATE TABLE source AS SELECT generate_series(1, 300) AS id;
        CREATE MATERIALIZED VIEW model USING {access_method} AS TABLE source;
        CREATE VIEW total AS SELECT count(*) FROM model;
        CREATE FUNCTION get_total() RETURNS bigint STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (TABLE total); END';
        CREATE FUNCTION get_joined_total() RETURNS bigint STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT count(*) FROM model JOIN source USING (id)); END';
        DELETE FROM source WHERE id > 200""")
    reader = connect()
    reader.execute("PREPARE read_total AS TABLE total")

    def fetch_total():
        return [reader.execute(each) for each in STATEMENTS[statement_kind]][-1].fetchone()

    connection.execute("BEGIN; REFRESH MATERIALIZED VIEW model")
    future = run_in_background(fetch_total)
    blockers = f"SELECT pg_blocking_pids({reader.info.backend_pid})"
    wait_until(lambda: connection.execute(blockers).fetchone()[0])
    connection.execute("COMMIT")
    assert future.result() == (200,)
