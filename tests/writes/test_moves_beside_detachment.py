"""An old snapshot moves rows beside a concurrent detachment with the outcome of heap tables."""

import pytest

from harness import wait_until
from harness.accounts import run_in_background
from harness.oracle import capture_outcome

TABLES = """
    CREATE TABLE sales (id int, month int, spare int, PRIMARY KEY (id, month))
        PARTITION BY LIST (month);
    CREATE TABLE sales_0 PARTITION OF sales FOR VALUES IN (0);
    CREATE TABLE sales_1 PARTITION OF sales FOR VALUES IN (1);
    INSERT INTO sales SELECT n, n % 2 FROM generate_series(1, 12) n;
    CREATE TABLE staged AS SELECT generate_series(1, 6) AS id"""
DETACH = "ALTER TABLE sales DETACH PARTITION sales_1 CONCURRENTLY"
READ_ROWS = "SELECT 0, id FROM sales_0 UNION ALL SELECT 1, id FROM sales_1 ORDER BY 1, 2"


def update_after_dropped_column(connect, statement):
    admin, writer, reader = connect(), connect(), connect()
    admin.execute(TABLES)
    writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    reader.execute("BEGIN; SELECT count(*) FROM sales")
    admin.execute("SET lock_timeout = '300ms'")

    def is_detachment_pending():
        capture_outcome(admin, DETACH)
        query = "SELECT inhdetachpending FROM pg_inherits WHERE inhrelid = 'sales_1'::regclass"
        return admin.execute(query).fetchone()[0]

    wait_until(is_detachment_pending)
    reader.execute("COMMIT")
    admin.execute("RESET lock_timeout; ALTER TABLE sales DROP spare")
    outcome = capture_outcome(writer, statement)
    writer.execute("COMMIT")
    return outcome.sqlstate, outcome.command_tag, admin.execute(READ_ROWS).fetchall()


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE sales SET month = 0 WHERE month = 1",
        "UPDATE sales SET month = 0 WHERE month = 1 AND random() >= 0",
        "UPDATE sales SET id = -id FROM (VALUES (2), (4)) even (number) WHERE id = number",
        """MERGE INTO sales USING staged ON sales.id = staged.id
            WHEN MATCHED THEN UPDATE SET month = 0""",
    ],
)
def test_update_sees_a_partition_with_a_dropped_column(connect, connect_reference, statement):
    expected = update_after_dropped_column(connect_reference, statement)
    assert expected[0] is None
    assert update_after_dropped_column(connect, statement) == expected


def move_into_detached_partition(connect, statement):
    """The detachment removes the partition's triggers while `statement` waits for its lock."""
    admin, writer, blocker = connect(), connect(), connect()
    admin.execute(f"""{TABLES};
        CREATE TABLE refunds (id int, month int, FOREIGN KEY (id, month) REFERENCES sales);
        INSERT INTO refunds VALUES (2, 0)""")
    writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    blocker.execute("BEGIN; LOCK sales_1 IN ACCESS SHARE MODE")

    def start_waiting(session, text):
        query = f"""SELECT count(*) FROM pg_locks WHERE NOT granted
            AND relation = 'sales_1'::regclass AND pid = {session.info.backend_pid}"""
        future = run_in_background(capture_outcome, session, text)
        wait_until(lambda: blocker.execute(query).fetchone()[0])
        return future

    detachment, update = start_waiting(admin, DETACH), start_waiting(writer, statement)
    blocker.execute("COMMIT")
    assert detachment.result().error is None
    outcome = update.result()
    writer.execute("COMMIT")
    return outcome.sqlstate, outcome.command_tag, admin.execute(READ_ROWS).fetchall()


@pytest.mark.parametrize("condition", ["id = 4", "id = 2", "id > 2"])
def test_referenced_row_moves_into_a_detached_partition(connect, connect_reference, condition):
    statement = f"UPDATE sales SET month = 1 WHERE month = 0 AND {condition}"
    expected = move_into_detached_partition(connect_reference, statement)
    assert move_into_detached_partition(connect, statement) == expected
