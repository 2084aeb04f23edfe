"""A stable function does not see a concurrent refresh that follows its statement's snapshot."""

import pytest

from harness.oracle import capture_outcome


@pytest.mark.parametrize(
    "rewrite",
    ["REFRESH MATERIALIZED VIEW totals", "VACUUM FULL totals", "SELECT"],
    ids=["refresh", "vacuum_full", "control"],
)
def test_stable_function_reads_one_snapshot_of_a_view(connect, rewrite):
    operator, reader = connect(), connect()
    operator.execute(
        """CREATE TABLE accounts AS SELECT 1 AS id, 10 AS amount;
           CREATE MATERIALIZED VIEW totals AS TABLE accounts;
           CREATE UNIQUE INDEX ON totals (id);
           CREATE FUNCTION get_total(int) RETURNS int STABLE LANGUAGE plpgsql
               AS 'BEGIN RETURN (SELECT amount FROM totals WHERE $1 > 0); END'"""
    )
    reader.execute("BEGIN; DECLARE c CURSOR FOR SELECT get_total(n) FROM generate_series(1, 2) n")
    operator.execute(rewrite)
    first = capture_outcome(reader, "FETCH c")
    if first.sqlstate == "40001":
        return
    assert first.rows == [("10",)]
    operator.execute("UPDATE accounts SET amount = 20")
    operator.execute("REFRESH MATERIALIZED VIEW CONCURRENTLY totals")
    assert reader.execute("FETCH c").fetchall() == [(10,)]
