"""A small statement with a correlated CTE keeps the order of its keys and the fixed lock order.

The controls have heap tables, the same subquery without a CTE, or no MppModify node.
"""

import pytest

from harness.interleaving import run_interleaving
from harness.oracle import capture_outcome

TABLES = """
    DROP TABLE IF EXISTS entries, corrections;
    CREATE TABLE t (id int PRIMARY KEY, total int);
    INSERT INTO t SELECT generate_series(1, 30), 0;
    CREATE TABLE entries (id int PRIMARY KEY, amount int);
    INSERT INTO entries SELECT n, n FROM generate_series(1, 30) n;
    CREATE TABLE corrections (correction_id int PRIMARY KEY, id int);
    INSERT INTO corrections SELECT n + 77, n FROM generate_series(1, 300) n;
    ANALYZE t, entries, corrections"""
CTE = """(WITH own AS MATERIALIZED (SELECT amount FROM entries e WHERE e.id = t.id)
    SELECT sum(amount) FROM own)"""
PLAIN = "(SELECT sum(amount) FROM entries e WHERE e.id = t.id)"


@pytest.mark.parametrize("case", ["trigger", "heap", "without_cte", "without_bulk"])
def test_chain_of_keys_succeeds(connect, connect_reference, case):
    session = connect_reference() if case == "heap" else connect()
    session.execute(TABLES)
    if case == "without_bulk":
        session.execute("SET mpp.bulk_modification_rows = -1")
    subquery = PLAIN if case == "without_cte" else CTE
    outcome = capture_outcome(session, f"UPDATE t SET id = id - 1, total = {subquery}")
    assert (outcome.sqlstate, outcome.command_tag) == (None, "UPDATE 30")


@pytest.mark.parametrize("case", ["trigger", "heap", "without_cte"])
@pytest.mark.parametrize("bulk_rows", [100, -1])
@pytest.mark.parametrize("join", ["", "FROM corrections c WHERE c.id = t.id"])
def test_two_updates_do_not_deadlock(connect, connect_reference, join, bulk_rows, case):
    subquery = PLAIN if case == "without_cte" else CTE
    for locked_id in range(2, 30, 4):
        steps = [
            ("holder", f"BEGIN; SELECT FROM t WHERE id = {locked_id} FOR UPDATE"),
            ("first", f"SET mpp.bulk_modification_rows = {bulk_rows}"),
            ("first", f"UPDATE t SET total = {subquery} {join}"),
            ("second", "UPDATE t SET total = total + 1"),
            ("holder", "COMMIT"),
        ]
        outcomes, _ = run_interleaving(
            connect_reference if case == "heap" else connect, TABLES, steps
        )
        assert [outcome[2] for outcome in outcomes] == [None] * len(steps), locked_id
