"""A locking subquery's CTE that depends only on the outer row runs once for that row."""

import pytest

from harness.interleaving import run_interleaving

TABLES = """
    DROP SEQUENCE IF EXISTS numbers;
    CREATE SEQUENCE numbers;
    CREATE TABLE t (id int PRIMARY KEY, note text);
    INSERT INTO t SELECT generate_series(1, 3), ''"""
QUERY = """SELECT joined_number, nested_number FROM generate_series(1, 3) n, LATERAL (
    WITH own AS MATERIALIZED (SELECT n AS id, nextval('numbers') AS number)
    SELECT number AS joined_number, (SELECT number FROM own WHERE own.id = t.id) AS nested_number
    FROM t JOIN own USING (id) FOR UPDATE OF t) locked"""


@pytest.mark.parametrize("case", ["trigger", "heap", "without_update"])
def test_both_references_return_one_number(connect, connect_reference, case):
    steps = [
        ("other", f"BEGIN; UPDATE t SET note = 'changed' WHERE {case != 'without_update'}"),
        ("writer", QUERY),
        ("other", "COMMIT"),
    ]
    outcomes, _ = run_interleaving(connect_reference if case == "heap" else connect, TABLES, steps)
    assert outcomes[1][4] == [("1", "1"), ("2", "2"), ("3", "3")]
