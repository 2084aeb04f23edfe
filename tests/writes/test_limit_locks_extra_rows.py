"""A locking query with LIMIT locks only the rows that it returns, also beside a heap partition."""

import pytest

TABLES = """
    CREATE TABLE t (id int PRIMARY KEY, total int) PARTITION BY RANGE (id);
    CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (9) {};
    CREATE TABLE t2 PARTITION OF t DEFAULT;
    INSERT INTO t SELECT generate_series(1, 30), 0"""


@pytest.mark.parametrize("case", ["trigger", "heap", "without_heap_partition"])
def test_only_returned_rows_are_locked(connect, connect_reference, case):
    open_session = connect_reference if case == "heap" else connect
    holder, worker, probe = open_session(), open_session(), open_session()
    holder.execute(TABLES.format("" if case == "without_heap_partition" else "USING heap"))
    holder.execute("BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE")
    worker.execute("BEGIN")
    query = "SELECT id FROM t ORDER BY id LIMIT {} FOR UPDATE SKIP LOCKED"
    assert worker.execute(query.format(10)).fetchall() == [(n,) for n in range(2, 12)]
    assert probe.execute(query.format(30)).fetchall() == [(n,) for n in range(12, 31)]
