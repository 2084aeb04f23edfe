"""Writes to a detaching partition whose parent was altered since have PostgreSQL's outcome."""

import pytest

from harness import wait_until
from harness.oracle import capture_outcome

ALTERATIONS = {
    "control": "ALTER amount SET DEFAULT 0",
    "added_column": "ADD note int",
    "replaced_scale": "DROP amount, ADD amount numeric(14, 4)",
    "replaced_by_float": "DROP amount, ADD amount float8",
    "dropped_column": "DROP spare",
}
WRITES = {
    "insert": "INSERT INTO sales (month, amount, quantity) TABLE staged",
    "merge": """MERGE INTO sales USING staged ON false WHEN NOT MATCHED THEN
        INSERT (month, amount, quantity) VALUES (staged.month, staged.amount, staged.quantity)""",
}


def write_with_old_snapshot(connect, alteration, write):
    admin, writer, reader = connect(), connect(), connect()
    admin.execute("""CREATE TABLE sales (month int, amount numeric(12, 2), quantity int, spare int)
            PARTITION BY LIST (month);
        CREATE TABLE sales_0 PARTITION OF sales FOR VALUES IN (0);
        CREATE TABLE sales_1 PARTITION OF sales FOR VALUES IN (1);
        CREATE TABLE staged AS SELECT 1 AS month, 12.3456 AS amount, 7 AS quantity
            FROM generate_series(1, 30000);
        ANALYZE staged""")
    writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    reader.execute("BEGIN; SELECT count(*) FROM sales")
    admin.execute("SET lock_timeout = '300ms'")

    def is_detachment_pending():
        capture_outcome(admin, "ALTER TABLE sales DETACH PARTITION sales_1 CONCURRENTLY")
        query = "SELECT inhdetachpending FROM pg_inherits WHERE inhrelid = 'sales_1'::regclass"
        return admin.execute(query).fetchone()[0]

    wait_until(is_detachment_pending)
    reader.execute("COMMIT")
    admin.execute(f"RESET lock_timeout; ALTER TABLE sales {alteration}")
    insertion = capture_outcome(writer, write)
    writer.execute("COMMIT")
    totals = capture_outcome(
        admin, "SELECT count(*), min(amount), sum(amount), sum(quantity) FROM sales_1"
    )
    return insertion.sqlstate, totals.sqlstate, totals.rows


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("alteration", ALTERATIONS)
def test_write_has_the_outcome_of_heap_tables(connect, connect_reference, alteration, write):
    arguments = (ALTERATIONS[alteration], WRITES[write])
    expected = write_with_old_snapshot(connect_reference, *arguments)
    assert write_with_old_snapshot(connect, *arguments) == expected
