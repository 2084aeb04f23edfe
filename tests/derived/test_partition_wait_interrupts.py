"""Partition DDL that waits for a copy's lock obeys a timeout or cancel that arrives in a pause."""

import os
import signal
import time

import pytest
from psycopg import errors

from harness import wait_until
from harness.accounts import run_in_background

SCHEMA = """
    CREATE TABLE t (id integer, month integer, k integer, PRIMARY KEY (id, month))
        PARTITION BY LIST (month);
    CREATE TABLE t0 PARTITION OF t FOR VALUES IN (0);
    CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1);
    INSERT INTO t SELECT i, i % 2, i % 7 FROM generate_series(1, 100) AS i"""
TIMEOUT_SECONDS = 3


@pytest.mark.parametrize("has_copy", [False, True])
@pytest.mark.parametrize("interrupt", ["statement_timeout", "cancel"])
def test_interrupted_truncation_fails(cluster, connect, has_copy, interrupt):
    holder, waiter = connect(), connect()
    holder.execute(SCHEMA)
    if has_copy:
        holder.execute("CREATE INDEX c ON t USING mpp_copy (k)")
    holder.execute("BEGIN; LOCK t1")
    pid = waiter.info.backend_pid
    if interrupt == "statement_timeout":
        waiter.execute(f"SET statement_timeout = '{TIMEOUT_SECONDS}s'")
    result = run_in_background(waiter.execute, "TRUNCATE t1")
    blockers = f"SELECT cardinality(pg_blocking_pids({pid}))"
    wait_until(lambda: result.done() or cluster.fetch_value(blockers))
    os.kill(pid, signal.SIGSTOP)
    try:
        # The pause is the fault: it lasts until the timeout has expired.
        time.sleep(TIMEOUT_SECONDS + 1)
        if interrupt == "cancel":
            cluster.execute(f"SELECT pg_cancel_backend({pid})")
    finally:
        os.kill(pid, signal.SIGCONT)
    holder.execute("COMMIT")
    with pytest.raises(errors.QueryCanceled):
        result.result()
    assert holder.execute("SELECT count(*) FROM t1").fetchall() == [(50,)]
