"""COPY FROM raises its own errors, checks its privileges, and keeps the values of a dump."""

import psycopg
import pytest


@pytest.mark.parametrize("default", ["gen_random_uuid()", "NULL"])
def test_copy_reports_duplicate_late(connection, default):
    connection.execute(f"CREATE TABLE payments (id int PRIMARY KEY, token uuid DEFAULT {default})")
    connection.execute("INSERT INTO payments (id) VALUES (1); BEGIN; SAVEPOINT batch")
    with (
        pytest.raises(psycopg.errors.UniqueViolation),
        connection.cursor().copy("COPY payments (id) FROM STDIN") as copy,
    ):
        copy.write("1\n2\n")
    connection.execute("ROLLBACK TO batch; INSERT INTO payments (id) VALUES (3); COMMIT")
    assert connection.execute("SELECT id FROM payments ORDER BY id").fetchall() == [(1,), (3,)]


def test_copy_where_needs_select_privilege(connection):
    connection.execute("CREATE TABLE payments (id int); SET ROLE pg_write_all_data")
    with (
        pytest.raises(psycopg.errors.InsufficientPrivilege),
        connection.cursor().copy("COPY payments FROM STDIN WHERE id > 0") as copy,
    ):
        copy.write("1\n")


@pytest.mark.parametrize("row_count", [1, 50_000])
def test_restore_drops_byte_order_mark(cluster, connection, row_count):
    (schema,) = connection.execute("SELECT current_schema").fetchone()
    connection.execute(
        f"CREATE TABLE carriers AS SELECT U&'\\FEFFDHL' AS code"
        f" FROM generate_series(1, {row_count})"
    )
    dump = cluster.run_client("pg_dump", "--data-only", f"--table={schema}.carriers").stdout
    connection.execute("TRUNCATE carriers")
    cluster.run_psql(dump)
    assert connection.execute("SELECT DISTINCT code FROM carriers").fetchall() == [("\ufeffDHL",)]
