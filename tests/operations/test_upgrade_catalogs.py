"""The upgrade repairs privileges, copies and views, and runs no code of a user."""

import shutil

import pytest
from test_upgrade import (
    get_previous_bin_directory,
    run_previous_mppctl,
    start_previous_release,
    upgraded,  # noqa: F401
)

from harness import BIN_DIRECTORY, run_mppctl, wait_until
from harness.derived_storage import get_storage_name
from harness.explain import explain, iterate_nodes
from harness.hosts import Hosts
from harness.privileges import PRIVILEGES_QUERY
from harness.user_code import TENANT_PASSWORD, create_tenant, list_other_callers

pytestmark = pytest.mark.previous_release

DEFAULT_PRIVILEGES = """
    CREATE ROLE loader; CREATE ROLE auditor;
    ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO loader;
    ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO loader;
    ALTER DEFAULT PRIVILEGES GRANT ALL ON FUNCTIONS TO loader;
    ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC"""
USER_PRIVILEGES = """
    GRANT EXECUTE ON FUNCTION mpp.pause_commits TO auditor;
    REVOKE EXECUTE ON FUNCTION mpp.get_node_sizes FROM PUBLIC;
    REVOKE SELECT ON mpp.queries FROM PUBLIC; GRANT SELECT ON mpp.queries TO auditor"""
SOURCE_TABLE = """
    CREATE TABLE shipments (id int PRIMARY KEY, carrier_id int NOT NULL, delivered_on date);
    INSERT INTO shipments SELECT n, n % 3, CASE WHEN n <= 30 THEN date '2024-01-01' + n END
        FROM generate_series(1, 20000) n;
    ANALYZE shipments"""
DERIVED_TABLES = """
    CREATE INDEX by_carrier ON shipments USING mpp_copy (carrier_id);
    CREATE MATERIALIZED VIEW deliveries WITH (mpp.incremental) AS
        SELECT carrier_id, max(delivered_on) FROM shipments GROUP BY 1"""
# The next advance of release 0.3.0 loses this maximum.
NEW_MAXIMUM = "UPDATE shipments SET delivered_on = '2025-05-05' WHERE id = 100"
MAXIMUM_QUERIES = [
    "SELECT max(delivered_on)::text FROM shipments",
    "SELECT max(max)::text FROM deliveries",
]
STATE_QUERY = "SELECT DISTINCT state FROM mpp.incremental_views"


@pytest.fixture
def previous(upgraded):  # noqa: F811
    return upgraded


@pytest.mark.parametrize("releases", ["0.1.0", "0.2.1", "0.2.1,0.3.0", "0.3.0"])
def test_upgraded_database_has_the_privileges_of_a_new_one(previous, start_cluster, releases):
    first_release, *later_releases = releases.split(",")
    start_previous_release(previous, release=first_release)
    previous.execute(f"{DEFAULT_PRIVILEGES}; {USER_PRIVILEGES}")
    run_previous_mppctl(previous, "stop", release=first_release)
    for release in later_releases:
        run_previous_mppctl(previous, "start", release=release)
        run_previous_mppctl(previous, "stop", release=release)
    previous.start()
    new = start_cluster(1)
    new.execute(f"{DEFAULT_PRIVILEGES}; {USER_PRIVILEGES}")
    assert previous.execute(PRIVILEGES_QUERY) == new.execute(PRIVILEGES_QUERY)


@pytest.mark.parametrize("release", ["0.2.1", "0.3.0"])
def test_upgrade_runs_no_code_of_a_user(previous, release):
    start_previous_release(previous, release=release)
    create_tenant(previous)
    previous.execute("ALTER DATABASE postgres SET mpp.enable_query_pushdown = off")
    if release == "0.3.0":
        previous.execute("ALTER SYSTEM SET mpp.enable_view_maintenance = off")
        previous.connect(user="tenant", password=TENANT_PASSWORD).execute(
            "CREATE INDEX events_copy ON events USING mpp_copy (store_id) INCLUDE (period)"
        )
    previous.close_connections()
    run_previous_mppctl(previous, "stop", release=release)
    previous.start()
    if release == "0.3.0":
        previous.execute(f"ANALYZE {get_storage_name(previous.connect(), 'tenant.events_copy')}")
    else:
        assert previous.fetch_value("SELECT nextval('tenant.staging_id_seq')") == 8
    assert not list_other_callers(previous)


def store_wrong_maximum(cluster):
    cluster.execute(SOURCE_TABLE)
    cluster.execute(DERIVED_TABLES)
    cluster.execute(NEW_MAXIMUM)
    cluster.execute("SELECT mpp.advance_view('deliveries')")
    assert cluster.execute(MAXIMUM_QUERIES[1]) != [("2025-05-05",)]


def check_maximum(cluster, reads_view):
    with cluster.connect() as session:
        session.execute("SET mpp.force_view_rewrite = on")
        for query in MAXIMUM_QUERIES:
            assert session.execute(query).fetchall() == [("2025-05-05",)]
            nodes = iterate_nodes(explain(session, query))
            assert any("storage_" in str(node) for node in nodes) == reads_view


@pytest.mark.parametrize("is_restored", [False, True], ids=["upgraded", "restored"])
def test_rows_of_release_0_3_0_answer_no_query_before_a_build(previous, tmp_path, is_restored):
    start_previous_release(previous, release="0.3.0")
    store_wrong_maximum(previous)
    previous.execute("ALTER SYSTEM SET mpp.enable_view_maintenance = off")
    run_previous_mppctl(previous, "backup", "--to", tmp_path / "backup", release="0.3.0")
    run_previous_mppctl(previous, "stop", release="0.3.0")
    if is_restored:
        shutil.rmtree(previous.directory)
        layout = ("--dir", previous.directory, "--port", previous.port)
        run_mppctl("restore", "--from", tmp_path / "backup", *layout)
    else:
        previous.start()
    assert previous.execute(STATE_QUERY) == [("invalid",)]
    check_maximum(previous, reads_view=False)
    previous.execute("ALTER SYSTEM RESET mpp.enable_view_maintenance")
    previous.execute("SELECT pg_reload_conf()")
    wait_until(lambda: previous.execute(STATE_QUERY) == [("valid",)])
    check_maximum(previous, reads_view=True)


def test_database_works_before_its_extension_is_updated(previous):
    start_previous_release(previous, release="0.3.0")
    store_wrong_maximum(previous)
    previous.execute("ALTER DATABASE template1 RENAME TO lobby")
    with previous.connect(dbname="lobby") as session:
        session.execute("ALTER DATABASE postgres RENAME TO closed")
        session.execute("ALTER DATABASE closed ALLOW_CONNECTIONS false")
        session.execute("CREATE DATABASE postgres TEMPLATE lobby")
    run_previous_mppctl(previous, "stop", release="0.3.0")
    previous.start()
    previous.execute("ALTER DATABASE closed ALLOW_CONNECTIONS true")
    session = previous.connect(dbname="closed")
    version_query = "SELECT extversion FROM pg_extension WHERE extname = 'pg_mpp'"
    assert session.execute(version_query).fetchall() == [("0.3.0",)]
    assert session.execute(MAXIMUM_QUERIES[1]).fetchall() == [("2025-05-05",)]
    wait_until(lambda: session.execute(STATE_QUERY).fetchall() == [("valid",)])
    session.execute("SELECT mpp.create_snapshot('close')")
    session.execute("DROP TABLE shipments CASCADE")
    session.execute("SELECT mpp.clone_table('shipments', 'shipments', 'close')")
    with previous.connect(dbname="closed", autocommit=False) as reader:
        reader.execute("SELECT FROM mpp.derived_table_states")
        session.execute("SET lock_timeout = '60s'; ALTER EXTENSION pg_mpp UPDATE")
    assert session.execute(MAXIMUM_QUERIES[0]).fetchall() == [("2025-05-05",)]


@pytest.mark.parametrize("is_coordinator_last", [True, False])
def test_release_0_3_0_is_upgraded_one_server_at_a_time(tmp_path, is_coordinator_last):
    with Hosts(tmp_path / "hosts", has_mirrors=True) as hosts:
        previous_directory = hosts.bin_directory = get_previous_bin_directory("0.3.0")
        hosts.start()
        hosts.wait_for_attachment()
        store_wrong_maximum(hosts)
        nodes = [*hosts.data_nodes, hosts.standby, hosts.coordinator]
        for index, node in enumerate(nodes if is_coordinator_last else reversed(nodes)):
            assert hosts.execute("SELECT mpp.get_cluster_version()") == [(6,)]
            hosts.bin_directory = previous_directory
            hosts.run("stop", node, "--node", node.name)
            hosts.bin_directory = BIN_DIRECTORY
            hosts.run("start", node, "--node", node.name)
            hosts.wait_for_attachment()
            hosts.execute(f"INSERT INTO shipments VALUES ({-index}, 1)")
            hosts.execute("REINDEX INDEX by_carrier")
            assert hosts.execute("SELECT count(*) FROM shipments") == [(20001 + index,)]
            if not is_coordinator_last:
                assert hosts.execute(MAXIMUM_QUERIES[1]) == [("2025-05-05",)]
        wait_until(lambda: hosts.execute("SELECT mpp.get_cluster_version()") == [(8,)])
        wait_until(lambda: hosts.execute(STATE_QUERY) == [("valid",)])
        check_maximum(hosts, reads_view=True)
        hosts.coordinator.kill()
        hosts.promote()
        check_maximum(hosts, reads_view=True)


def test_extension_is_updated_after_a_promotion_during_the_upgrade(tmp_path):
    with Hosts(tmp_path / "hosts", has_mirrors=True) as hosts:
        previous_directory = hosts.bin_directory = get_previous_bin_directory("0.3.0")
        hosts.start()
        for node in (*hosts.data_nodes, hosts.standby, hosts.coordinator):
            hosts.wait_for_attachment()
            hosts.bin_directory = previous_directory
            hosts.run("stop", node, "--node", node.name)
            hosts.bin_directory = BIN_DIRECTORY
            if node is not hosts.coordinator:
                hosts.run("start", node, "--node", node.name)
        hosts.promote()
        hosts.run("attach-standby", hosts.standby)
        hosts.wait_for_attachment()
        query = "SELECT installed_version = default_version FROM pg_available_extensions"
        assert hosts.execute(f"{query} WHERE name = 'pg_mpp'") == [(True,)]


def test_view_that_can_store_no_rows_releases_its_base(previous):
    start_previous_release(previous, release="0.3.0")
    previous.execute("CREATE TABLE notes AS SELECT 'text' AS kind")
    previous.execute("""CREATE MATERIALIZED VIEW kinds WITH (mpp.incremental) AS
                        SELECT quote_ident(kind), count(*) FROM notes GROUP BY 1""")
    run_previous_mppctl(previous, "stop", release="0.3.0")
    previous.start()
    wait_until(lambda: previous.fetch_value("SELECT base_age IS NULL FROM mpp.incremental_views"))
    assert previous.execute("TABLE kinds") == [("text", 1)]
