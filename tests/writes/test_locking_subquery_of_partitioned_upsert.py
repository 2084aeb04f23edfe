"""An upsert's locking subquery skips the rows that the upsert has already updated."""

import pytest

PARTITIONS = "PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF t DEFAULT"
ON_CONFLICT = "ON CONFLICT (id) DO UPDATE SET v = excluded.v"


def create_table(connection, partitions):
    connection.execute(f"CREATE TABLE t (id int PRIMARY KEY, v int) {partitions}")
    connection.execute("INSERT INTO t VALUES (0, 10), (1, 11)")


# The expected rows are those of a server without the extension.
@pytest.mark.parametrize("partitions", [PARTITIONS, ""], ids=["trigger", "without_partitions"])
@pytest.mark.parametrize("access_method", ["distributed", "heap"])
def test_correlated_subquery_skips_an_updated_row(
    connect, connect_reference, access_method, partitions
):
    connection = connect_reference() if access_method == "heap" else connect()
    create_table(connection, partitions)
    connection.execute(f"""
        INSERT INTO t SELECT n, (SELECT other.v FROM t other WHERE other.id = 1 - n FOR UPDATE)
        FROM generate_series(0, 1) n {ON_CONFLICT}""")
    assert connection.execute("SELECT * FROM t ORDER BY id").fetchall() == [(0, 11), (1, None)]


# Each row updates the other one, so the count does not depend on their order.
@pytest.mark.parametrize("case", ["trigger", "heap"])
def test_locking_source_skips_an_updated_row(connect, connect_reference, case):
    connection = connect_reference() if case == "heap" else connect()
    create_table(connection, "")
    upsert = f"INSERT INTO t SELECT 1 - id, v FROM t FOR UPDATE {ON_CONFLICT}"
    assert connection.execute(upsert).rowcount == 1
