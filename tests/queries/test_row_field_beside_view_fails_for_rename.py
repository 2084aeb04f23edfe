"""A query without a change scan neither locks the table of a row type nor fails for its DDL."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until

SCHEMA = """CREATE TABLE orders (id int, note text); INSERT INTO orders VALUES (1, 'a');
    CREATE VIEW order_rows AS SELECT orders AS data FROM orders;
    CREATE TABLE audit AS SELECT orders AS data FROM orders;
    CREATE VIEW audit_rows AS TABLE audit"""


def wait_until_blocked(cluster, connection):
    query = f"SELECT pg_blocking_pids({connection.info.backend_pid})"
    wait_until(lambda: cluster.fetch_value(query))


@pytest.mark.parametrize(
    "source", ["order_rows", "(SELECT orders AS data FROM orders) s"], ids=["view", "control"]
)
def test_field_is_read_after_a_wait_for_the_rename_of_another_column(cluster, connect, source):
    operator, reader = connect(), connect()
    operator.execute(SCHEMA)
    with ThreadPoolExecutor(1) as executor:
        with operator.transaction():
            operator.execute("ALTER TABLE orders RENAME note TO remark")
            operator.execute("ALTER TABLE orders ALTER id SET NOT NULL")
            result = executor.submit(reader.execute, f"SELECT (data).id FROM {source}")
            wait_until_blocked(cluster, reader)
        assert result.result().fetchall() == [(1,)]


@pytest.mark.parametrize("source", ["audit_rows", "audit"], ids=["view", "control"])
def test_field_of_a_stored_row_does_not_lock_the_table_of_its_type(connect, source):
    operator, reader = connect(), connect()
    operator.execute(SCHEMA)
    query = f"SELECT (data).id FROM {source}"
    reader.execute(query)
    reader.execute("SET lock_timeout = '2s'")
    with operator.transaction():
        operator.execute("TRUNCATE orders")
        assert reader.execute(query).fetchall() == [(1,)]
