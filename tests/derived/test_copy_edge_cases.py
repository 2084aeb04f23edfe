"""Copies of sources with unusual keys, partitions and privileges, checked against PostgreSQL."""

import pytest
from psycopg import errors

from harness import wait_until
from harness.derived_storage import check_stored_rows, get_storage_name, is_valid
from harness.explain import explain, iterate_nodes

PARTITIONED_TABLE = """
    CREATE TABLE t (id integer PRIMARY KEY, k integer, v integer) PARTITION BY RANGE (id);
    CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (50);
    CREATE TABLE t2 PARTITION OF t DEFAULT;
    INSERT INTO t SELECT i, i % 7, i FROM generate_series(1, 100) AS i"""
CREATE_COPY = "CREATE INDEX c ON t USING mpp_copy (k) INCLUDE (v)"
COPY_ROWS = "SELECT k, v, id FROM t"


@pytest.fixture(autouse=True)
def force_rewrite(connection):
    connection.execute("SET mpp.force_view_rewrite = on")


def check_around_commit(oracle):
    """Checks the rows in the open transaction, after it, and after the background build."""
    oracle.assert_same_result(COPY_ROWS)
    oracle.execute("COMMIT")
    oracle.assert_same_result(COPY_ROWS)
    wait_until(lambda: is_valid(oracle.mpp, "c"))
    oracle.assert_same_result(COPY_ROWS)
    oracle.mpp.execute("SET mpp.enable_view_rewrite = off")
    check_stored_rows(oracle.mpp, "c", COPY_ROWS)


def test_filter_on_tableoid(oracle):
    oracle.execute(PARTITIONED_TABLE)
    oracle.mpp.execute(CREATE_COPY)
    for partition in ("t1", "t2"):
        oracle.assert_same_result(f"{COPY_ROWS} WHERE tableoid = '{partition}'::regclass")


@pytest.mark.parametrize(
    "alterations",
    [
        ["DROP v", "ADD v integer DEFAULT 77"],
        ["RENAME v TO old_v", "RENAME k TO v", "RENAME old_v TO k"],
    ],
    ids=["replaced", "swapped"],
)
def test_partition_is_reattached_with_other_columns(oracle, alterations):
    oracle.execute(PARTITIONED_TABLE)
    oracle.mpp.execute(CREATE_COPY)
    oracle.execute("BEGIN; ALTER TABLE t DETACH PARTITION t2")
    for alteration in alterations:
        oracle.execute(f"ALTER TABLE t2 {alteration}")
    oracle.execute("ALTER TABLE t ATTACH PARTITION t2 DEFAULT")
    check_around_commit(oracle)


def test_key_has_nulls_before_the_building_transaction(oracle):
    oracle.execute(
        """CREATE TABLE t (id integer UNIQUE, k integer, v integer);
           INSERT INTO t VALUES (1, 1, 1), (NULL, 1, 2), (NULL, 1, 3)"""
    )
    oracle.execute("BEGIN; UPDATE t SET id = v; ALTER TABLE t ALTER id SET NOT NULL")
    oracle.mpp.execute(CREATE_COPY)
    check_around_commit(oracle)


@pytest.mark.parametrize("statement", ["REINDEX INDEX c", "SELECT mpp.advance_view('c')"])
def test_key_is_in_two_partitions_before_the_building_transaction(oracle, statement):
    oracle.execute(PARTITIONED_TABLE)
    oracle.mpp.execute(CREATE_COPY)
    oracle.execute("CREATE TABLE t3 (id integer PRIMARY KEY, k integer, v integer)")
    oracle.execute("INSERT INTO t3 SELECT * FROM t WHERE id >= 80")
    oracle.execute(
        """BEGIN; DELETE FROM t WHERE id >= 80;
           ALTER TABLE t ATTACH PARTITION t3 FOR VALUES FROM (80) TO (200)"""
    )
    oracle.mpp.execute(statement)
    check_around_commit(oracle)


def test_own_deletions_do_not_defer_the_build(connection):
    connection.execute(PARTITIONED_TABLE)
    with connection.transaction():
        connection.execute(f"LOCK t; DELETE FROM t WHERE id >= 80; {CREATE_COPY}")
        assert is_valid(connection, "c")


def test_opaque_key_is_not_an_identity(oracle):
    oracle.execute(
        """CREATE TABLE t (id integer, digest bytea, k integer, v integer, PRIMARY KEY (id, digest))
               WITH (mpp.distributed_by = 'id');
           INSERT INTO t SELECT i % 9, i::text::bytea, i % 7, i FROM generate_series(1, 100) AS i"""
    )
    oracle.mpp.execute(CREATE_COPY)
    oracle.execute("DELETE FROM t WHERE v % 5 = 0")
    oracle.assert_same_result(COPY_ROWS)
    oracle.assert_same_result("SELECT * FROM t WHERE k = 3")
    oracle.mpp.execute("CREATE TABLE digests (digest bytea PRIMARY KEY, k integer)")
    with pytest.raises(errors.FeatureNotSupported, match="primary key of sortable types"):
        oracle.mpp.execute("CREATE INDEX ON digests USING mpp_copy (k)")


def test_storage_table_does_not_bypass_row_security(connection):
    connection.execute(PARTITIONED_TABLE)
    connection.execute(f"{CREATE_COPY}; ALTER TABLE t ENABLE ROW LEVEL SECURITY")
    storage_name = get_storage_name(connection, "c")
    connection.execute(f"ANALYZE {storage_name}")
    for relation in ("t", storage_name, "pg_stats WHERE schemaname = 'pg_mpp_derived'"):
        assert connection.execute(f"SELECT FROM {relation}").rowcount > 0
        with connection.transaction():
            connection.execute("SET LOCAL ROLE pg_read_all_data")
            assert connection.execute(f"SELECT FROM {relation}").rowcount == 0


def test_query_does_not_wait_for_a_pruned_partition(connection, connect):
    connection.execute(f"{PARTITIONED_TABLE}; {CREATE_COPY}; SET lock_timeout = '10s'")
    connect().execute("BEGIN; TRUNCATE t2")
    assert connection.execute(f"{COPY_ROWS} WHERE id BETWEEN 1 AND 9").rowcount == 9


def test_senders_limit_the_bytes_of_a_difference(start_cluster):
    """The difference is below the scan's own limit, whose error may be too late for a restart."""
    settings = {"mpp.memory_limit": "64MB", "mpp.enable_view_maintenance": "off"}
    session = start_cluster(2, settings).connect()
    session.execute(
        """CREATE TABLE wide (id integer PRIMARY KEY, k integer, v text);
           CREATE INDEX ON wide USING mpp_copy (k) INCLUDE (v); SET mpp.force_view_rewrite = on"""
    )
    for first_id, last_id, is_copy_expected in [(1, 1000, True), (1001, 6000, False)]:
        session.execute(
            f"""INSERT INTO wide SELECT i, 1, repeat(md5(i::text), 30)
                FROM generate_series({first_id}, {last_id}) AS i"""
        )
        nodes = iterate_nodes(explain(session, "TABLE wide", ", ANALYZE"))
        assert any("Derived Tables" in node for node in nodes) == is_copy_expected
        assert session.execute("TABLE wide").rowcount == last_id
