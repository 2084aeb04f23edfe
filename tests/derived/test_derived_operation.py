"""Derived tables under DDL on their sources, privileges, dumps and cluster changes."""

import pytest
from psycopg import errors

from harness import run_mppctl, wait_until
from harness.backups import restore_backup
from harness.derived_storage import check_no_orphans, get_storage_name, is_valid
from harness.explain import explain, iterate_nodes

TABLE = "CREATE TABLE t (id integer PRIMARY KEY, k integer, v varchar(9), n integer, unused text)"
PARTITIONS = """PARTITION BY RANGE (id);
    CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (50);
    CREATE TABLE t2 PARTITION OF t FOR VALUES FROM (50) TO (1000)"""
FILL = "INSERT INTO t (id, k, v, n) SELECT i, i % 7, 'v' || i, i FROM generate_series(1, 100) AS i"
QUERIES = {
    "c": "SELECT k, v, id FROM t WHERE k = 3",
    "m": "SELECT k, count(*), sum(n) FROM t GROUP BY k",
}
WRITE = "UPDATE t SET k = 3, n = n + 1 WHERE id % 10 = 0; DELETE FROM t WHERE id % 31 = 3"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(2)
    cluster.execute(
        """CREATE ROLE first_owner; CREATE ROLE second_owner; CREATE ROLE analyst;
           CREATE ROLE loader IN ROLE pg_write_all_data"""
    )
    return cluster


def create_tables(session, partitions=""):
    session.execute(f"{TABLE} {partitions}; {FILL}")
    session.execute("CREATE INDEX c ON t USING mpp_copy (k) INCLUDE (v) WITH (order_by = 'k, id')")
    session.execute(f"CREATE MATERIALIZED VIEW m WITH (mpp.incremental) AS {QUERIES['m']}")


def create_owned_tables(session):
    ((schema,),) = session.execute("SELECT current_schema")
    session.execute(f"GRANT ALL ON SCHEMA {schema} TO PUBLIC; SET ROLE first_owner")
    create_tables(session)
    session.execute("RESET ROLE")


def is_used(session, name):
    session.execute("SET mpp.force_view_rewrite = on")
    nodes = iterate_nodes(explain(session, QUERIES[name]))
    return any(name in node.get("Derived Tables", ()) for node in nodes)


def check_answers(session):
    session.execute("SET mpp.force_view_rewrite = on")
    for query in QUERIES.values():
        session.execute("SET mpp.enable_view_rewrite = off")
        expected_rows = sorted(session.execute(query), key=str)
        session.execute("SET mpp.enable_view_rewrite = on")
        assert sorted(session.execute(query), key=str) == expected_rows


def check_recovery(session):
    """Checks the answers before and after the worker has made both derived tables usable."""
    check_answers(session)
    wait_until(lambda: all(is_used(session, name) for name in QUERIES))
    session.execute(WRITE)
    check_answers(session)
    check_no_orphans(session)


def test_statements_that_need_no_rebuild(connection):
    create_tables(connection)
    storage_query = "SELECT array_agg(storage_oid ORDER BY 1) FROM mpp.derived_table_states"
    ((storage_oids,),) = connection.execute(storage_query)
    for statement in [
        "ALTER TABLE t ADD added integer DEFAULT 5",
        "ALTER TABLE t DROP unused",
        "ALTER TABLE t RENAME k TO key; ALTER TABLE t RENAME key TO k",
        "ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME TO t",
        "ALTER TABLE t ALTER k SET NOT NULL, ADD CHECK (n > 0)",
        "BEGIN; TRUNCATE t; ROLLBACK",
        "REINDEX INDEX CONCURRENTLY t_pkey",
        "VACUUM ANALYZE t",
    ]:
        connection.execute(statement)
        check_recovery(connection)
        assert sorted(connection.execute(storage_query).fetchone()[0]) == sorted(storage_oids)


@pytest.mark.parametrize(
    "partitions, statement",
    [
        ("", f"TRUNCATE t; {FILL} WHERE i > 40"),
        ("", "VACUUM FULL t"),
        ("", "ALTER TABLE t ALTER v TYPE text USING v || 'x'"),
        ("", "ALTER TABLE t ALTER v TYPE varchar(20); UPDATE t SET v = repeat('x', 20)"),
        ("", "ALTER TABLE t ALTER id TYPE bigint USING id + 5000000000"),
        ("", "ALTER TABLE t ADD random float DEFAULT random()"),
        ("", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, n)"),
        ("", "ALTER TABLE t DROP CONSTRAINT t_pkey; INSERT INTO t TABLE t"),
        ("", "ALTER TABLE t SET (mpp.replicated)"),
        ("", "ALTER TABLE t SET (mpp.distributed_by = id, mpp.order_by = n)"),
        (PARTITIONS, "TRUNCATE t"),
        (PARTITIONS, "ALTER TABLE t ALTER v TYPE varchar(20)"),
        (PARTITIONS, "BEGIN ISOLATION LEVEL REPEATABLE READ; DROP TABLE t1; COMMIT"),
    ],
    ids=lambda value: "partitioned" if value == PARTITIONS else value,
)
def test_worker_rebuilds_after_ddl(connection, partitions, statement):
    create_tables(connection, partitions)
    connection.execute(statement)
    check_recovery(connection)


def test_attached_table_with_older_rows_and_other_column_numbers(connection):
    connection.execute(
        """CREATE TABLE t3 (unused text, n int, v varchar(9), k int, id int PRIMARY KEY);
           INSERT INTO t3 VALUES ('', 5, 'old', 3, 2001)"""
    )
    create_tables(connection, PARTITIONS)
    connection.execute("BEGIN; ALTER TABLE t ATTACH PARTITION t3 DEFAULT")
    check_answers(connection)
    connection.execute("COMMIT")
    check_recovery(connection)


@pytest.mark.parametrize(
    "statement, reversal",
    [
        ("ALTER TABLE t SET UNLOGGED", "ALTER TABLE t SET LOGGED"),
        ("ALTER TABLE t SET ACCESS METHOD heap", "ALTER TABLE t SET ACCESS METHOD mpp"),
        ("CREATE TABLE child () INHERITS (t); INSERT INTO child TABLE t", "DROP TABLE child"),
        (
            "ALTER TABLE t DROP CONSTRAINT t_pkey; ALTER TABLE t RESET (mpp.distributed_by);"
            "INSERT INTO t VALUES (17, 3, 'extra', 1)",
            "DELETE FROM t WHERE v = 'extra'; ALTER TABLE t ADD PRIMARY KEY (id)",
        ),
    ],
)
def test_source_is_temporarily_unsupported(connection, statement, reversal):
    create_tables(connection)
    connection.execute(f"{statement}; {WRITE}")
    connection.execute("VACUUM ANALYZE t")
    assert not is_used(connection, "c") and not is_valid(connection, "c")
    check_answers(connection)
    connection.execute(reversal)
    check_recovery(connection)


def test_old_snapshot_outlives_the_storage_table(connection, connect):
    create_tables(connection)
    reader = connect()
    for statement in [
        "REINDEX INDEX c; REFRESH MATERIALIZED VIEW m",
        "VACUUM FULL " + ", ".join(get_storage_name(connection, name) for name in QUERIES),
    ]:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        connection.execute(WRITE)
        connection.execute(statement)
        check_answers(reader)
        reader.execute("COMMIT")


def test_drop_ignores_a_concurrent_advance(connection, connect):
    create_tables(connection)
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    connect().execute(WRITE).execute("SELECT mpp.advance_view('c')")
    connection.execute("DROP TABLE t CASCADE; COMMIT")
    check_no_orphans(connection)


@pytest.mark.parametrize(
    "statement",
    [
        "DROP INDEX c; DROP MATERIALIZED VIEW m",
        "ALTER TABLE t DROP k CASCADE",
        "DROP TABLE t CASCADE",
        "DROP SCHEMA public CASCADE",
        "DROP OWNED BY first_owner",
        "DROP EXTENSION pg_mpp CASCADE; CREATE EXTENSION pg_mpp",
        "DROP DATABASE dropped WITH (FORCE)",
    ],
)
def test_drop_releases_the_base_and_the_storage(cluster, connection, statement):
    connection.execute("CREATE TABLE probe AS SELECT 1 AS id")
    cluster.execute("DROP DATABASE IF EXISTS dropped WITH (FORCE)")
    cluster.execute("CREATE DATABASE dropped")
    session = cluster.connect(dbname="dropped")
    create_owned_tables(session)
    connection.execute("DELETE FROM probe")
    if "DATABASE" in statement:
        session = connection
    session.execute(statement)
    assert not session.execute("TABLE mpp.derived_table_states").fetchall()
    check_no_orphans(session)
    dead_rows = "SELECT sum(dead_row_count) FROM mpp.get_node_sizes('probe')"
    wait_until(lambda: connection.execute("VACUUM probe").execute(dead_rows).fetchone() == (0,))


def test_template_with_a_derived_table_is_refused(cluster):
    cluster.execute("CREATE DATABASE original")
    with cluster.connect(dbname="original") as session:
        session.execute(f"{TABLE} PARTITION BY RANGE (id); CREATE INDEX ON t USING mpp_copy (k)")
    with pytest.raises(errors.FeatureNotSupported):
        cluster.execute("CREATE DATABASE duplicate TEMPLATE original")
    cluster.execute("DROP DATABASE original")


def test_users_cannot_access_storage_tables(connection):
    connection.execute("ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO analyst")
    create_owned_tables(connection)
    connection.execute(
        "REINDEX INDEX c; ALTER DEFAULT PRIVILEGES REVOKE ALL ON TABLES FROM analyst"
    )
    for storage in [get_storage_name(connection, name) for name in QUERIES]:
        connection.execute(f"RESET ROLE; ANALYZE {storage}")
        for role in ("first_owner", "analyst", "loader"):
            connection.execute(f"SET ROLE {role}")
            for statement in [
                f"TABLE {storage}",
                f"SELECT * FROM mpp.get_changes(NULL::{storage}, 'base')",
                f"INSERT INTO {storage} DEFAULT VALUES",
                f"INSERT INTO {storage} SELECT generate_series(1, 9)",
                f"DELETE FROM {storage}",
                f"TRUNCATE {storage}",
                f"DROP TABLE {storage}",
                "DELETE FROM mpp.derived_table_states",
            ]:
                with pytest.raises(errors.InsufficientPrivilege):
                    connection.execute(statement)
            for direction in ("FROM STDIN", "TO STDOUT"):
                copy = connection.cursor().copy(f"COPY {storage} {direction}")
                with pytest.raises(errors.InsufficientPrivilege), copy:
                    pass
            statistics = "SELECT FROM pg_stats WHERE schemaname = 'pg_mpp_derived'"
            assert connection.execute(statistics).rowcount == 0


def test_only_the_owner_changes_a_copy(connection):
    create_owned_tables(connection)
    connection.execute("GRANT SELECT ON t TO analyst; SET ROLE analyst")
    for statement in [
        "CREATE INDEX ON t USING mpp_copy (v)",
        "CREATE INDEX CONCURRENTLY ON t USING mpp_copy (v)",
        "REINDEX INDEX c",
        "DROP INDEX CONCURRENTLY c",
    ]:
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute(statement)
    assert is_used(connection, "c") and is_used(connection, "m")
    check_answers(connection)


def test_row_security_applies(connection):
    create_owned_tables(connection)
    connection.execute(
        """ALTER TABLE t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
           CREATE POLICY low ON t USING (id < 10); GRANT SELECT ON t TO analyst;
           SET ROLE first_owner; REINDEX INDEX c"""
    )
    for role in ("first_owner", "analyst"):
        connection.execute(f"SET ROLE {role}")
        check_answers(connection)
        assert connection.execute(QUERIES["c"]).fetchall() == [(3, "v3", 3)]
    connection.execute("RESET ROLE")
    assert is_used(connection, "c")
    check_answers(connection)


def test_view_is_matched_only_while_its_owner_owns_the_source(connection):
    create_owned_tables(connection)
    connection.execute("ALTER TABLE t OWNER TO second_owner")
    assert is_used(connection, "c") and not is_used(connection, "m")
    connection.execute("REASSIGN OWNED BY first_owner TO second_owner")
    check_recovery(connection)


@pytest.mark.parametrize("partitions", ["", PARTITIONS], ids=["plain", "partitioned"])
def test_dump_and_restore(cluster, tmp_path, partitions):
    cluster.execute("CREATE DATABASE dumped")
    with cluster.connect(dbname="dumped") as session:
        create_tables(session, partitions)
        session.execute(WRITE)
        expected_rows = sorted(session.execute("TABLE m"))
    script = cluster.run_client("pg_dump", "dumped").stdout
    cluster.run_client("pg_dump", "-Fc", "--statistics", "-f", tmp_path / "dump", "dumped")
    cluster.execute("DROP DATABASE dumped")
    assert "pg_mpp_derived" not in script and "derived_table_states" not in script
    for option in ("--single-transaction", "--jobs=4"):
        cluster.execute("CREATE DATABASE restored")
        cluster.run_client("pg_restore", option, "-d", "restored", tmp_path / "dump")
        with cluster.connect(dbname="restored") as session:
            assert sorted(session.execute("TABLE m")) == expected_rows
            check_recovery(session)
        cluster.execute("DROP DATABASE restored")


def test_bases_survive_resize_backup_and_promotion(start_cluster, tmp_path):
    cluster = start_cluster(2, has_mirrors=True, max_node_count=3)

    def check_without_rebuild(session):
        assert all(is_used(session, name) for name in QUERIES)
        check_recovery(session)

    create_tables(cluster.connect())
    cluster.execute(WRITE)
    cluster.resize(3)
    check_without_rebuild(cluster.connect())
    run_mppctl("backup", "--dir", cluster.directory, "--to", tmp_path / "backup")
    with restore_backup(tmp_path / "backup", tmp_path / "restored") as restored:
        check_without_rebuild(restored.connect())
    standby = cluster.add_standby()
    check_without_rebuild(cluster.connect())
    run_mppctl("promote", "--dir", cluster.directory)
    check_without_rebuild(cluster.connect(standby))
