"""Incremental views under changing settings, types and owners."""

import uuid

import pytest
from psycopg import errors

from harness.derived_storage import is_valid

CREATE = "CREATE MATERIALIZED VIEW v WITH (mpp.incremental) AS "


def fetch_stored_view(connection):
    connection.execute("SET mpp.force_view_rewrite = on")
    plan = [line.strip() for (line,) in connection.execute("EXPLAIN TABLE v")]
    assert "Derived Tables: v" in plan
    return connection.execute("TABLE v").fetchall()


@pytest.mark.parametrize("column_type", ["float8", "bytea"])
def test_output_that_depends_on_a_setting_is_refused(connection, column_type):
    connection.execute(f"CREATE TABLE t (id integer, value {column_type})")
    with pytest.raises(errors.FeatureNotSupported, match="depends on a setting"):
        connection.execute(CREATE + "SELECT value::text FROM t GROUP BY 1")


def test_advance_after_a_time_zone_change(connection):
    connection.execute("SET TimeZone = 'UTC'; CREATE TABLE t (id integer, paid_at timestamptz)")
    connection.execute(
        CREATE + "SELECT count(*) FROM t GROUP BY date_trunc('day', paid_at, 'Europe/Paris')"
    )
    assert fetch_stored_view(connection) == []
    connection.execute("SET TimeZone = 'Asia/Tokyo'; INSERT INTO t VALUES (1, '2024-05-01')")
    connection.execute("SELECT mpp.advance_view('v')")
    assert fetch_stored_view(connection) == [(1,)]


def test_advance_after_a_new_enum_value(connection):
    connection.execute("CREATE TYPE level AS ENUM ('low', 'high')")
    connection.execute("CREATE TABLE t (id integer, level level); INSERT INTO t VALUES (1, 'high')")
    connection.execute(CREATE + "SELECT count(*) FROM t WHERE level > 'low'")
    assert fetch_stored_view(connection) == [(1,)]
    connection.execute("ALTER TYPE level ADD VALUE 'medium' AFTER 'low'")
    connection.execute("INSERT INTO t VALUES (2, 'medium')")
    connection.execute("SELECT mpp.advance_view('v')")
    assert fetch_stored_view(connection) == [(2,)]


def test_maintenance_does_not_read_the_table_of_another_owner(connection):
    role = f"reader_{uuid.uuid4().hex}"
    (schema,) = connection.execute("SELECT current_schema").fetchone()
    connection.execute(f"""
        CREATE TABLE t (id integer, value text);
        INSERT INTO t VALUES (1, '7'), (2, 'hidden');
        ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE POLICY first_row ON t USING (id = 1);
        CREATE ROLE {role};
        GRANT ALL ON SCHEMA {schema} TO {role};
        GRANT SELECT ON t TO {role};
        SET ROLE {role}""")
    # The error message of the cast would contain the hidden value.
    connection.execute(CREATE + "SELECT sum(value::integer) FROM t")
    connection.execute("REFRESH MATERIALIZED VIEW v")
    assert connection.execute("TABLE v").fetchall() == [(7,)]
    connection.execute("RESET ROLE")
    assert not is_valid(connection, "v")

    connection.execute("DELETE FROM t WHERE id = 2")
    connection.execute("ALTER MATERIALIZED VIEW v OWNER TO CURRENT_USER")
    connection.execute("SELECT mpp.advance_view('v')")
    assert is_valid(connection, "v")
    connection.execute(f"ALTER MATERIALIZED VIEW v OWNER TO {role}")
    connection.execute(f"INSERT INTO t VALUES (2, 'hidden'); SET ROLE {role}")
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match='does not own "t"'):
        connection.execute("SELECT mpp.advance_view('v')")
    connection.execute(f"RESET ROLE; DROP OWNED BY {role}; DROP ROLE {role}")


def test_time_zones_that_may_be_abbreviations_are_refused(connection):
    connection.execute("CREATE TABLE t (id integer, paid_at timestamptz, zone text)")
    for key in [
        "paid_at AT TIME ZONE 'CST'",
        "paid_at AT TIME ZONE zone",
        "date_trunc('day', paid_at, 'CST')",
        "paid_at AT TIME ZONE 'UTC' AT TIME ZONE 'CST'",
    ]:
        with pytest.raises(errors.FeatureNotSupported, match="a time zone"):
            connection.execute(CREATE + f"SELECT count(*) FROM t GROUP BY {key}")
    keys = "paid_at AT TIME ZONE 'utc', paid_at AT TIME ZONE INTERVAL '2 hours'"
    connection.execute(CREATE + f"SELECT count(*) FROM t GROUP BY {keys}")


def test_advance_despite_an_error_for_rows_that_never_coexisted(connection):
    connection.execute("CREATE TABLE a (id integer, x integer); INSERT INTO a VALUES (1, 2)")
    connection.execute("CREATE TABLE b (id integer, y integer); INSERT INTO b VALUES (1, 1)")
    connection.execute(CREATE + "SELECT sum(10 / (x - y)) FROM a JOIN b USING (id)")
    with connection.transaction():
        connection.execute("UPDATE a SET x = 1; UPDATE b SET y = 2")
    connection.execute("SELECT mpp.advance_view('v')")
    assert fetch_stored_view(connection) == [(-10,)]
