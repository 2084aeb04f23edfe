"""An old snapshot reads a detaching partition of an altered parent as PostgreSQL does."""

import pytest

from harness import wait_until
from harness.oracle import capture_outcome

DROP = "DROP spare"
VIRTUAL = "DROP spare, ADD spare int GENERATED ALWAYS AS (quantity * 2) VIRTUAL"
CASES = {
    "dropped_select": (DROP, "SELECT * FROM sales WHERE id = 1"),
    "dropped_group": (DROP, "SELECT count(*) FROM (SELECT id FROM sales GROUP BY 1) ids"),
    "dropped_delete": (DROP, "DELETE FROM sales WHERE quantity = 3"),
    "virtual_sum": (VIRTUAL, "SELECT sum(spare) FROM sales WHERE month = 1"),
    "virtual_row": (VIRTUAL, "SELECT sales::text FROM sales WHERE month = 1 ORDER BY id LIMIT 2"),
}


def run_with_old_snapshot(connect, alteration, statement, is_detaching):
    admin, session, reader = connect(), connect(), connect()
    admin.execute("""CREATE TABLE sales (id int, month int, quantity int, spare int,
            PRIMARY KEY (id, month)) PARTITION BY LIST (month);
        CREATE TABLE sales_0 PARTITION OF sales FOR VALUES IN (0);
        CREATE TABLE middle PARTITION OF sales FOR VALUES IN (1, 2) PARTITION BY LIST (month);
        CREATE TABLE sales_1 PARTITION OF middle FOR VALUES IN (1);
        CREATE TABLE sales_2 PARTITION OF middle FOR VALUES IN (2);
        INSERT INTO sales SELECT n, n % 2, 3, 5 FROM generate_series(1, 12000) n;
        ANALYZE sales""")
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")

    def is_detachment_pending():
        capture_outcome(admin, "ALTER TABLE middle DETACH PARTITION sales_1 CONCURRENTLY")
        query = "SELECT inhdetachpending FROM pg_inherits WHERE inhrelid = 'sales_1'::regclass"
        return admin.execute(query).fetchone()[0]

    if is_detaching:
        reader.execute("BEGIN; SELECT count(*) FROM sales")
        admin.execute("SET lock_timeout = '300ms'")
        wait_until(is_detachment_pending)
        reader.execute("COMMIT")
    admin.execute(f"RESET lock_timeout; ALTER TABLE sales {alteration}")
    outcome = capture_outcome(session, statement)
    session.execute("ROLLBACK")
    return outcome.sqlstate, outcome.rows


@pytest.mark.parametrize("is_detaching", [True, False], ids=["trigger", "control"])
@pytest.mark.parametrize("case", CASES)
def test_statement_has_the_outcome_of_heap_tables(connect, connect_reference, case, is_detaching):
    expected = run_with_old_snapshot(connect_reference, *CASES[case], is_detaching)
    assert run_with_old_snapshot(connect, *CASES[case], is_detaching) == expected
