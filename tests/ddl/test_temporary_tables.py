"""Temporary tables and the transient tables of a concurrent refresh are on the data nodes."""

import psycopg
import pytest

from harness import wait_until

ROWS = "SELECT n AS id, md5(n::text) AS code FROM generate_series(1, 5000) n"
ACCESS_METHOD = (
    "SELECT amname FROM pg_class c JOIN pg_am a ON a.oid = relam WHERE c.oid = 't'::regclass"
)
STORED_BYTES = "SELECT sum(stored_bytes) FROM mpp.get_storage_usage(0)"


def test_temporary_table_follows_its_transactions(oracle):
    oracle.execute(f"CREATE TEMP TABLE t AS {ROWS}")
    for statement in [
        "ALTER TABLE t ADD PRIMARY KEY (id)",
        "BEGIN READ ONLY; UPDATE t SET code = 'x' WHERE id % 3 = 0; COMMIT",
        "BEGIN; TRUNCATE t; INSERT INTO t VALUES (1); TRUNCATE t; ROLLBACK",
        "BEGIN ISOLATION LEVEL SERIALIZABLE; DELETE FROM t WHERE id % 5 = 0; COMMIT",
        "ALTER TABLE t ALTER id TYPE bigint",
        "VACUUM FULL t",
        "BEGIN; CREATE TEMP TABLE u ON COMMIT DROP AS TABLE t; TRUNCATE t, u; "
        "INSERT INTO u VALUES (7); INSERT INTO t TABLE u; COMMIT",
        "CREATE TEMP TABLE u (LIKE t) ON COMMIT DELETE ROWS; INSERT INTO u VALUES (8)",
        "INSERT INTO t TABLE u",
    ]:
        oracle.execute(statement)
        oracle.assert_same_result("TABLE t")
    assert oracle.mpp.execute(ACCESS_METHOD).fetchone() == ("mpp",)


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE UNIQUE INDEX ON t (lower(code))",
        "CREATE UNIQUE INDEX ON t (id) WHERE id > 0",
        "CREATE UNIQUE INDEX CONCURRENTLY ON t (id)",
        "ALTER TABLE t ADD PRIMARY KEY (id), ADD UNIQUE (code)",
        "ALTER TABLE t ADD EXCLUDE (id WITH =)",
        "DROP TABLE t; CREATE TEMP TABLE t (id int UNIQUE DEFERRABLE, code text);"
        f"INSERT INTO t {ROWS}",
    ],
)
def test_temporary_table_becomes_local_for_a_constraint(oracle, statement):
    oracle.execute(f"CREATE TEMP TABLE t AS {ROWS}")
    oracle.execute(statement)
    oracle.assert_same_result(ACCESS_METHOD)
    oracle.assert_same_error("INSERT INTO t SELECT * FROM t WHERE id = 9")
    oracle.assert_same_result("TABLE t")


def test_serializable_is_still_refused_for_a_permanent_table(connection):
    connection.execute(f"CREATE TEMP TABLE t AS {ROWS}; CREATE TABLE shared (id int PRIMARY KEY)")
    connection.execute("PREPARE lookup AS SELECT id FROM shared WHERE id = 1; EXECUTE lookup")
    for statement in ("EXECUTE lookup", "TABLE shared", "INSERT INTO shared SELECT id FROM t"):
        connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE t")
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="SERIALIZABLE"):
            connection.execute(statement)
        connection.execute("ROLLBACK")


def test_rows_are_removed_after_the_session_ends_or_crashes(start_cluster):
    cluster = start_cluster(2, {"autovacuum_naptime": "1s"})
    for is_crash in (False, True):
        connection = cluster.connect()
        connection.execute(f"CREATE TEMP TABLE t AS {ROWS}")
        connection.execute("CREATE TEMP TABLE u WITH (mpp.replicated) AS TABLE t")
        assert cluster.fetch_value(STORED_BYTES) > 0
        if is_crash:
            cluster.coordinator.kill()
            cluster.start()
        else:
            connection.close()
        wait_until(lambda: cluster.fetch_value(STORED_BYTES) == 0)
        assert cluster.execute("SELECT FROM pg_seclabel WHERE provider ~ 'storage'") == []


@pytest.mark.parametrize("placement", ["", "WITH (mpp.replicated)"])
def test_concurrent_refresh_does_not_disturb_a_reader(oracle, connect, placement):
    oracle.execute(
        f"""CREATE TABLE t AS {ROWS}; CREATE MATERIALIZED VIEW v {placement} AS TABLE t;
        CREATE UNIQUE INDEX ON v (id); DELETE FROM t WHERE id < 50;
        UPDATE t SET code = NULL WHERE id % 7 = 0; INSERT INTO t VALUES (-1, 'new'), (NULL, 'x')"""
    )
    reader = connect()
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    old_rows = reader.execute("TABLE v ORDER BY id").fetchall()
    oracle.assert_same_result("REFRESH MATERIALIZED VIEW CONCURRENTLY v")
    oracle.assert_same_result("TABLE v")
    assert reader.execute("TABLE v ORDER BY id").fetchall() == old_rows
    oracle.execute("INSERT INTO t VALUES (100, 'duplicate')")
    oracle.assert_same_error("REFRESH MATERIALIZED VIEW CONCURRENTLY v")
    oracle.assert_same_result("TABLE v")
