"""DDL on distributed tables: placement, keys, rewrites and what is refused."""

import psycopg
import pytest

from harness import wait_until


def get_placement(connection, table):
    query = "SELECT placement, distributed_by, order_by FROM mpp.tables WHERE table_name = "
    return connection.execute(f"{query} '{table}'::regclass").fetchone()


def get_node_row_counts(connection, table):
    query = f"SELECT row_count FROM mpp.table_sizes WHERE table_name = '{table}'::regclass"
    return [row_count for (row_count,) in connection.execute(query)]


def assert_same_outcomes(oracle, table, statements):
    for statement in statements:
        oracle.assert_same_outcome(statement)
        oracle.assert_same_outcome(f"TABLE {table}")


@pytest.mark.parametrize(
    ("definition", "expected"),
    [
        ("t (a int, b int)", ("round-robin", None, None)),
        ("t (a int, b int, PRIMARY KEY (b, a))", ("hash", ["b", "a"], None)),
        ("t (a int, b int UNIQUE, PRIMARY KEY (a, b))", ("hash", ["b"], None)),
        ("t (a int UNIQUE, b int UNIQUE) WITH (mpp.replicated)", ("replicated", None, None)),
        (
            """t (a int, "B" int) WITH (mpp.distributed_by = '"B", A', mpp.order_by = a)""",
            ("hash", ["B", "a"], ["a"]),
        ),
        ("t WITH (mpp.distributed_by = 'a') AS SELECT 1 AS a", ("hash", ["a"], None)),
        ("t (a int PRIMARY KEY) USING heap", None),
        ("pg_temp.t (a int PRIMARY KEY)", ("hash", ["a"], None)),
        ("pg_temp.t (a int PRIMARY KEY) ON COMMIT DELETE ROWS", None),
    ],
)
def test_placement_follows_the_definition(connection, definition, expected):
    connection.execute(f"CREATE TABLE {definition}")
    assert get_placement(connection, "t") == expected


@pytest.mark.parametrize(
    ("statement", "sqlstate"),
    [
        ("CREATE TABLE u (a int) WITH (mpp.distribute_by = 'a')", "22023"),
        ("CREATE TABLE u (a int) WITH (mpp.distributed_by = 'b')", "42703"),
        ("CREATE TABLE u (a int) WITH (mpp.distributed_by = '')", "22023"),
        ("CREATE TABLE u (a int) WITH (mpp.order_by = 'a, a')", "42701"),
        ("CREATE TABLE u (a int) WITH (mpp.distributed_by = 'a', mpp.replicated)", "22023"),
        ("CREATE TABLE u (a int) USING heap WITH (mpp.replicated)", "42809"),
        ("CREATE TABLE u (a jsonb) WITH (mpp.distributed_by = 'a')", "0A000"),
        ("CREATE TEMP TABLE u (a int) WITH (mpp.replicated) ON COMMIT DELETE ROWS", "0A000"),
        ("CREATE TABLE u (a int PRIMARY KEY, b int UNIQUE)", "0A000"),
        ("CREATE TABLE u (a int PRIMARY KEY DEFERRABLE)", "0A000"),
        ("CREATE TABLE u (a int4range, EXCLUDE USING gist (a WITH &&))", "0A000"),
        ("CREATE UNIQUE INDEX ON t (a, abs(b))", "0A000"),
        ("CREATE UNIQUE INDEX ON t (a) WHERE b > 0", "0A000"),
        ("CREATE UNIQUE INDEX CONCURRENTLY ON t (a, b)", "0A000"),
        ("ALTER TABLE t SET (mpp.distributed_by = 'b')", "0A000"),
        ("SECURITY LABEL FOR mpp ON COLUMN t.b IS 'distributed_by=2'", "0A000"),
        ("SECURITY LABEL FOR mpp ON TABLE t IS 'everywhere'", "22023"),
        ("CLUSTER t USING t_pkey", "0A000"),
    ],
)
def test_refusal_changes_nothing(connection, statement, sqlstate):
    connection.execute("CREATE TABLE t (a int PRIMARY KEY, b int); INSERT INTO t VALUES (1, 2)")
    with pytest.raises(psycopg.Error) as error:
        connection.execute(statement)
    assert error.value.sqlstate == sqlstate
    assert error.value.diag.message_hint or sqlstate.startswith("427")
    assert connection.execute("SELECT *, to_regclass('u') FROM t").fetchall() == [(1, 2, None)]
    assert get_placement(connection, "t") == ("hash", ["a"], None)


def test_changing_the_placement_moves_the_rows(connection):
    connection.execute("CREATE TABLE t AS SELECT n AS a, 7 AS b FROM generate_series(1, 300) n")
    for change, expected_counts in [
        ("SET (mpp.replicated)", [300, 300, 300]),
        ("SET (mpp.distributed_by = 'b', mpp.order_by = 'a')", [0, 0, 300]),
        ("RESET (mpp.distributed_by)", [100, 100, 100]),
    ]:
        connection.execute(f"ALTER TABLE t {change}")
        wait_until(lambda c=expected_counts: sorted(get_node_row_counts(connection, "t")) == c)
        assert connection.execute("SELECT sum(a) FROM t WHERE b = 7").fetchone() == (45150,)


def test_adding_a_key_validates_existing_rows(oracle):
    oracle.execute("CREATE TABLE t AS SELECT n % 100 AS a, n AS b FROM generate_series(1, 101) n")
    assert_same_outcomes(
        oracle,
        "t",
        [
            "ALTER TABLE t ADD PRIMARY KEY (a)",
            "DELETE FROM t WHERE b = 101",
            "CREATE UNIQUE INDEX t_a ON t (a)",
            "ALTER TABLE t ADD PRIMARY KEY USING INDEX t_a",
            "INSERT INTO t VALUES (5)",
            "REINDEX TABLE t",
            "REINDEX TABLE CONCURRENTLY t",
            "INSERT INTO t VALUES (6)",
            "ALTER TABLE t ALTER a TYPE numeric USING a / 2",
            "ALTER TABLE t ALTER a TYPE text",
            "INSERT INTO t VALUES ('7')",
            "ALTER TABLE t DROP CONSTRAINT t_a",
            "INSERT INTO t VALUES ('7', 1000)",
            "ALTER TABLE t ADD UNIQUE (b)",
            "INSERT INTO t VALUES ('8', 1000)",
            "SELECT * FROM t WHERE b = 50",
        ],
    )


def test_column_changes(oracle):
    oracle.execute(
        "CREATE TABLE t (a int, b int, c varchar(5)) WITH (mpp.distributed_by = 'a, b');"
        "INSERT INTO t SELECT n, n, n FROM generate_series(1, 50) n"
    )
    assert_same_outcomes(
        oracle,
        "t",
        [
            "ALTER TABLE t ADD d numeric DEFAULT 1.50, ADD e int[] DEFAULT '{1}'",
            "ALTER TABLE t ADD f int GENERATED ALWAYS AS (a * 2) STORED",
            "ALTER TABLE t ADD g int GENERATED ALWAYS AS (a * 3), ADD h int DEFAULT 4",
            "ALTER TABLE t ALTER g TYPE float8",
            "ALTER TABLE t ALTER b TYPE oid, ALTER c TYPE text",
            "ALTER TABLE t ALTER c TYPE bpchar",
            "ALTER TABLE t RENAME a TO z",
            "UPDATE t SET z = z + 1",
            "ALTER TABLE t ADD CHECK (z < 50)",
            "ALTER TABLE t DROP b",
            "SELECT * FROM t WHERE z = 9",
            "INSERT INTO t (z) VALUES (9)",
            "ALTER TABLE t ALTER c SET NOT NULL",
            "VACUUM FULL t",
            "ALTER TABLE t SET UNLOGGED",
            "TRUNCATE t",
            "ALTER TABLE t ADD i int GENERATED ALWAYS AS IDENTITY PRIMARY KEY",
            "INSERT INTO t (z) VALUES (1), (2)",
        ],
    )


def test_like_including_all_copies_the_placement(connection):
    connection.execute(
        "CREATE TABLE t (a int, b int) WITH (mpp.distributed_by = 'b', mpp.order_by = 'a');"
        "CREATE TABLE u (c int, LIKE t INCLUDING ALL); CREATE TABLE v (LIKE t)"
    )
    assert get_placement(connection, "u") == ("hash", ["b"], ["a"])
    assert get_placement(connection, "v") == ("round-robin", None, None)


def test_storage_ids_survive_a_coordinator_crash(start_cluster):
    cluster = start_cluster(2)
    cluster.run_psql(
        """
        SET allow_in_place_tablespaces = on;
        CREATE TABLESPACE other LOCATION '';
        CREATE TABLE moved AS SELECT 1 AS a;
        ALTER TABLE moved SET TABLESPACE other;
        CREATE UNLOGGED TABLE unlogged AS SELECT 2 AS a;
        BEGIN;
        CREATE TABLE truncated AS SELECT 0 AS a;
        TRUNCATE truncated;
        INSERT INTO truncated VALUES (3);
        COMMIT;
        """
    )
    cluster.coordinator.kill()
    cluster.start(cluster.coordinator)
    cluster.wait_until_available()
    query = "TABLE moved UNION ALL TABLE unlogged UNION ALL TABLE truncated ORDER BY 1"
    assert cluster.execute(query) == [(1,), (2,), (3,)]


def test_changing_the_access_method_keeps_keys(connection):
    connection.execute("CREATE TABLE t (a int PRIMARY KEY) USING heap")
    connection.execute("INSERT INTO t SELECT generate_series(1, 50)")
    for key, access_method in [(51, "mpp"), (52, "heap"), (53, "mpp")]:
        connection.execute(f"ALTER TABLE t SET ACCESS METHOD {access_method}")
        connection.execute(f"INSERT INTO t VALUES ({key})")
        for duplicate in [7, key]:
            with pytest.raises(psycopg.errors.UniqueViolation):
                connection.execute(f"INSERT INTO t VALUES ({duplicate})")
        assert connection.execute("SELECT count(*) FROM t").fetchone() == (key,)
    assert get_placement(connection, "t") == ("hash", ["a"], None)


def test_partitions_inherit_the_placement(oracle):
    oracle.execute(
        "CREATE TABLE t (a int, b int, PRIMARY KEY (a, b)) PARTITION BY RANGE (b)"
        " WITH (mpp.distributed_by = 'a');"
        "CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (50);"
        "CREATE TABLE high (b int NOT NULL, a int NOT NULL)"
    )
    assert get_placement(oracle.mpp, "low") == ("hash", ["a"], None)
    assert_same_outcomes(
        oracle,
        "t",
        [
            "INSERT INTO high VALUES (60, 1)",
            "ALTER TABLE t ATTACH PARTITION high FOR VALUES FROM (50) TO (200)",
            "INSERT INTO t SELECT n, n FROM generate_series(1, 99) n",
            "INSERT INTO t VALUES (1, 60)",
            "UPDATE t SET b = b + 20 WHERE a % 2 = 0 RETURNING *",
            "INSERT INTO t VALUES (1, 1), (1, 60), (1, 61) ON CONFLICT DO NOTHING",
            "DELETE FROM t WHERE a % 3 = 0",
            "ANALYZE t",
            "ALTER TABLE t DETACH PARTITION low",
        ],
    )


def test_materialized_views(oracle):
    oracle.execute("CREATE TABLE t AS SELECT generate_series(1, 30) AS a")
    assert_same_outcomes(
        oracle,
        "v",
        [
            "CREATE MATERIALIZED VIEW v AS SELECT a % 7 AS k, sum(a) FROM t GROUP BY 1",
            "CREATE UNIQUE INDEX ON v (k)",
            "DELETE FROM t WHERE a % 7 = 1 OR a = 2",
            "REFRESH MATERIALIZED VIEW CONCURRENTLY v",
            "INSERT INTO t VALUES (1)",
            "REFRESH MATERIALIZED VIEW v",
            "REFRESH MATERIALIZED VIEW v WITH NO DATA",
        ],
    )


def test_plain_indexes_stay_empty_and_are_never_read(oracle):
    oracle.execute(
        "CREATE TABLE t AS SELECT n AS a, ARRAY[n] AS b FROM generate_series(1, 5000) n;"
        "CREATE INDEX t_a ON t (a); CREATE INDEX ON t USING gin (b);"
        "CREATE INDEX ON t USING brin (a); INSERT INTO t SELECT * FROM t;"
        "SET enable_seqscan = off; ANALYZE t"
    )
    oracle.execute("CREATE INDEX CONCURRENTLY ON t USING hash (a)")
    oracle.assert_same_result("DELETE FROM t WHERE a = 5 OR b @> '{7}' RETURNING *")
    oracle.assert_same_result("SELECT min(a), max(a) FROM t WHERE a > 4990")
    assert oracle.mpp.execute("SELECT pg_relation_size('t_a')").fetchone() == (8192,)


def test_analyze_samples_all_nodes(connection):
    connection.execute(
        "CREATE TABLE t WITH (mpp.distributed_by = 'a') AS"
        " SELECT n % 10 AS a FROM generate_series(1, 50000) n"
    )
    connection.execute("SET default_statistics_target = 10; ANALYZE t")
    assert connection.execute(
        "SELECT reltuples, n_distinct FROM pg_class, pg_stats WHERE oid = 't'::regclass"
        " AND schemaname = current_schema AND tablename = 't'"
    ).fetchone() == (50000, 10)
    sample = "SELECT count(*) FROM t TABLESAMPLE BERNOULLI (10) REPEATABLE (1)"
    assert connection.execute(sample).fetchone() == connection.execute(sample).fetchone()
    assert 4500 < connection.execute(sample).fetchone()[0] < 5500


def test_analyze_counts_the_rows_of_its_transaction(connection):
    connection.execute("CREATE TABLE t AS SELECT generate_series(1, 10000) AS a")
    with connection.transaction():
        connection.execute("INSERT INTO t SELECT a FROM t, generate_series(1, 4)")
        connection.execute("SET LOCAL default_statistics_target = 10; ANALYZE t")
        query = "SELECT reltuples FROM pg_class WHERE oid = 't'::regclass"
        assert connection.execute(query).fetchone() == (50000,)


@pytest.mark.parametrize(
    "changes",
    [
        "INSERT INTO t TABLE t; SAVEPOINT s; TRUNCATE t;"
        " INSERT INTO t SELECT generate_series(1, 10000)",
        "DELETE FROM t WHERE a > 10000",
        "INSERT INTO t TABLE t; ALTER TABLE t ALTER a TYPE text",
        "DELETE FROM t WHERE ctid IN (SELECT ctid FROM t LIMIT 5)",
        "ALTER TABLE t ADD PRIMARY KEY (a)",
        "SET LOCAL track_counts = off; INSERT INTO t TABLE t",
        "ALTER TABLE t SET (mpp.replicated); DELETE FROM t WHERE a > 100",
    ],
    ids=[
        "truncate_in_savepoint",
        "delete",
        "rewrite",
        "row_path",
        "key",
        "no_counts",
        "replicated",
    ],
)
def test_analyze_counts_rows_after_uncommitted_changes(connection, changes):
    connection.execute("CREATE TABLE t AS SELECT generate_series(1, 20000) AS a")
    with connection.transaction():
        connection.execute(f"{changes}; SET LOCAL default_statistics_target = 10; ANALYZE t")
        query = "SELECT reltuples FROM pg_class WHERE oid = 't'::regclass"
        expected = connection.execute("SELECT count(*) FROM t").fetchone()
        assert connection.execute(query).fetchone() == expected


def test_statistics_refresh_automatically(start_cluster):
    cluster = start_cluster(2, {"autovacuum_naptime": "1s"})
    cluster.execute("CREATE TABLE t AS SELECT generate_series(1, 1000) AS a")
    query = "SELECT reltuples FROM pg_class WHERE relname = 't'"
    wait_until(lambda: cluster.fetch_value(query) == 1000)


def test_only_the_owner_changes_the_placement(connection):
    connection.execute("CREATE TABLE t (a int)")
    with connection.transaction(force_rollback=True):
        connection.execute("CREATE ROLE analyst IN ROLE pg_read_all_data; SET ROLE analyst")
        for statement in [
            "ALTER TABLE t SET (mpp.replicated)",
            "SECURITY LABEL FOR mpp ON TABLE t IS 'replicated'",
            "INSERT INTO t VALUES (1)",
        ]:
            with pytest.raises(psycopg.errors.InsufficientPrivilege), connection.transaction():
                connection.execute(statement)


@pytest.mark.parametrize(
    ("old_type", "new_type", "value"),
    [
        ("timestamp", "timestamptz", "2024-01-01 12:00"),
        ("timestamptz", "timestamp", "2024-01-01 12:00+00"),
        ("int", "oid", "7"),
        ("text", "bpchar", "a  "),
        ("int", "bigint", "7"),
    ],
)
def test_attribute_type_change_keeps_typed_tables_readable(oracle, old_type, new_type, value):
    oracle.execute(
        f"""SET TimeZone = 'UTC'; CREATE TYPE pair AS (id int, unused int, v {old_type});
        CREATE TABLE plain OF pair (PRIMARY KEY (id)); CREATE TABLE child () INHERITS (plain);
        CREATE TABLE parted OF pair PARTITION BY LIST (id);
        CREATE TABLE leaf PARTITION OF parted DEFAULT; CREATE TABLE local OF pair USING heap"""
    )
    tables = ["plain", "child", "parted", "local"]
    for table in tables:
        oracle.execute(f"INSERT INTO {table} VALUES (1, 0, '{value}'), (2, 0, NULL)")
    oracle.assert_same_error(f"ALTER TYPE pair ALTER ATTRIBUTE v TYPE {new_type}")
    oracle.execute(
        f"""ALTER TYPE pair DROP ATTRIBUTE unused CASCADE, ADD ATTRIBUTE note text CASCADE,
        ALTER ATTRIBUTE v TYPE {new_type} CASCADE"""
    )
    for table in tables:
        oracle.assert_same_result(f"SELECT *, v = '{value}' FROM {table}")
    oracle.assert_same_result("SELECT relname FROM pg_class WHERE reloftype = 'pair'::regtype")


@pytest.mark.parametrize(
    "change", ["SET (mpp.replicated)", "SET (mpp.order_by = 'id')", "RESET (mpp.distributed_by)"]
)
def test_placement_change_needs_ownership_of_each_partition(connection, change):
    (schema,) = connection.execute("SELECT current_schema()").fetchone()
    with connection.transaction(force_rollback=True):
        connection.execute(
            f"""CREATE ROLE parent_owner; GRANT USAGE ON SCHEMA {schema} TO parent_owner;
            CREATE TABLE events (id int) PARTITION BY RANGE (id) WITH (mpp.distributed_by = 'id');
            CREATE TABLE middle PARTITION OF events DEFAULT PARTITION BY RANGE (id);
            CREATE TABLE leaf PARTITION OF middle DEFAULT;
            ALTER TABLE events OWNER TO parent_owner; ALTER TABLE middle OWNER TO parent_owner;
            SET LOCAL ROLE parent_owner"""
        )
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="owner of table leaf"):
            connection.execute(f"ALTER TABLE events {change}")


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE events SET (mpp.replicated)",
        "SECURITY LABEL FOR mpp ON TABLE leaf IS 'replicated'",
    ],
)
def test_placement_change_is_refused_while_a_cursor_reads_the_table(connection, statement):
    with connection.transaction(force_rollback=True):
        connection.execute(
            """CREATE TABLE events (id int) PARTITION BY RANGE (id);
            CREATE TABLE leaf PARTITION OF events DEFAULT; DECLARE c CURSOR FOR TABLE leaf"""
        )
        with pytest.raises(psycopg.errors.ObjectInUse):
            connection.execute(statement)
