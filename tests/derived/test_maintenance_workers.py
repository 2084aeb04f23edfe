"""The background workers of copies and incremental views, and faults during their tasks."""

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background
from harness.derived_storage import check_no_orphans, check_stored_rows

SETUP = """CREATE TABLE t (id integer PRIMARY KEY, k integer);
           INSERT INTO t SELECT i, i FROM generate_series(1, 5000) AS i"""
CREATE_COPY = "CREATE INDEX c ON t USING mpp_copy (k)"
UPDATE = "UPDATE t SET k = k + 1"
COPY_ROWS = "SELECT k, id FROM t"
WORKER_COUNT = "SELECT count(*) FROM pg_stat_activity WHERE backend_type ~ 'view (sched|build)'"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2, {"mpp.view_advance_interval": "100ms"})


def change_settings(cluster, *actions):
    for action in actions:
        cluster.execute(f"ALTER SYSTEM {action}")
    load_time = cluster.fetch_value("SELECT pg_conf_load_time()")
    cluster.execute("SELECT pg_reload_conf()")
    wait_until(lambda: cluster.fetch_value("SELECT pg_conf_load_time()") > load_time)


@pytest.fixture
def session(cluster, connection):
    connection.execute(SETUP)
    connection.execute(CREATE_COPY)
    yield connection
    cluster.coordinator.disarm_all_faults()
    change_settings(cluster, "RESET ALL")


def wait_for_status(session, condition):
    query = f"SELECT bool_and({condition}) FROM mpp.incremental_views"
    wait_until(lambda: session.execute(query).fetchone()[0])


def pause_advance(cluster, session):
    with session.transaction():
        session.execute(f"SELECT mpp.advance_view('c'); {UPDATE}")
        cluster.coordinator.arm_fault("derived_after_delete", "pause")
    cluster.coordinator.wait_for_fault("derived_after_delete")


def test_many_changes_are_advanced_before_the_interval(cluster, session):
    change_settings(cluster, "SET mpp.view_advance_interval = '1h'")
    for _ in range(2):
        session.execute(UPDATE)
        wait_for_status(session, "pending_rows = 0")


@pytest.mark.parametrize("change", ["UPDATE d SET tier = 2", "DELETE FROM t WHERE id = 1"])
def test_query_that_restarts_causes_an_advance(cluster, session, change):
    change_settings(cluster, "SET mpp.view_advance_interval = '1h'")
    session.execute("""
        CREATE TABLE d (k integer PRIMARY KEY, tier integer); INSERT INTO d VALUES (1, 1); ANALYZE;
        CREATE MATERIALIZED VIEW m WITH (mpp.incremental) AS
            SELECT tier, max(id) FROM t JOIN d USING (k) GROUP BY 1""")
    session.execute(f"{change}; SET mpp.force_view_rewrite = on")

    def is_advanced_after_query():
        session.execute("TABLE m")
        query = "SELECT pending_rows = 0 FROM mpp.incremental_views WHERE kind = 'view'"
        return session.execute(query).fetchone()[0]

    wait_until(is_advanced_after_query)


def test_base_does_not_retain_versions_of_other_tables(session):
    session.execute("CREATE TABLE other AS TABLE t; DELETE FROM t WHERE id = 1")
    wait_for_status(session, "pending_rows = 0")
    session.execute("DELETE FROM other")
    wait_for_status(session, "retained_bytes = 0")


def test_idle_database_gets_no_advances(session):
    session.execute(f"CREATE INDEX ON t USING mpp_copy (k, id); {UPDATE}")
    wait_for_status(session, "pending_rows = 0 AND base_age > '1 s'")


def test_error_suspends_the_table_until_a_retry(cluster, session):
    cluster.coordinator.arm_fault("derived_before_base", "error")
    session.execute(UPDATE)
    wait_until(lambda: 'could not advance "c"' in cluster.coordinator.read_log())
    wait_for_status(session, "state = 'valid' AND pending_rows = 0 AND last_error IS NULL")
    check_stored_rows(session, "c", COPY_ROWS)


def test_retention_limit_applies_while_maintenance_is_paused(cluster, session):
    change_settings(
        cluster, "SET mpp.enable_view_maintenance = off", "SET mpp.view_retention_limit = '1kB'"
    )
    session.execute(UPDATE)
    wait_for_status(session, "state = 'invalid' AND last_error ~ 'view_retention_limit'")
    change_settings(cluster, "RESET mpp.enable_view_maintenance")
    check_stored_rows(session, "c", COPY_ROWS)


def test_worker_yields_to_ddl_and_exits_after_the_last_drop(cluster, session, connect):
    blocker = connect(autocommit=False)
    blocker.execute("LOCK mpp.derived_table_states IN SHARE MODE")
    session.execute(UPDATE)
    wait_until(lambda: cluster.fetch_value(f"{WORKER_COUNT} AND wait_event = 'relation'"))
    session.execute("SET lock_timeout = '30s'; ALTER TABLE t ADD extra integer")
    blocker.rollback()
    wait_for_status(session, "pending_rows = 0")
    session.execute("DROP INDEX c")
    wait_until(lambda: cluster.fetch_value(WORKER_COUNT) == 0)


def test_worker_does_not_block_statements_on_its_database(cluster):
    cluster.execute("CREATE DATABASE first")
    with cluster.connect(dbname="first") as session:
        session.execute(f"CREATE EXTENSION IF NOT EXISTS pg_mpp; {SETUP}; {CREATE_COPY}")
        wait_for_status(session, "pending_rows = 0")
    cluster.execute("ALTER DATABASE first RENAME TO second")
    wait_until(lambda: cluster.fetch_value(f"{WORKER_COUNT} AND datname = 'second'"))
    cluster.execute("DROP DATABASE second")


@pytest.mark.parametrize("node_index", [0, 1], ids=["coordinator", "data_node"])
def test_crash_during_an_advance(cluster, session, connect, node_index):
    pause_advance(cluster, session)
    session.execute(UPDATE)
    cluster.nodes[node_index].kill()
    cluster.coordinator.disarm_all_faults()
    cluster.start()
    wait_until(lambda: cluster.fetch_value(WORKER_COUNT))
    session = connect()
    wait_for_status(session, "pending_rows = 0")
    check_stored_rows(session, "c", COPY_ROWS)


@pytest.mark.parametrize("node_index", [0, 1], ids=["coordinator", "data_node"])
def test_crash_during_a_build(cluster, session, connect, node_index):
    session.execute("BEGIN; SELECT mpp.advance_view('c')")
    cluster.coordinator.arm_fault("derived_before_base", "pause")
    build = run_in_background(session.execute, "REINDEX INDEX c; COMMIT")
    cluster.coordinator.wait_for_fault("derived_before_base")
    connect().execute(UPDATE)
    cluster.nodes[node_index].kill()
    cluster.coordinator.disarm_all_faults()
    cluster.start()
    with pytest.raises(psycopg.OperationalError):
        build.result()
    check_stored_rows(connect(), "c", COPY_ROWS)
    check_no_orphans(connect())
