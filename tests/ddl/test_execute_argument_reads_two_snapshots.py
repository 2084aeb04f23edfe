"""The arguments and the query of EXECUTE read one snapshot, also after a wait for a rewrite."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.oracle import capture_outcome


def wait_until_blocked(cluster, connection):
    query = f"SELECT pg_blocking_pids({connection.info.backend_pid})"
    wait_until(lambda: cluster.fetch_value(query))


@pytest.mark.parametrize(
    "statement",
    ["EXECUTE echo(get_total())", "EXECUTE add_savings(get_checking())", "SELECT get_total()"],
    ids=["within_function", "argument_and_query", "control"],
)
def test_execute_sees_a_balanced_transfer(cluster, connect, statement):
    operator, reader = connect(), connect()
    operator.execute(
        """CREATE TABLE checking AS SELECT 100 AS amount;
           CREATE TABLE savings AS SELECT 0 AS amount, 1 AS code;
           CREATE FUNCTION get_checking() RETURNS int STABLE LANGUAGE sql AS 'TABLE checking';
           CREATE FUNCTION get_total() RETURNS int STABLE LANGUAGE plpgsql AS $$
               DECLARE total int := (TABLE checking);
               BEGIN RETURN total + (SELECT amount FROM savings); END $$"""
    )
    reader.execute("PREPARE echo(int) AS SELECT $1")
    reader.execute("PREPARE add_savings(int) AS SELECT $1 + amount FROM savings")
    with ThreadPoolExecutor(1) as executor:
        operator.execute("BEGIN")
        operator.execute(
            """UPDATE checking SET amount = 70; UPDATE savings SET amount = 30;
               ALTER TABLE savings ALTER code TYPE text"""
        )
        result = executor.submit(capture_outcome, reader, statement)
        wait_until_blocked(cluster, reader)
        operator.execute("COMMIT")
    assert result.result().sqlstate == "40001" or result.result().rows == [("100",)]
