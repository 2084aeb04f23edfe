"""Partitions that enter or leave the source of copies and views, without a rebuild."""

import random

import pytest
from psycopg import errors

from harness import wait_until
from harness.accounts import run_in_background
from harness.derived_storage import check_stored_rows
from harness.explain import explain, iterate_nodes

QUERIES = {
    "c": "SELECT k, n, id FROM t",
    "sums": "SELECT k, count(*), sum(n) FROM t GROUP BY k",
    "extremes": "SELECT month, min(n), max(k) FROM t GROUP BY month",
    "joined": "SELECT tier, avg(id) FROM t JOIN d USING (k) GROUP BY tier",
}
STORAGES = "SELECT array_agg(storage_oid ORDER BY object_oid) FROM mpp.derived_table_states"
INSERT = """INSERT INTO {} (id, month, k, n)
            SELECT nextval('ids'), {}, nullif(i % 7, 0), i FROM generate_series(1, 50) AS i"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2, {"mpp.view_advance_interval": "200ms"})


def create_tables(session, constraint=", PRIMARY KEY (id, month)"):
    session.execute(f"""
        CREATE SEQUENCE ids;
        CREATE TABLE d AS SELECT i AS k, i % 2 AS tier FROM generate_series(1, 6) AS i;
        CREATE TABLE t (id bigint, month integer, k integer, n numeric(9, 2) {constraint})
            PARTITION BY LIST (month) WITH (mpp.distributed_by = 'id')""")
    for month in (0, 1):
        session.execute(f"CREATE TABLE t{month} PARTITION OF t FOR VALUES IN ({month})")
        session.execute(INSERT.format("t", month))
    session.execute("CREATE INDEX c ON t USING mpp_copy (k) INCLUDE (n, id)")
    for name, query in QUERIES.items():
        if name != "c":
            session.execute(f"CREATE MATERIALIZED VIEW {name} WITH (mpp.incremental) AS {query}")


def check_answers(session, expects_use=True):
    session.execute("SET mpp.force_view_rewrite = on")
    for name, query in QUERIES.items():
        session.execute("SET mpp.enable_view_rewrite = off")
        expected_rows = sorted(session.execute(query), key=str)
        session.execute("SET mpp.enable_view_rewrite = on")
        assert sorted(session.execute(query), key=str) == expected_rows, name
        if expects_use:
            plan = explain(session, query)
            assert any(name in node.get("Derived Tables", ()) for node in iterate_nodes(plan)), plan


@pytest.mark.parametrize("constraint", [", PRIMARY KEY (id, month)", ""], ids=["key", "no_key"])
def test_random_partition_changes(connection, constraint):
    generator = random.Random(constraint)
    create_tables(connection, constraint)
    storage_oids = connection.execute(STORAGES).fetchone()
    months = [0, 1]
    for month in range(2, 10):
        write = f"""UPDATE t SET n = n + 1, k = {month % 7} WHERE id % 11 = {month};
            DELETE FROM t WHERE id % 23 = {month}; UPDATE d SET tier = {month} WHERE k = 2"""
        connection.execute(f"""
            CREATE TABLE t{month} (unused text, n numeric(9, 2), k integer, month integer, id bigint
                {constraint}) WITH (mpp.distributed_by = 'id');
            ALTER TABLE t{month} DROP unused;
            {INSERT.format(f"t{month}", month)}; {INSERT.format(f"t{month}", -1)}""")
        connection.execute(f"DELETE FROM t{month} WHERE month < 0; {write}")
        with connection.transaction():
            connection.execute(f"{INSERT.format(f't{month}', month)}; {write}")
            connection.execute(f"ALTER TABLE t ATTACH PARTITION t{month} FOR VALUES IN ({month})")
            check_answers(connection)
        months.append(month)
        connection.execute(write)
        check_answers(connection)
        old_month = months.pop(generator.randrange(len(months)))
        detach = f"ALTER TABLE t DETACH PARTITION t{old_month}"
        statements = [
            f"{write}; {detach}; DROP TABLE t{old_month}",
            f"{detach} CONCURRENTLY",
            f"DROP TABLE t{old_month}",
            f"TRUNCATE t{old_month}; {INSERT.format('t', old_month)}",
        ]
        connection.execute(f"BEGIN; {detach}; ROLLBACK")
        connection.execute(statements[month % len(statements)])
        check_answers(connection)
    assert connection.execute(STORAGES).fetchone() == storage_oids


def test_partition_of_a_partition(connection):
    create_tables(connection)
    connection.execute(f"""
        CREATE TABLE t2 (LIKE t INCLUDING CONSTRAINTS, PRIMARY KEY (id, month))
            PARTITION BY HASH (id) WITH (mpp.distributed_by = 'id');
        CREATE TABLE t2_0 PARTITION OF t2 FOR VALUES WITH (MODULUS 2, REMAINDER 0);
        CREATE TABLE t2_1 PARTITION OF t2 FOR VALUES WITH (MODULUS 2, REMAINDER 1);
        {INSERT.format("t2", 2)}""")
    storage_oids = connection.execute(STORAGES).fetchone()
    for statement in [
        "ALTER TABLE t ATTACH PARTITION t2 FOR VALUES IN (2)",
        "ALTER TABLE t2 DETACH PARTITION t2_1",
        "ALTER TABLE t2 ATTACH PARTITION t2_1 FOR VALUES WITH (MODULUS 2, REMAINDER 1)",
        "DROP TABLE t2, t1",
    ]:
        connection.execute(statement)
        check_answers(connection)
    assert connection.execute(STORAGES).fetchone() == storage_oids


@pytest.mark.parametrize(
    "statements",
    [
        # The base has the rows of month 2 twice.
        "DELETE FROM others; ALTER TABLE t ATTACH PARTITION t2 FOR VALUES IN (2)",
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; ALTER TABLE t DETACH PARTITION t1",
    ],
    ids=["duplicate_identity", "repeatable_read"],
)
def test_other_changes_cause_a_build(connection, statements):
    create_tables(connection)
    connection.execute(f"""
        CREATE TABLE others PARTITION OF t DEFAULT; {INSERT.format("t", 2)};
        CREATE TABLE t2 (LIKE t, PRIMARY KEY (id, month)) WITH (mpp.distributed_by = 'id');
        INSERT INTO t2 TABLE others""")
    storage_oids = connection.execute(STORAGES).fetchone()
    with connection.transaction():
        connection.execute(statements)
        check_answers(connection, expects_use=False)
    check_stored_rows(connection, "c", "SELECT k, n, id, month FROM t")
    check_answers(connection, expects_use=False)
    assert connection.execute(STORAGES).fetchone() != storage_oids


def test_subtraction_blocks_no_reader_or_writer(cluster, connection, connect):
    create_tables(connection)
    old_reader = connect(autocommit=False)
    old_reader.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    connection.execute("BEGIN; SELECT mpp.advance_view(name) FROM mpp.incremental_views")
    cluster.coordinator.arm_fault("derived_after_delete", "pause")
    try:
        detachment = run_in_background(connection.execute, "DROP TABLE t1; COMMIT")
        cluster.coordinator.wait_for_fault("derived_after_delete")
        other = connect()
        other.execute(INSERT.format("t", 1))
        check_answers(other)
    finally:
        cluster.coordinator.disarm_all_faults()
    detachment.result()
    check_answers(other)
    check_answers(old_reader, expects_use=False)


def test_attachment_while_a_query_is_optimized(cluster, connection, connect):
    create_tables(connection)
    connection.execute(f"""
        CREATE TABLE t2 (LIKE t, PRIMARY KEY (id, month)) WITH (mpp.distributed_by = 'id');
        {INSERT.format("t2", 2)}""")
    connection.execute("SELECT mpp.advance_view('sums')")
    query = f"{QUERIES['sums']} ORDER BY k"
    expected_rows = connection.execute(query).fetchall()
    cluster.coordinator.arm_fault("view_before_binding", "pause")
    try:
        cursor = run_in_background(connection.execute, query)
        cluster.coordinator.wait_for_fault("view_before_binding")
        connect().execute("ALTER TABLE t ATTACH PARTITION t2 FOR VALUES IN (2)")
    finally:
        cluster.coordinator.disarm_all_faults()
    assert cursor.result().fetchall() == expected_rows


def test_concurrent_detachments_do_not_deadlock(cluster, connection, connect):
    create_tables(connection)
    connection.execute("CREATE TABLE t2 PARTITION OF t DEFAULT")
    reader = connect(autocommit=False)
    reader.execute("LOCK t IN ACCESS SHARE MODE")
    detachments = [
        run_in_background(connect().execute, f"ALTER TABLE t DETACH PARTITION t{month}")
        for month in (0, 1)
    ]
    waiter_count = """SELECT count(*) FROM pg_stat_activity
                      WHERE wait_event = 'relation' AND query ~ 'DETACH'"""
    wait_until(lambda: cluster.fetch_value(waiter_count) == 2)
    reader.rollback()
    for detachment in detachments:
        detachment.result()
    check_answers(connection, expects_use=False)


def test_refused_statement_changes_nothing(connection):
    create_tables(connection)
    connection.execute("CREATE VIEW dependent AS TABLE t1")
    with pytest.raises(errors.DependentObjectsStillExist):
        connection.execute("DROP TABLE t1")
    check_answers(connection)


def test_reader_does_not_lock_a_pruned_partition(connection, connect):
    create_tables(connection)
    with connect(autocommit=False) as reader:
        reader.execute("SELECT k FROM t WHERE month = 0")
        # NOWAIT would also fail for the brief locks of view maintenance. The reader keeps its own.
        connection.execute("BEGIN; SET LOCAL lock_timeout = '60s'; LOCK t1; COMMIT")
