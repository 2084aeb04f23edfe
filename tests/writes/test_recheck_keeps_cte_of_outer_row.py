"""The recheck of a locking subquery reads that subquery's CTE for the current outer row.

The controls have heap tables, no concurrent update, or the CTE within the rechecked expression.
"""

import pytest

from harness.interleaving import run_interleaving

TABLES = """
    DROP TABLE IF EXISTS entries;
    CREATE TABLE t (id int PRIMARY KEY, batch int, note text);
    INSERT INTO t SELECT n, n % 4, '' FROM generate_series(1, 12) n;
    CREATE TABLE entries (id int PRIMARY KEY, batch int);
    INSERT INTO entries SELECT id, batch FROM t;
    ANALYZE t, entries"""
CTE = "WITH own AS MATERIALIZED (SELECT id FROM entries WHERE batch = n)"
CASES = ["trigger", "heap", "without_update", "inner_cte"]


def run_case(connect, connect_reference, case, statement):
    outer, inner = ("", CTE) if case == "inner_cte" else (CTE, "")
    steps = [
        ("other", f"BEGIN; UPDATE t SET note = 'changed' WHERE {case != 'without_update'}"),
        ("writer", statement.format(outer=outer, inner=inner)),
        ("other", "COMMIT"),
    ]
    return run_interleaving(connect_reference if case == "heap" else connect, TABLES, steps)


@pytest.mark.parametrize("case", CASES)
def test_locking_subquery_returns_the_sum_for_its_outer_row(connect, connect_reference, case):
    query = """SELECT n, ({outer} SELECT ({inner} SELECT sum(id) FROM own WHERE own.id >= t.id)
            FROM t WHERE batch = n ORDER BY id LIMIT 1 FOR UPDATE)
        FROM generate_series(0, 3) n"""
    outcomes, _ = run_case(connect, connect_reference, case, query)
    assert outcomes[1][4] == [("0", "24"), ("1", "15"), ("2", "18"), ("3", "21")]


@pytest.mark.parametrize("case", CASES)
def test_delete_removes_the_first_row_of_each_batch(connect, connect_reference, case):
    statement = """DELETE FROM t WHERE id = ANY (ARRAY(
        SELECT ({outer} SELECT ({inner} SELECT min(id) FROM own WHERE own.id >= t.id)
            FROM t WHERE batch = n ORDER BY id LIMIT 1 FOR UPDATE)
        FROM generate_series(0, 3) n))"""
    _, rows = run_case(connect, connect_reference, case, statement)
    assert [row[0] for row in rows] == list(range(5, 13))
