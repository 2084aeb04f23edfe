"""No object, reader or role delays the maintenance of another object without a limit."""

import pytest

from harness import wait_until
from harness.derived_storage import (
    check_no_orphans,
    check_stored_rows,
    get_storage_name,
    is_valid,
    list_read_derived_tables,
)
from harness.explain import explain, iterate_nodes

TOTALS = "SELECT k, count(*) FROM {} GROUP BY k"
BUILDERS = "FROM pg_stat_activity WHERE backend_type = 'pg_mpp view builder'"
BLOCKED_BUILDER_COUNT = f"SELECT count(*) {BUILDERS} AND wait_event = 'relation'"
MAX_BUILDER_COUNT = 4


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2, {"mpp.view_advance_interval": "1h"})


def create_view(session, table, row_count=100):
    session.execute(f"""
        CREATE TABLE {table} (id integer PRIMARY KEY, k integer);
        INSERT INTO {table} SELECT i, i % 10 FROM generate_series(1, {row_count}) AS i""")
    session.execute(f"""ANALYZE {table};
        CREATE MATERIALIZED VIEW {table}_totals WITH (mpp.incremental) AS {TOTALS.format(table)}""")


def write_rows(session, statement):
    session.execute(f"{statement}; SELECT pg_stat_force_next_flush()")


def insert_groups(session, table):
    """Makes an advance and a fold due."""
    rows = f"SELECT (SELECT max(id) FROM {table}) + i, i FROM generate_series(1, 3000) AS i"
    write_rows(session, f"INSERT INTO {table} {rows}")


def wait_for_advance(session, name):
    query = "SELECT pending_rows = 0 FROM mpp.incremental_views WHERE name = %s::regclass"
    wait_until(lambda: session.execute(query, [name]).fetchone()[0])


def block_tasks(blocker, name):
    """An advance waits for this lock, as it would for a slow expression."""
    blocker.execute(f"LOCK {get_storage_name(blocker, name)} IN SHARE MODE")


def test_slow_tasks_and_queued_fold_stop_no_advance(cluster, connection, connect):
    slow_tables = [f"slow{index}" for index in range(MAX_BUILDER_COUNT)]
    for table in [*slow_tables, "t"]:
        create_view(connection, table)
    with connect(autocommit=False) as blocker:
        for table in slow_tables:
            block_tasks(blocker, f"{table}_totals")
            insert_groups(connection, table)
        wait_until(lambda: cluster.fetch_value(BLOCKED_BUILDER_COUNT) == MAX_BUILDER_COUNT)
        oldest_task = f"SELECT min(xact_start) {BUILDERS}"
        start_time = cluster.fetch_value(oldest_task)
        for _ in range(3):
            insert_groups(connection, "t")
            wait_for_advance(connection, "t_totals")
        assert cluster.fetch_value(oldest_task) == start_time
    for table in slow_tables:
        wait_for_advance(connection, f"{table}_totals")
    storage = get_storage_name(connection, "t_totals")
    wait_until(lambda: cluster.fetch_value(f"SELECT count(*) FROM {storage}") == 3001)


def test_terminated_builder_releases_its_task(cluster, connection, connect):
    create_view(connection, "t")
    with connect(autocommit=False) as blocker:
        block_tasks(blocker, "t_totals")
        insert_groups(connection, "t")
        wait_until(lambda: cluster.fetch_value(BLOCKED_BUILDER_COUNT))
        cluster.execute(f"SELECT pg_terminate_backend(pid, 60000) {BUILDERS}")
    wait_for_advance(connection, "t_totals")


def test_plans_follow_the_backlog_during_an_advance(cluster, connection, connect):
    create_view(connection, "t", 200_000)
    connection.execute("CREATE INDEX c ON t USING mpp_copy (k)")
    query = TOTALS.format("t")
    assert list_read_derived_tables(connection, query) == ["t_totals"]

    def estimate_changed_rows():
        nodes = iterate_nodes(explain(connection, "SELECT id FROM t WHERE k = 3"))
        return sum(node["Plan Rows"] for node in nodes if node["Node Type"] == "Change Scan")

    with connect(autocommit=False) as blocker:
        block_tasks(blocker, "t_totals")
        block_tasks(blocker, "c")
        write_rows(connection, "UPDATE t SET k = k + 1 WHERE id <= 1500")
        wait_until(lambda: cluster.fetch_value(BLOCKED_BUILDER_COUNT))
        write_rows(connection, "UPDATE t SET k = k + 1")
        wait_until(lambda: not list_read_derived_tables(connection, query))
        # Admission uses the estimates of the plan.
        connection.execute("SET mpp.force_view_rewrite = on")
        wait_until(lambda: estimate_changed_rows() >= 400_000)
        connection.execute("RESET mpp.force_view_rewrite")
    wait_until(lambda: list_read_derived_tables(connection, query) == ["t_totals"])


def test_dependent_object_prevents_no_build(connection):
    create_view(connection, "t")
    connection.execute("CREATE INDEX c ON t USING mpp_copy (k)")
    for index, (name, statement) in enumerate(
        [
            ("t_totals", "REFRESH MATERIALIZED VIEW t_totals"),
            ("c", "REINDEX INDEX c"),
            ("c", "REINDEX TABLE CONCURRENTLY t"),
            ("t_totals", "VACUUM FULL t"),
        ]
    ):
        storage = get_storage_name(connection, name)
        constant = f"'{storage}'::{'regtype' if index == 1 else 'regclass'}"
        connection.execute(f"CREATE VIEW dependent AS SELECT {constant}::text")
        connection.execute(statement)
        wait_until(lambda: is_valid(connection, "t_totals") and is_valid(connection, "c"))
        old_name = "SELECT text FROM dependent WHERE text ~ 'emptied'"
        (storage,) = wait_until(lambda query=old_name: connection.execute(query).fetchone())
        assert not connection.execute(f"TABLE {storage}").fetchall()
        connection.execute("DROP VIEW dependent")
        check_no_orphans(connection)
    check_stored_rows(connection, "c", "SELECT k, id FROM t")


def test_size_query_does_not_wait_for_a_build(cluster, connection):
    create_view(connection, "t")
    cluster.coordinator.arm_fault("derived_before_base", "pause")
    try:
        connection.execute("TRUNCATE t")
        cluster.coordinator.wait_for_fault("derived_before_base")
        connection.execute("""SET lock_timeout = '1s';
            SELECT pg_table_size(oid) FROM pg_class
            WHERE relnamespace = 'pg_mpp_derived'::regnamespace""")
    finally:
        cluster.coordinator.disarm_all_faults()
    wait_until(lambda: is_valid(connection, "t_totals"))
    check_no_orphans(connection)


@pytest.mark.parametrize("is_background", [False, True], ids=["refresh", "background"])
def test_build_does_not_wait_for_a_reader(connection, connect, is_background):
    connection.execute("""
        CREATE TABLE t (k integer) PARTITION BY RANGE (k);
        CREATE TABLE t0 PARTITION OF t FOR VALUES FROM (0) TO (10);
        CREATE TABLE t1 (k integer);
        INSERT INTO t0 VALUES (1), (1); INSERT INTO t1 VALUES (11)""")
    query = f"{TOTALS.format('t')} ORDER BY k"
    connection.execute(f"CREATE MATERIALIZED VIEW v WITH (mpp.incremental) AS {TOTALS.format('t')}")
    old_storage = get_storage_name(connection, "v")
    connection.execute("SET mpp.force_view_rewrite = on; SET lock_timeout = '10s'")
    with connect(autocommit=False) as reader:
        reader.execute("""SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
            SET mpp.force_view_rewrite = on""")
        assert list_read_derived_tables(reader, query) == ["v"]
        cursor = reader.cursor("groups")
        cursor.execute(query)
        connection.execute("INSERT INTO t VALUES (2)")
        connection.execute(
            """BEGIN ISOLATION LEVEL REPEATABLE READ;
               ALTER TABLE t ATTACH PARTITION t1 FOR VALUES FROM (10) TO (20); COMMIT"""
            if is_background
            else "REFRESH MATERIALIZED VIEW v"
        )
        wait_until(lambda: is_valid(connection, "v"))
        assert get_storage_name(connection, "v") != old_storage
        attached_rows = [(11, 1)] * is_background
        assert connection.execute(query).fetchall() == [(1, 2), (2, 1), *attached_rows]
        assert cursor.fetchall() == [(1, 2)]
        assert reader.execute(query).fetchall() == [(1, 2), *attached_rows]
        cursor.close()
    check_no_orphans(connection)


@pytest.mark.parametrize(
    "obstacle", ["SELECT count(*) FROM t", "CREATE VIEW dependent AS SELECT '{}'::regclass; COMMIT"]
)
def test_cursor_precedes_own_build(connection, connect, obstacle):
    create_view(connection, "t")
    with connect(autocommit=False) as other, connection.transaction():
        other.execute(obstacle.format(get_storage_name(other, "t_totals")))
        connection.execute("""SET LOCAL mpp.force_view_rewrite = on; DELETE FROM t WHERE id > 50;
            DECLARE groups CURSOR FOR SELECT k, count(*) FROM t GROUP BY k ORDER BY k""")
        connection.execute("DELETE FROM t WHERE id > 20; REFRESH MATERIALIZED VIEW t_totals")
        assert connection.execute("FETCH ALL groups").fetchall() == [(k, 5) for k in range(10)]


def test_workers_leave_slots_for_postgresql(start_cluster):
    cluster = start_cluster(1, {"max_worker_processes": 8, "mpp.view_advance_interval": "1h"})
    names = [f"tenant{index}" for index in range(5)]
    for name in names:
        cluster.execute(f"CREATE DATABASE {name}")
        with cluster.connect(dbname=name) as session:
            create_view(session, "t")
            insert_groups(session, "t")
    for name in names:
        with cluster.connect(dbname=name) as session:
            wait_for_advance(session, "t_totals")
    with cluster.connect() as session:
        session.execute("CREATE TABLE local USING heap AS SELECT 1; SET debug_parallel_query = on")
        worker_count = """SELECT count(*) FROM pg_stat_activity
                          WHERE backend_type ~ 'view (scheduler|builder)'"""
        assert cluster.fetch_value(worker_count) <= 3
        assert explain(session, "TABLE local", ", ANALYZE")["Workers Launched"] == 1
