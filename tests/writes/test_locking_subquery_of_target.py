"""A correlated locking subquery skips the rows that its statement has already changed."""

import pytest

# Its values do not depend on the order in which the statement reaches its rows.
UNCHANGED_COUNT = "(SELECT count(*) FROM (SELECT FROM t other WHERE other.id > -t.id FOR UPDATE) s)"


@pytest.mark.parametrize(
    "statement",
    [
        f"UPDATE t SET total = {UNCHANGED_COUNT} RETURNING total",
        f"DELETE FROM t WHERE {UNCHANGED_COUNT} > 4",
    ],
)
def test_subquery_counts_only_unchanged_rows(oracle, statement):
    oracle.execute("""
        CREATE TABLE t (id int PRIMARY KEY, total int);
        INSERT INTO t SELECT generate_series(1, 12), 0""")
    oracle.assert_same_result(statement)
