"""A recheck reads the correlated CTE of its own row, also if a sort or a hash table buffers rows.

A heap reads the same rows by an index, one at a time. The controls have heap tables, no concurrent
update, or the same subquery without a CTE.
"""

import pytest

from harness.interleaving import run_interleaving

TABLES = """
    DROP TABLE IF EXISTS entries, shipments;
    CREATE TABLE t (id int PRIMARY KEY, total int, note text);
    INSERT INTO t SELECT n, n, '' FROM generate_series(1, {row_count}) n;
    CREATE TABLE entries (id int PRIMARY KEY, amount int);
    INSERT INTO entries SELECT n, n FROM generate_series(1, {row_count}) n;
    CREATE TABLE shipments (id int PRIMARY KEY);
    INSERT INTO shipments SELECT generate_series(-100000, 100);
    ANALYZE t, entries, shipments"""
# Each subquery returns t.id, which is the row's total until another transaction changes that.
CTE = """(WITH own AS MATERIALIZED (SELECT amount FROM entries e WHERE e.id = t.id)
    SELECT sum(amount) FROM own)"""
PLAIN = "(SELECT sum(amount) FROM entries e WHERE e.id = t.id)"
CASES = ["trigger", "heap", "without_update", "without_cte"]


def run_case(connect, connect_reference, case, row_count, change, statement):
    condition = "false" if case == "without_update" else "id = 4"
    steps = [
        ("other", f"BEGIN; UPDATE t SET {change} WHERE {condition}"),
        ("writer", statement.format(PLAIN if case == "without_cte" else CTE)),
        ("other", "COMMIT"),
    ]
    return run_interleaving(
        connect_reference if case == "heap" else connect, TABLES.format(row_count=row_count), steps
    )


@pytest.mark.parametrize("case", CASES)
def test_sorted_locking_query_returns_the_updated_row(connect, connect_reference, case):
    query = "SELECT id FROM t WHERE total >= {} ORDER BY id LIMIT 5 FOR UPDATE"
    outcomes, _ = run_case(connect, connect_reference, case, 1000, "note = 'changed'", query)
    assert outcomes[1][4] == [(str(n),) for n in range(1, 6)]


@pytest.mark.parametrize("case", CASES)
@pytest.mark.parametrize("bulk_rows", [100, -1])
def test_joined_delete_removes_the_updated_row(connect, connect_reference, bulk_rows, case):
    statement = f"""SET mpp.bulk_modification_rows = {bulk_rows};
        DELETE FROM t USING shipments s WHERE s.id = t.id AND t.total = {{}}"""
    _, rows = run_case(connect, connect_reference, case, 30, "note = 'changed'", statement)
    assert rows == []


@pytest.mark.parametrize("case", ["trigger", "heap", "without_cte"])
def test_joined_delete_keeps_a_row_that_no_longer_matches(connect, connect_reference, case):
    steps = [
        ("other", "UPDATE t SET total = 0"),
        ("other", "BEGIN; UPDATE t SET total = id"),
        (
            "writer",
            f"""DELETE FROM t USING shipments s WHERE s.id = t.id AND t.id <= 30
                AND t.total <> {PLAIN if case == "without_cte" else CTE}""",
        ),
        ("other", "COMMIT"),
    ]
    _, rows = run_interleaving(
        connect_reference if case == "heap" else connect, TABLES.format(row_count=30), steps
    )
    assert len(rows) == 30
