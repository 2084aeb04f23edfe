"""A recheck gets the statement's value of an external parameter, and computes the others itself."""

import pytest

from harness.interleaving import run_interleaving

TABLES = """
    DROP TABLE IF EXISTS entries;
    CREATE TABLE t (id int PRIMARY KEY, total int, note text);
    INSERT INTO t SELECT generate_series(1, 12), 0, '';
    CREATE TABLE entries (id int, name text);
    INSERT INTO entries SELECT n, 'entry ' || n FROM generate_series(1, 12) n"""


def run_beside_update(connect, statement, setup=TABLES):
    steps = [("other", "BEGIN; UPDATE t SET total = 1"), ("writer", statement), ("other", "COMMIT")]
    outcomes, rows = run_interleaving(connect, setup, steps)
    assert outcomes[1][1:3] == (True, None)
    return outcomes[1][4], rows


def test_initplan_that_only_rechecks_reach(connect):
    """PostgreSQL's second recheck would get the statement's unset value, a null pointer."""
    _, rows = run_beside_update(
        connect,
        """UPDATE t SET note =
            (SELECT CASE WHEN t.total > 0 THEN (SELECT max(name) FROM entries) END)""",
    )
    assert {row[2] for row in rows} == {"entry 9"}


def test_initplan_of_a_modifying_cte_runs_once(connect):
    """A second run of a subquery with LIMIT could also choose other rows."""
    _, rows = run_beside_update(
        connect,
        """WITH changed AS (UPDATE t SET total = (SELECT nextval('runs')) RETURNING id)
            SELECT FROM changed""",
        f"{TABLES}; CREATE SEQUENCE runs",
    )
    assert {row[1] for row in rows} == {1}


@pytest.mark.parametrize(
    "condition",
    [
        "id IN (SELECT id FROM entries WHERE id = n) OR total < 0",
        "(WITH c AS MATERIALIZED (SELECT n AS own_id) SELECT own_id = id FROM c)",
    ],
)
def test_locking_subquery_rechecks_with_the_current_outer_row(connect, condition):
    returned_rows, _ = run_beside_update(
        connect,
        f"""SELECT (SELECT id FROM t WHERE {condition} LIMIT 1 FOR UPDATE) = n
            FROM generate_series(1, 12) n""",
    )
    assert returned_rows == [("t",)] * 12
