"""Rewrites and compaction that race with loads and scans lose no rows."""

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background

ROW_COUNT = 1000
REWRITES = [
    "ALTER TABLE t SET (mpp.distributed_by = 'value')",
    "ALTER TABLE t ALTER value TYPE numeric",
    "ALTER TABLE t ADD PRIMARY KEY (id)",
    "VACUUM FULL t",
]
LOAD = f"INSERT INTO t SELECT n, n FROM generate_series(1, {ROW_COUNT}) n"
TOTALS = "SELECT count(*), sum(value) FROM t"
EXPECTED_TOTALS = (ROW_COUNT, ROW_COUNT * (ROW_COUNT + 1) // 2)


def start_blocked_statement(cluster, connection, statement):
    pid = connection.info.backend_pid
    future = run_in_background(connection.execute, statement)
    wait_until(lambda: cluster.fetch_value(f"SELECT pg_blocking_pids({pid}) <> '{{}}'"))
    return future


@pytest.mark.parametrize("isolation_level", ["read committed", "repeatable read"])
@pytest.mark.parametrize("rewrite", REWRITES)
def test_rewrite_that_waits_for_a_load_and_a_rewrite_keeps_all_rows(
    cluster, connect, rewrite, isolation_level
):
    loader, rewriter = connect(), connect()
    loader.execute("CREATE TABLE t (id int, value int) WITH (mpp.distributed_by = 'id')")
    loader.execute(f"BEGIN; {LOAD}; ALTER TABLE t RESET (mpp.distributed_by)")
    rewriter.execute(f"SET default_transaction_isolation = '{isolation_level}'")
    future = start_blocked_statement(cluster, rewriter, rewrite)
    loader.execute("COMMIT")
    future.result()
    assert loader.execute(TOTALS).fetchone() == EXPECTED_TOTALS


def create_partitions(connection):
    connection.execute(
        f"""CREATE TABLE t (id int, value int) PARTITION BY RANGE (id);
            CREATE TABLE low PARTITION OF t FOR VALUES FROM (MINVALUE) TO (500);
            CREATE TABLE high PARTITION OF t FOR VALUES FROM (500) TO (MAXVALUE);
            {LOAD}"""
    )


@pytest.mark.parametrize("isolation_level", ["READ COMMITTED", "REPEATABLE READ"])
def test_partition_that_is_rewritten_during_a_lock_wait_never_looks_empty(
    cluster, connect, isolation_level
):
    rewriter, reader = connect(), connect()
    create_partitions(rewriter)
    rewriter.execute("BEGIN; ALTER TABLE high SET (mpp.distributed_by = 'value')")
    reader.execute(f"BEGIN ISOLATION LEVEL {isolation_level}")
    future = start_blocked_statement(cluster, reader, TOTALS)
    rewriter.execute("COMMIT")
    if isolation_level == "READ COMMITTED":
        assert future.result().fetchone() == EXPECTED_TOTALS
    else:
        assert isinstance(future.exception(), psycopg.errors.SerializationFailure)


def test_partition_that_a_paused_scan_has_not_opened_survives_compaction(connect):
    writer, reader = connect(), connect(autocommit=False)
    create_partitions(writer)
    reader.execute("SET mpp.enable_query_pushdown = off; DECLARE c CURSOR FOR SELECT value FROM t")
    rows = reader.execute("FETCH c").fetchall()
    for _ in range(3):
        writer.execute("UPDATE t SET value = 0")
    writer.execute("VACUUM t")
    rows += reader.execute("FETCH ALL c").fetchall()
    assert sorted(rows) == [(value,) for value in range(1, ROW_COUNT + 1)]
