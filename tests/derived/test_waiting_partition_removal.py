"""A partition's removal that waits for a reader does not deadlock because of a view."""

import pytest
from psycopg import errors

from harness import wait_until
from harness.accounts import run_in_background
from harness.derived_storage import is_valid

SCHEMA = """
    CREATE TABLE t (id integer, month integer, k integer) PARTITION BY LIST (month);
    CREATE TABLE t0 PARTITION OF t FOR VALUES IN (0);
    CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1);
    CREATE TABLE t2 (LIKE t);
    INSERT INTO t SELECT i, i % 2, i % 7 FROM generate_series(1, 100) AS i"""
TOTALS = "SELECT k, count(*) FROM t GROUP BY k"
VIEW = f"CREATE MATERIALIZED VIEW v WITH (mpp.incremental) AS {TOTALS}"


@pytest.mark.parametrize("has_view", [False, True])
@pytest.mark.parametrize(
    "removal", ["TRUNCATE t0", "DROP TABLE t0", "ALTER TABLE t DETACH PARTITION t0"]
)
@pytest.mark.parametrize(
    "statement", ["ALTER TABLE t ATTACH PARTITION t2 FOR VALUES IN (2)", "ANALYZE t", "LOCK t"]
)
def test_reader_continues_beside_a_waiting_removal(cluster, connect, has_view, removal, statement):
    reader, remover = connect(), connect()
    reader.execute(SCHEMA)
    if has_view:
        reader.execute(VIEW)
    reader.execute("BEGIN; SET LOCAL deadlock_timeout = '1min'; SELECT max(id) FROM t")
    blockers = f"SELECT pg_blocking_pids({remover.info.backend_pid})"
    result = run_in_background(remover.execute, removal)
    wait_until(lambda: reader.info.backend_pid in cluster.fetch_value(blockers))
    try:
        reader.execute(statement)
    finally:
        reader.execute("COMMIT")
    result.result()
    if has_view:
        # An attachment that cannot get the lock of the view leaves it to a build.
        assert is_valid(reader, "v") or "ATTACH" in statement
        stored_rows = sorted(reader.execute("TABLE v"))
        reader.execute("SET mpp.enable_view_rewrite = off")
        assert stored_rows == sorted(reader.execute(TOTALS))


@pytest.mark.parametrize(
    "statement",
    ["TRUNCATE t0", "DROP TABLE t0", "ALTER TABLE t ATTACH PARTITION t2 FOR VALUES IN (2)"],
)
def test_lock_timeout_ends_the_first_wait(cluster, connect, statement):
    """The statement fails without going on to a second wait, which it would log."""
    holder, waiter = connect(), connect()
    holder.execute(f"{SCHEMA}; {VIEW}")
    holder.execute(f"BEGIN; LOCK {'t0' if statement == 'TRUNCATE t0' else 'ONLY t'}")
    log_length = len(cluster.coordinator.read_log())
    with pytest.raises(errors.LockNotAvailable):
        waiter.execute(f"SET lock_timeout = '200ms'; {statement}")
    assert "needs a build" not in cluster.coordinator.read_log()[log_length:]
