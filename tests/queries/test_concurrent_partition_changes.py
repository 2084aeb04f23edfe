"""All parts of a statement read the same partitions, while other sessions attach or detach one."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until

COLUMNS = "id int, month int, is_billed bool DEFAULT false"
PARTITIONS = f"""
    CREATE TABLE sales ({COLUMNS}) PARTITION BY LIST (month);
    CREATE TABLE january PARTITION OF sales FOR VALUES IN (1);
    CREATE TABLE february PARTITION OF sales FOR VALUES IN (2)"""
SUBPARTITIONS = f"""
    CREATE TABLE sales ({COLUMNS}) PARTITION BY RANGE (month);
    CREATE TABLE quarter PARTITION OF sales FOR VALUES FROM (1) TO (4) PARTITION BY LIST (month);
    CREATE TABLE january PARTITION OF quarter FOR VALUES IN (1);
    CREATE TABLE february PARTITION OF quarter FOR VALUES IN (2)"""
PLAIN_TABLE = f"CREATE TABLE sales ({COLUMNS})"
ATTACH = "ALTER TABLE sales ATTACH PARTITION march FOR VALUES IN (3)"
INHERIT = "ALTER TABLE march INHERIT sales"
ROWS = f"""
    INSERT INTO sales SELECT * FROM generate_series(1, 200) id, generate_series(1, 2) month;
    CREATE TABLE march ({COLUMNS});
    INSERT INTO march SELECT generate_series(1, 200), 3;
    CREATE TABLE totals (row_count bigint);
    CREATE TABLE refunds (id int) PARTITION BY LIST (id);
    CREATE TABLE all_refunds PARTITION OF refunds DEFAULT;
    CREATE FUNCTION copy_value(value bigint) RETURNS bigint LANGUAGE plpgsql
        AS 'BEGIN RETURN value; END'"""
# The guarded division makes PostgreSQL plan and run the query again.
REPEATED_QUERY = """SELECT count(CASE WHEN id <> 3 THEN share END)
    FROM (SELECT id, 100 / (id - 3) AS share FROM sales)"""


def wait_until_blocked(cluster, connection):
    query = f"SELECT pg_blocking_pids({connection.info.backend_pid})"
    wait_until(lambda: cluster.fetch_value(query))


def change_during_planning(cluster, operator, change, analyst, statement):
    """Commit `change` while the planning of `statement` waits for all_refunds."""
    with ThreadPoolExecutor(1) as executor:
        with operator.transaction():
            operator.execute("LOCK all_refunds")
            result = executor.submit(analyst.execute, statement)
            wait_until_blocked(cluster, analyst)
            operator.execute(change)
        return result.result()


@pytest.mark.parametrize(
    "statement",
    [
        """SELECT copy_value(count(*)) FROM sales UNION ALL
           SELECT copy_value(count(*)) FROM sales WHERE id NOT IN (TABLE refunds) UNION ALL
           SELECT copy_value(count(*)) FROM sales""",
        """WITH counted AS (INSERT INTO totals SELECT count(*) FROM sales RETURNING row_count),
                deleted AS (DELETE FROM sales WHERE id NOT IN (TABLE refunds) RETURNING id)
           TABLE counted UNION ALL SELECT count(*) FROM deleted""",
        """SELECT count(*) FROM sales UNION ALL
           SELECT count(*) FROM (
               SELECT FROM sales WHERE id NOT IN (TABLE refunds) FOR SHARE)""",
    ],
    ids=["subplans", "delete", "postgres_source"],
)
@pytest.mark.parametrize(
    ("tables", "change"),
    [
        (PARTITIONS, ATTACH),
        (SUBPARTITIONS, ATTACH.replace("sales", "quarter")),
        (f"{PLAIN_TABLE}; CREATE TABLE january () INHERITS (sales)", INHERIT),
        (PLAIN_TABLE, INHERIT),
    ],
    ids=["partition", "subpartition", "child", "first_child"],
)
def test_table_added_during_planning_is_in_all_subplans(
    cluster, connect, tables, change, statement
):
    operator, analyst = connect(), connect()
    operator.execute(f"{tables}; {ROWS}")
    rows = change_during_planning(cluster, operator, change, analyst, statement).fetchall()
    assert set(rows) in ({(400,)}, {(600,)})


def test_bulk_update_checks_the_key_of_a_partition_attached_during_planning(cluster, connect):
    operator, loader, updater = connect(), connect(), connect()
    operator.execute(f"{PARTITIONS}; {ROWS}; ALTER TABLE march ADD UNIQUE (id, is_billed)")
    operator.execute("INSERT INTO march VALUES (1, 3, true)")
    updater.execute("SET mpp.bulk_modification_rows = 0")
    with ThreadPoolExecutor(1) as executor:
        with loader.transaction():
            loader.execute("LOCK january")
            result = executor.submit(updater.execute, "UPDATE sales SET is_billed = true")
            wait_until_blocked(cluster, updater)
            operator.execute(ATTACH)
        with pytest.raises(psycopg.errors.UniqueViolation):
            result.result()


def test_bulk_update_changes_the_locked_rows_of_an_attached_partition(cluster, connect):
    operator, loader, updater = connect(), connect(), connect()
    operator.execute(f"{PARTITIONS}; {ROWS}")
    updater.execute("SET mpp.bulk_modification_rows = 0")
    blockers = f"SELECT pg_blocking_pids({updater.info.backend_pid})"
    with ThreadPoolExecutor(1) as executor:
        with loader.transaction():
            loader.execute("LOCK january")
            result = executor.submit(updater.execute, "UPDATE sales SET is_billed = true")
            wait_until_blocked(cluster, updater)
            operator.execute(ATTACH)
            operator.execute("BEGIN; UPDATE march SET is_billed = false WHERE id <= 10")
        wait_until(lambda: operator.info.backend_pid in cluster.fetch_value(blockers))
        operator.execute("COMMIT")
        assert result.result().rowcount == 600


def detach_during_planning(cluster, connect, statement, tables=PARTITIONS):
    """Return the cursor of `statement`, whose execution alone sees that february is detaching."""
    operator, holder, analyst = connect(), connect(), connect()
    operator.execute(f"{tables}; {ROWS}")
    parent = "sales" if tables == PARTITIONS else "quarter"
    analyst.execute("SET mpp.bulk_modification_rows = 0")
    with ThreadPoolExecutor(2) as executor:
        with holder.transaction():
            holder.execute("LOCK january")
            result = executor.submit(analyst.execute, statement)
            wait_until_blocked(cluster, analyst)
            detachment = executor.submit(
                operator.execute, f"ALTER TABLE {parent} DETACH PARTITION february CONCURRENTLY"
            )
            wait_until_blocked(cluster, operator)
        detachment.result()
        return result.result()


@pytest.mark.parametrize(
    "statement",
    [
        "TABLE sales",
        "UPDATE sales SET is_billed = true",
        "DELETE FROM sales",
        "DELETE FROM sales WHERE copy_value(400) = (SELECT count(*) FROM sales)",
    ],
    ids=["select", "update", "delete", "subplan"],
)
def test_execution_keeps_a_planned_partition_that_is_being_detached(cluster, connect, statement):
    assert detach_during_planning(cluster, connect, statement).rowcount == 400


@pytest.mark.parametrize("tables", [PARTITIONS, SUBPARTITIONS], ids=["direct", "nested"])
def test_repetition_does_not_omit_a_partition_that_is_being_detached(cluster, connect, tables):
    cursor = detach_during_planning(cluster, connect, REPEATED_QUERY, tables)
    assert cursor.fetchall() == [(398,)]


@pytest.mark.parametrize(
    ("query", "expected_count"),
    [
        (f"{REPEATED_QUERY} WHERE id IN (SELECT id FROM sales WHERE month = 2)", 398),
        (f"SELECT copy_value(({REPEATED_QUERY})) + (SELECT count(*) FROM february)", 598),
    ],
    ids=["two_references", "named_partition"],
)
def test_repetition_reads_a_partition_that_is_being_detached(
    cluster, connect, query, expected_count
):
    assert detach_during_planning(cluster, connect, query).fetchall() == [(expected_count,)]


def test_repetition_omits_a_partition_that_its_statement_omits(cluster, connect):
    operator, holder = connect(), connect()
    operator.execute(f"{PARTITIONS}; {ROWS}")
    with ThreadPoolExecutor(1) as executor, holder.transaction():
        holder.execute("LOCK sales IN ACCESS SHARE MODE")
        executor.submit(
            operator.execute, "ALTER TABLE sales DETACH PARTITION february CONCURRENTLY"
        )
        wait_until_blocked(cluster, operator)
        query = f"SELECT ({REPEATED_QUERY}) + (SELECT count(*) FROM february)"
        assert holder.execute(query).fetchall() == [(399,)]
