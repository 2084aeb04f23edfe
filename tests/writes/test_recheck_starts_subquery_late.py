"""A subquery that only a cursor's recheck reaches has the partitions and privileges of the opening.

The controls have heap tables, or an update that commits before the cursor is declared.
"""

import pytest

from harness.interleaving import run_interleaving

TABLES = """
    DROP TABLE IF EXISTS entries, old_entries, local_entries;
    CREATE TABLE t (id int PRIMARY KEY, state text);
    INSERT INTO t SELECT generate_series(1, 3), 'closed';
    CREATE TABLE entries (id int PRIMARY KEY, batch int) PARTITION BY RANGE (id);
    CREATE TABLE old_entries PARTITION OF entries FOR VALUES FROM (0) TO (100);
    CREATE TABLE new_entries PARTITION OF entries FOR VALUES FROM (100) TO (200);
    INSERT INTO entries SELECT n, n % 4 FROM generate_series(0, 199) n;
    CREATE TABLE local_entries (LIKE entries) USING heap;
    ANALYZE t, entries, local_entries"""
CHANGES = {
    "detach": ("entries", "ALTER TABLE entries DETACH PARTITION old_entries"),
    "role": ("(TABLE entries UNION ALL TABLE local_entries) e", "SET LOCAL ROLE pg_monitor"),
}


@pytest.mark.parametrize("case", ["trigger", "heap", "earlier_commit"])
@pytest.mark.parametrize("change", CHANGES)
def test_recheck_counts_the_rows_of_the_opening(connect, connect_reference, change, case):
    source, statement = CHANGES[change]
    declaration = (
        "reader",
        f"""BEGIN; DECLARE totals CURSOR FOR SELECT id, CASE WHEN state = 'open' THEN (
            SELECT sum(row_count)
            FROM (SELECT batch, count(*) AS row_count FROM {source} GROUP BY batch) batches
            WHERE batch = t.id) END FROM t FOR UPDATE""",
    )
    update = ("other", "UPDATE t SET state = 'open'")
    steps = [update, declaration] if case == "earlier_commit" else [declaration, update]
    steps += [("reader", statement), ("reader", "FETCH ALL totals"), ("reader", "ROLLBACK")]
    outcomes, _ = run_interleaving(connect_reference if case == "heap" else connect, TABLES, steps)
    assert outcomes[3][2:] == (None, "FETCH 3", [("1", "50"), ("2", "50"), ("3", "50")])
