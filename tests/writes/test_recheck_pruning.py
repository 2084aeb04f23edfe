"""A recheck after a concurrent update reads the right partition of a correlated subquery.

The controls have no partition pruning, or no concurrent update.
"""

import pytest

from harness.interleaving import run_interleaving

TABLES = """
    DROP TABLE IF EXISTS entries;
    CREATE TABLE t (id int PRIMARY KEY, total int, note text);
    INSERT INTO t SELECT generate_series(1, 12), 0, '';
    CREATE TABLE entries (id int, amount int) PARTITION BY RANGE (id);
    CREATE TABLE low_entries PARTITION OF entries FOR VALUES FROM (0) TO (7);
    CREATE TABLE high_entries PARTITION OF entries FOR VALUES FROM (7) TO (99);
    INSERT INTO entries SELECT generate_series(1, 12), 100"""
TOTAL = "(SELECT sum(amount) FROM entries WHERE entries.id = t.id)"
STATEMENTS = {
    "update": f"UPDATE t SET total = {TOTAL}",
    "filtered_update": f"UPDATE t SET total = 1 WHERE {TOTAL} > 0",
    "delete": f"DELETE FROM t WHERE {TOTAL} > 0",
    "join": "UPDATE t SET total = amount FROM entries WHERE entries.id = t.id",
    "lateral": """UPDATE t SET total = e.amount FROM t AS source, LATERAL
        (SELECT sum(amount) AS amount FROM entries WHERE entries.id = source.id) e
        WHERE source.id = t.id""",
    "ordered": """UPDATE t SET total =
        (SELECT id FROM entries WHERE entries.id >= t.id ORDER BY id LIMIT 1)""",
    "cte": f"WITH changed AS (UPDATE t SET total = {TOTAL} RETURNING id) SELECT FROM changed",
    "initial": """UPDATE t SET total = (SELECT sum(amount) FROM entries
        WHERE entries.id = t.id AND entries.id < 6 + (now() IS NULL)::int)""",
    "merge": f"""MERGE INTO t USING generate_series(1, 12) n ON id = n
        WHEN MATCHED THEN UPDATE SET total = {TOTAL}""",
}


@pytest.mark.parametrize("case", ["trigger", "without_pruning", "without_update"])
@pytest.mark.parametrize("name", STATEMENTS)
def test_recheck_equals_postgres(connect, connect_reference, name, case):
    condition = "false" if case == "without_update" else "id % 3 = 1"
    steps = [
        ("other", f"BEGIN; UPDATE t SET note = 'changed' WHERE {condition}"),
        ("writer", f"SET enable_partition_pruning = {case != 'without_pruning'}"),
        ("writer", STATEMENTS[name]),
        ("other", "COMMIT"),
    ]
    actual, expected = (
        run_interleaving(open_connection, TABLES, steps)[1]
        for open_connection in (connect, connect_reference)
    )
    assert actual == expected


def test_locking_query_returns_the_rechecked_rows(connect):
    """PostgreSQL 18.6 omits some of them, so it is no oracle here."""
    steps = [
        ("other", "BEGIN; UPDATE t SET note = 'changed' WHERE id % 3 = 1"),
        (
            "writer",
            f"""UPDATE t SET total = 1 WHERE id = ANY (ARRAY(
                SELECT id FROM t WHERE {TOTAL} > 0 ORDER BY id FOR UPDATE))""",
        ),
        ("other", "COMMIT"),
    ]
    run_interleaving(connect, TABLES, steps)
    assert connect().execute("SELECT sum(total) FROM t").fetchall() == [(12,)]
