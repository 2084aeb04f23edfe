"""A recheck after a concurrent update reads a correlated CTE with the values of its own row.

The controls have heap tables, or no concurrent update.
"""

import pytest

from harness.interleaving import run_interleaving

TABLES = """
    DROP TABLE IF EXISTS entries;
    CREATE TABLE t (id int PRIMARY KEY, total int, note text);
    INSERT INTO t SELECT generate_series(1, 12), 0, '';
    CREATE TABLE entries (id int, parent int);
    INSERT INTO entries SELECT n, n - 1 FROM generate_series(1, 12) n"""
# Each subquery returns t.id.
SUBQUERIES = {
    "materialized": """(WITH own AS MATERIALIZED (SELECT id FROM entries e WHERE e.id = t.id)
        SELECT sum(id) FROM own)""",
    "used_twice": """(WITH own AS (SELECT id FROM entries e WHERE e.id = t.id)
        SELECT (SELECT sum(id) FROM own) * (SELECT count(*) FROM own))""",
    "recursive": """(WITH RECURSIVE ancestors AS (SELECT * FROM entries e WHERE e.id = t.id
        UNION ALL SELECT e.* FROM entries e JOIN ancestors a ON e.id = a.parent)
        SELECT count(*) FROM ancestors)""",
}
# The statement, and the (id, total) pairs that it leaves.
STATEMENTS = {
    "update": ("UPDATE t SET total = {}", [(n, n) for n in range(1, 13)]),
    # A concurrently updated row matches only with its own subquery result.
    "delete": ("DELETE FROM t WHERE {} = id", []),
    "filter": ("UPDATE t SET total = id WHERE {} = id", [(n, n) for n in range(1, 13)]),
    "join": (
        "UPDATE t SET total = {} FROM entries other WHERE other.id = t.id",
        [(n, n) for n in range(1, 13)],
    ),
    "key": ("UPDATE t SET id = id + 100, total = {}", [(n + 100, n) for n in range(1, 13)]),
    "locking": (
        "DELETE FROM t WHERE id = ANY (ARRAY(SELECT id FROM t WHERE {} = id FOR UPDATE))",
        [],
    ),
}


@pytest.mark.parametrize("case", ["trigger", "heap", "without_update"])
@pytest.mark.parametrize("subquery", SUBQUERIES)
@pytest.mark.parametrize("name", STATEMENTS)
def test_recheck_reads_the_cte_of_its_row(connect, connect_reference, name, subquery, case):
    statement, expected = STATEMENTS[name]
    condition = "false" if case == "without_update" else "id % 3 = 1"
    steps = [
        ("other", f"BEGIN; UPDATE t SET note = 'changed' WHERE {condition}"),
        ("writer", statement.format(SUBQUERIES[subquery])),
        ("other", "COMMIT"),
    ]
    _, rows = run_interleaving(connect_reference if case == "heap" else connect, TABLES, steps)
    assert [row[:2] for row in rows] == expected


@pytest.mark.parametrize("case", ["trigger", "heap"])
def test_delete_keeps_the_rows_that_no_longer_match(connect, connect_reference, case):
    steps = [
        ("other", "BEGIN; UPDATE t SET total = id"),
        ("writer", f"DELETE FROM t WHERE total <> {SUBQUERIES['recursive']}"),
        ("other", "COMMIT"),
    ]
    _, rows = run_interleaving(connect_reference if case == "heap" else connect, TABLES, steps)
    assert len(rows) == 12
