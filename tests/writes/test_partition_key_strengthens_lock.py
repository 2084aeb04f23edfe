"""A bulk UPDATE takes FOR UPDATE only in the partition whose own unique key it changes."""

import pytest

TABLES = """
    CREATE TABLE t (id int PRIMARY KEY, code int) PARTITION BY RANGE (id);
    CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (100);
    CREATE TABLE t2 PARTITION OF t DEFAULT;
    INSERT INTO t SELECT generate_series(1, 300), 0;
    ANALYZE t"""


@pytest.mark.parametrize("case", ["trigger", "heap", "without_bulk", "without_index"])
def test_key_of_another_partition_can_be_locked(connect, connect_reference, case):
    open_session = connect_reference if case == "heap" else connect
    writer, loader = open_session(), open_session()
    writer.execute(TABLES)
    if case != "without_index":
        writer.execute("CREATE UNIQUE INDEX ON t1 (id, code)")
    if case == "without_bulk":
        writer.execute("SET mpp.bulk_modification_rows = -1")
    writer.execute("BEGIN; UPDATE t SET code = code + 1")
    query = "SELECT id FROM t WHERE id IN (50, 200) ORDER BY id FOR KEY SHARE SKIP LOCKED"
    expected_rows = [(50,), (200,)] if case == "without_index" else [(200,)]
    assert loader.execute(query).fetchall() == expected_rows
