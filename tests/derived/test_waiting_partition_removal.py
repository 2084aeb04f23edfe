"""A partition's removal that waits for a reader does not deadlock because of a view."""

import pytest
from psycopg import errors

from harness import wait_until
from harness.accounts import run_in_background

SCHEMA = """
    CREATE TABLE t (id integer, month integer, k integer) PARTITION BY LIST (month);
    CREATE TABLE t0 PARTITION OF t FOR VALUES IN (0);
    CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1);
    CREATE TABLE t2 (LIKE t);
    INSERT INTO t SELECT i, i % 2, i % 7 FROM generate_series(1, 100) AS i"""
VIEW = "CREATE MATERIALIZED VIEW v WITH (mpp.incremental) AS SELECT k, count(*) FROM t GROUP BY k"
DEADLOCK = pytest.mark.xfail(
    strict=True, raises=errors.DeadlockDetected, reason="the removal keeps a lock on the parent"
)


@pytest.mark.parametrize("has_view", [False, pytest.param(True, marks=DEADLOCK)])
@pytest.mark.parametrize("removal", ["TRUNCATE t0", "DROP TABLE t0"])
@pytest.mark.parametrize(
    "statement", ["ALTER TABLE t ATTACH PARTITION t2 FOR VALUES IN (2)", "ANALYZE t"]
)
def test_reader_continues_beside_a_waiting_removal(cluster, connect, has_view, removal, statement):
    reader, remover = connect(), connect()
    reader.execute(SCHEMA)
    if has_view:
        reader.execute(VIEW)
    reader.execute("BEGIN; SELECT max(id) FROM t")
    blockers = f"SELECT pg_blocking_pids({remover.info.backend_pid})"
    result = run_in_background(remover.execute, removal)
    wait_until(lambda: reader.info.backend_pid in cluster.fetch_value(blockers))
    try:
        reader.execute(statement)
    finally:
        reader.execute("COMMIT")
    result.result()
