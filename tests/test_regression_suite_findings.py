"""Kinds of statement on which PostgreSQL's regression suite has shown a difference."""

import pytest


@pytest.mark.parametrize(
    "query",
    [
        "SELECT x < y FROM t",
        "SELECT * FROM t WHERE x = y",
        "SELECT * FROM t a JOIN t b ON a.x = b.y",
        "SELECT * FROM t WHERE x NOT IN (SELECT y FROM t)",
        "SELECT * FROM t WHERE (x, y) NOT IN (SELECT y, x FROM t)",
        "SELECT x FROM t UNION ALL SELECT y FROM t ORDER BY 1",
        "SELECT lower(x || y) FROM t",
        "SELECT x LIKE y FROM t",
        "SELECT greatest(x, y) FROM t",
        "SELECT min(x || y) FROM t",
        "SELECT x || y, length(x || y) FROM t",
    ],
)
def test_conflicting_collations(oracle, query):
    oracle.execute(
        'CREATE TABLE t (x text COLLATE "C", y text COLLATE "POSIX");'
        " INSERT INTO t SELECT 'a' || n, 'b' || n FROM generate_series(1, 20) n"
    )
    oracle.assert_same_outcome(query)


def test_deleted_row_shows_its_deleter(oracle):
    oracle.execute("CREATE TABLE t AS SELECT generate_series(1, 20) AS id")
    rows = oracle.assert_same_result("DELETE FROM t RETURNING xmax = pg_current_xact_id()::xid")
    assert rows == [("t",)] * 20
