"""The recheck of a locking subquery scans a distributed table with the current outer row.

Only the rows' new versions reach that scan. The controls have heap tables, an update that commits
before the statement, or a condition in which the old versions reach the scan too.
"""

import pytest

from harness.interleaving import run_interleaving

TABLES = """
    DROP TABLE IF EXISTS disputes;
    CREATE TABLE t (id int PRIMARY KEY, batch int, state text);
    INSERT INTO t SELECT n, n % 4, 'closed' FROM generate_series(1, 12) n;
    CREATE TABLE disputes (id int PRIMARY KEY, batch int);
    INSERT INTO disputes SELECT id, batch FROM t WHERE id <= 8;
    INSERT INTO disputes SELECT n, n FROM generate_series(100, 10000) n;
    ANALYZE t, disputes"""
IS_UNDISPUTED = "id NOT IN (SELECT id FROM disputes WHERE batch = n)"


@pytest.mark.parametrize("case", ["trigger", "heap", "earlier_commit", "reached_by_old_version"])
def test_delete_keeps_the_disputed_rows(connect, connect_reference, case):
    condition = f"state = 'closed' OR {IS_UNDISPUTED}"
    if case == "reached_by_old_version":
        condition = f"CASE WHEN {IS_UNDISPUTED} THEN true ELSE state = 'closed' END"
    update = ("other", "BEGIN; UPDATE t SET state = 'open'")
    delete = (
        "writer",
        f"""DELETE FROM t WHERE id = ANY (ARRAY(SELECT id FROM generate_series(0, 3) n,
            LATERAL (SELECT id FROM t WHERE batch = n AND ({condition}) FOR UPDATE) locked))""",
    )
    commit = ("other", "COMMIT")
    steps = [update, commit, delete] if case == "earlier_commit" else [update, delete, commit]
    _, rows = run_interleaving(connect_reference if case == "heap" else connect, TABLES, steps)
    assert [row[0] for row in rows] == list(range(1, 9))
