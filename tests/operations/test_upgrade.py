"""Clusters and backups of releases 0.1.0, 0.2.0, 0.2.1, 0.3.0 and 0.3.1 open whole.

The tests marked `previous_release` run $MPP_RELEASES_DIRECTORY/VERSION/build/bin/mppctl, which
`make upgrade-test` builds.
"""

import os
import shutil
import subprocess
import tarfile
import tempfile
from pathlib import Path

import psycopg
import pytest
from upgrade_data import SETTINGS, check_tables, store_tables

from harness import Cluster, run_mppctl, wait_until
from harness.accounts import create_accounts, run_in_background
from harness.commands import edit_manifest, get_mppctl_error
from harness.hosts import Hosts
from harness.node import Node
from harness.paths import BIN_DIRECTORY
from harness.shards import list_copy_counts

# Release 0.1.0 wrote this backup of two nodes after store_tables(). Its password has no other use.
BACKUP_ARCHIVE = Path(__file__).with_name("backup-0.1.0.tar.xz")
RELEASES_WITHOUT_CLUSTER_VERSION = ["0.1.0", "0.2.0", "0.2.1"]
RELEASES = [*RELEASES_WITHOUT_CLUSTER_VERSION, "0.3.0", "0.3.1"]
UNLOGGED_TABLES_BESIDE_PUBLICATION = """
    CREATE UNLOGGED TABLE kinds (id int PRIMARY KEY);
    CREATE UNLOGGED TABLE lookup (id int PRIMARY KEY REFERENCES kinds) USING heap;
    CREATE UNLOGGED TABLE child (id int REFERENCES lookup);
    CREATE PUBLICATION feed FOR ALL TABLES; INSERT INTO kinds VALUES (1)"""
LOOKUP_PERSISTENCE_QUERY = "SELECT relpersistence FROM pg_class WHERE relname = 'lookup'"
EXTENSION_QUERY = """
    SELECT pg_describe_object(classid, objid, 0),
           CASE classid WHEN 'pg_proc'::regclass THEN coalesce(
                            (SELECT a::text FROM pg_aggregate a WHERE aggfnoid = objid),
                            pg_get_functiondef(objid))
                        WHEN 'pg_class'::regclass THEN pg_get_viewdef(objid) END,
           pg_get_acl(classid, objid, 0)::text,
           (SELECT initprivs::text FROM pg_init_privs WHERE (classoid, objoid) = (classid, objid))
    FROM pg_depend JOIN pg_extension ON refobjid = oid
    WHERE deptype = 'e' AND extname = 'pg_mpp' ORDER BY 1
"""


@pytest.fixture
def upgraded(tmp_path):
    cluster = Cluster(tmp_path / "cluster", 2, SETTINGS, max_node_count=4)
    yield cluster
    for name in ("mirror0", "mirror1", "standby"):
        make_server(cluster, name).destroy()
    cluster.close()
    for path in cluster.directory.glob("*/PG_VERSION"):
        shutil.rmtree(path.parent)


def make_server(cluster, name):
    return Node(name, 0, cluster.directory / name, cluster.directory / "logs" / f"{name}.log")


def get_previous_bin_directory(release="0.1.0"):
    return Path(os.environ["MPP_RELEASES_DIRECTORY"]) / release / "build/bin"


def run_previous_mppctl(cluster, *arguments, release="0.1.0"):
    bin_directory = get_previous_bin_directory(release)
    run_mppctl(*arguments, "--dir", cluster.directory, bin_directory=bin_directory)


def extract_stored_backup(directory):
    with tarfile.open(BACKUP_ARCHIVE) as archive:
        archive.extractall(directory, filter="data")
    return directory / "backup"


def fail_over_first_node(cluster):
    cluster.data_nodes[0].kill()
    query = "SELECT state FROM mpp.nodes WHERE primary_name = 'mirror0'"
    wait_until(lambda: cluster.execute(query) == [("up",)], ignored_errors=(psycopg.Error,))


def start_previous_release(cluster, *arguments, release="0.1.0"):
    settings = [f"--set={name}={value}" for name, value in cluster.settings.items()]
    layout = (f"--nodes={len(cluster.data_nodes)}", f"--port={cluster.port}")
    run_previous_mppctl(cluster, "start", *layout, *settings, *arguments, release=release)


def restore_and_check(cluster, backup_directory):
    layout = ("--dir", cluster.directory, "--port", cluster.port)
    run_mppctl("verify-backup", "--from", backup_directory)
    run_mppctl("restore", "--from", backup_directory, *layout, "--mirrors")
    check_tables(cluster)
    assert list_copy_counts(cluster) == [2] * 8


def test_stored_backup_is_restored(cluster, upgraded, tmp_path):
    restore_and_check(upgraded, extract_stored_backup(tmp_path))
    assert upgraded.execute(EXTENSION_QUERY) == cluster.execute(EXTENSION_QUERY)


def test_stored_backup_is_restored_onto_more_hosts(tmp_path):
    backup = extract_stored_backup(tmp_path)
    with Hosts(tmp_path / "hosts", node_count=3) as hosts:
        hosts.password = (backup / "password").read_text().strip()
        hosts.edit_config('password = "password"', f'password = "{hosts.password}"')
        hosts.start("restore", "--from", backup)
        with hosts.connect() as session:
            insertion = "INSERT INTO parcels SELECT id + 0 FROM parcels ON CONFLICT DO NOTHING"
            assert session.execute(insertion).rowcount == 0
        assert hosts.execute("SELECT count(*) FROM parcels") == [(5400,)]


@pytest.mark.previous_release
@pytest.mark.parametrize("release", RELEASES)
def test_backup_of_the_previous_release_is_restored(cluster, upgraded, tmp_path, release):
    start_previous_release(upgraded, release=release)
    store_tables(upgraded)
    run_previous_mppctl(upgraded, "backup", "--to", tmp_path / "backup", release=release)
    run_previous_mppctl(upgraded, "stop", release=release)
    shutil.rmtree(upgraded.directory)
    restore_and_check(upgraded, tmp_path / "backup")
    assert upgraded.execute(EXTENSION_QUERY) == cluster.execute(EXTENSION_QUERY)


@pytest.mark.previous_release
@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("is_crashed", [False, True], ids=["stopped", "crashed"])
@pytest.mark.parametrize("options", ["", "--mirrors", "--standby", "--mirrors --standby"])
def test_cluster_is_upgraded(upgraded, options, is_crashed, release):
    start_previous_release(upgraded, *options.split(), release=release)
    store_tables(upgraded)
    run_previous_mppctl(upgraded, "stop", *["--immediate"] * is_crashed, release=release)
    upgraded.start()
    check_tables(upgraded)
    assert list_copy_counts(upgraded) == [1 + ("--mirrors" in options)] * 8
    assert not list(upgraded.directory.glob("mirror*"))
    upgraded.restart()
    row_count = upgraded.fetch_value("SELECT count(*) FROM parcels")
    if "--standby" in options:
        upgraded.coordinator.kill()
        run_mppctl("promote", "--dir", upgraded.directory)
        port = upgraded.port + (9 if "--mirrors" in options and release == "0.1.0" else 5)
        assert upgraded.connect(port=port).execute("DELETE FROM parcels").rowcount == row_count


@pytest.mark.previous_release
@pytest.mark.parametrize("former_primary", ["stale", "destroyed", "synchronized"])
def test_interrupted_upgrade_after_a_failover(upgraded, former_primary):
    start_previous_release(upgraded, "--mirrors")
    node = upgraded.data_nodes[0]
    fail_over_first_node(upgraded)
    if former_primary == "synchronized":
        run_previous_mppctl(upgraded, "start", "--node", node.name)
    elif former_primary == "destroyed":
        shutil.rmtree(node.data_directory)
    store_tables(upgraded)
    run_previous_mppctl(upgraded, "stop")

    # Each attempt runs for longer before the command and all servers are killed.
    timeout = 0.2
    command = [BIN_DIRECTORY / "mppctl", "start", "--dir", upgraded.directory]
    while True:
        try:
            subprocess.run(command, timeout=timeout, check=True)
            break
        except subprocess.TimeoutExpired:
            run_mppctl("stop", "--dir", upgraded.directory, "--immediate")
            timeout *= 1.5
    check_tables(upgraded)
    assert list_copy_counts(upgraded) == [2] * 8
    assert {path.parent.name for path in upgraded.directory.glob("*/PG_VERSION")} == {
        node.name for node in upgraded.nodes
    }


@pytest.mark.previous_release
def test_several_hosts_are_upgraded_after_a_failover(tmp_path):
    with Hosts(tmp_path / "hosts", has_mirrors=True) as hosts:
        hosts.bin_directory = get_previous_bin_directory()
        try:
            hosts.start()
            fail_over_first_node(hosts)
            create_accounts(hosts)
        finally:
            for node in hosts.nodes:
                hosts.run("stop", node)
        hosts.bin_directory = BIN_DIRECTORY
        hosts.start()
        assert not list(tmp_path.glob("hosts/*/mirror*"))
        hosts.coordinator.kill()
        hosts.promote()
        hosts.data_nodes[1].kill()
        assert hosts.fetch_balance() == 0


@pytest.mark.previous_release
@pytest.mark.parametrize("release", RELEASES)
def test_start_beside_the_previous_release_changes_nothing(upgraded, release):
    start_previous_release(upgraded, release=release)
    store_tables(upgraded)
    assert "stop the cluster" in get_mppctl_error("start", "--dir", upgraded.directory)
    run_previous_mppctl(upgraded, "stop", release=release)
    upgraded.start()
    check_tables(upgraded)


@pytest.mark.previous_release
@pytest.mark.parametrize("node_count", [1, 3])
def test_upgrade_refuses_another_node_count(tmp_path, node_count):
    with Hosts(tmp_path / "hosts", node_count=3) as hosts:
        hosts.set_data_nodes(2)
        hosts.bin_directory = get_previous_bin_directory()
        hosts.start()
        create_accounts(hosts)
        for node in (hosts.coordinator, hosts.standby, *hosts.data_nodes):
            hosts.run("stop", node)
        hosts.bin_directory = BIN_DIRECTORY
        hosts.set_data_nodes(node_count)
        assert "has 2 data nodes" in get_mppctl_error("start", *hosts.get_layout(hosts.coordinator))
        hosts.set_data_nodes(2)
        hosts.start()
        assert hosts.fetch_balance() == 0


@pytest.mark.previous_release
def test_monitoring_works_after_an_upgrade_has_failed_in_another_database(upgraded):
    start_previous_release(upgraded)
    upgraded.execute("CREATE DATABASE monitoring")
    upgraded.connect(dbname="monitoring").execute("CREATE VIEW states AS TABLE mpp.nodes")
    run_previous_mppctl(upgraded, "stop")
    with pytest.raises(RuntimeError, match="cannot drop view"):
        upgraded.start()
    wait_until(lambda: upgraded.fetch_value("SELECT bool_and(state = 'up') FROM mpp.nodes"))


@pytest.mark.previous_release
def test_unfinished_upgrade_is_not_backed_up(upgraded, tmp_path):
    start_previous_release(upgraded)
    store_tables(upgraded)
    upgraded.execute("CREATE DATABASE monitoring")
    upgraded.connect(dbname="monitoring").execute("CREATE VIEW states AS TABLE mpp.nodes")
    run_previous_mppctl(upgraded, "stop")
    backup = ("backup", "--dir", upgraded.directory, "--to", tmp_path / "backup")
    with pytest.raises(RuntimeError, match="cannot drop view"):
        run_previous_mppctl(upgraded, "start", release="0.2.0")
    query = "SELECT bool_and(state = 'up') FROM mpp.nodes"
    wait_until(lambda: upgraded.fetch_value(query))
    assert "the upgrade is unfinished" in get_mppctl_error(*backup)
    # That release writes a backup without rows.
    run_previous_mppctl(upgraded, "backup", "--to", tmp_path / "backup", release="0.2.0")
    assert "no part has shard" in get_mppctl_error("verify-backup", "--from", tmp_path / "backup")
    upgraded.connect(dbname="monitoring").execute("DROP VIEW states")
    upgraded.restart()
    check_tables(upgraded)


@pytest.mark.previous_release
@pytest.mark.parametrize("release", RELEASES)
def test_omitted_part_of_an_earlier_backup_is_found(upgraded, tmp_path, release):
    start_previous_release(upgraded, release=release)
    run_previous_mppctl(upgraded, "backup", "--to", tmp_path / "backup", release=release)
    with edit_manifest(tmp_path / "backup") as manifest:
        manifest["directories"].remove("data1")
    assert "is incomplete" in get_mppctl_error("verify-backup", "--from", tmp_path / "backup")


def create_segments_of_equal_size(upgraded):
    start_previous_release(upgraded, release="0.2.0")
    for sign, name in (("+", "credits"), ("-", "debits")):
        upgraded.execute(f"""
            CREATE TABLE {name} WITH (mpp.replicated = true)
                AS SELECT {sign}hashint4(generate_series(1, 50000))""")


@pytest.mark.previous_release
def test_resumed_backup_keeps_no_file_with_the_content_of_another(upgraded, tmp_path):
    create_segments_of_equal_size(upgraded)
    run_previous_mppctl(upgraded, "stop", release="0.2.0")
    upgraded.start()
    backup = tmp_path / "backup"
    run_mppctl("backup", "--dir", upgraded.directory, "--to", backup)
    (backup / "manifest.json").rename(backup / "unfinished_backup")
    damaged, intact = backup.glob("*/*/*.segment")
    expected_bytes = damaged.read_bytes()
    assert damaged.write_bytes(intact.read_bytes()) == len(expected_bytes)
    run_mppctl("backup", "--dir", upgraded.directory, "--to", backup)
    assert damaged.read_bytes() == expected_bytes


@pytest.mark.previous_release
def test_file_of_a_base_with_the_content_of_another_is_not_reused(upgraded):
    create_segments_of_equal_size(upgraded)
    with tempfile.TemporaryDirectory() as directory:
        Path(directory).chmod(0o755)
        base = Path(directory) / "base"
        run_previous_mppctl(upgraded, "backup", "--to", base, "--on-nodes", release="0.2.0")
        run_previous_mppctl(upgraded, "stop", release="0.2.0")
        upgraded.start()
        damaged, intact = base.glob("*/*/*.segment")
        expected_bytes = damaged.read_bytes()
        assert damaged.write_bytes(intact.read_bytes()) == len(expected_bytes)
        for name, options in (("central", []), ("on_nodes", ["--on-nodes"])):
            backup = base.with_name(name)
            arguments = ("--dir", upgraded.directory, "--to", backup, "--base", base)
            run_mppctl("backup", *arguments, *options)
            assert (backup / damaged.relative_to(base)).read_bytes() == expected_bytes
            assert (backup / intact.relative_to(base)).samefile(intact)


@pytest.mark.previous_release
@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
@pytest.mark.parametrize("method", ["heap", "mpp"])
def test_upgrade_makes_a_referenced_table_logged(upgraded, release, method):
    start_previous_release(upgraded, release=release)
    upgraded.execute(f"""
        CREATE UNLOGGED TABLE kinds (id int PRIMARY KEY) USING {method};
        CREATE UNLOGGED TABLE regions (id int PRIMARY KEY REFERENCES kinds) USING heap;
        CREATE UNLOGGED TABLE lookup (id serial PRIMARY KEY REFERENCES regions) USING heap;
        CREATE UNLOGGED TABLE scratch (id int PRIMARY KEY REFERENCES scratch) USING heap;
        CREATE UNLOGGED TABLE child (id int REFERENCES lookup);
        CREATE ROLE analyst; ALTER TABLE lookup OWNER TO analyst;
        INSERT INTO kinds VALUES (1); INSERT INTO regions VALUES (1);
        INSERT INTO lookup DEFAULT VALUES; INSERT INTO child VALUES (1)""")
    run_previous_mppctl(upgraded, "stop", release=release)
    upgraded.start()
    query = "SELECT relpersistence FROM pg_class WHERE relname = '{}'"
    assert upgraded.fetch_value(query.format("lookup")) == "p"
    assert upgraded.fetch_value(query.format("scratch")) == "u"
    upgraded.stop(is_immediate=True)
    upgraded.start()
    query = "SELECT * FROM child NATURAL JOIN lookup NATURAL JOIN regions NATURAL JOIN kinds"
    assert upgraded.execute(query) == [(1,)]
    assert upgraded.fetch_value("SELECT nextval('lookup_id_seq')") > 1


@pytest.mark.previous_release
def test_table_that_cannot_become_logged_does_not_block_the_upgrade(upgraded):
    """The start fails, but the servers run, so that the operator can remove the cause."""
    upgrade_unlogged_tables_beside_a_publication(upgraded, "0.2.0")
    assert upgraded.execute("TABLE kinds") == [(1,)]
    upgraded.execute("INSERT INTO kinds VALUES (2); INSERT INTO lookup VALUES (2)")
    for statement in ("INSERT INTO child VALUES (2)", "INSERT INTO child SELECT 2 FROM kinds"):
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="unlogged table"):
            upgraded.execute(statement)
    assert upgraded.execute("TABLE child") == []


@pytest.mark.previous_release
@pytest.mark.parametrize("releases", ["0.1.0", "0.2.0", "0.2.0,0.2.1"])
def test_upgrade_makes_a_referenced_table_logged_beside_a_publication(upgraded, releases):
    upgrade_unlogged_tables_beside_a_publication(upgraded, *releases.split(","))
    assert run_mppctl("start", "--dir", upgraded.directory, check=False).returncode == 1
    upgraded.execute("DROP PUBLICATION feed")
    run_mppctl("start", "--dir", upgraded.directory)
    assert upgraded.fetch_value(LOOKUP_PERSISTENCE_QUERY) == "p"


@pytest.mark.previous_release
def test_manual_update_makes_a_referenced_table_logged(upgraded):
    start_previous_release(upgraded, release="0.2.0")
    upgraded.execute("CREATE DATABASE closed")
    with upgraded.connect(dbname="closed") as session:
        session.execute(UNLOGGED_TABLES_BESIDE_PUBLICATION)
    upgraded.execute("ALTER DATABASE closed ALLOW_CONNECTIONS false")
    run_previous_mppctl(upgraded, "stop", release="0.2.0")
    upgraded.start()
    upgraded.execute("ALTER DATABASE closed ALLOW_CONNECTIONS true")
    with upgraded.connect(dbname="closed") as session:
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match=r"lookup.*feed"):
            session.execute("ALTER EXTENSION pg_mpp UPDATE")
        session.execute("DROP PUBLICATION feed; ALTER EXTENSION pg_mpp UPDATE")
        assert session.execute(LOOKUP_PERSISTENCE_QUERY).fetchone() == ("p",)


@pytest.mark.previous_release
def test_backup_with_a_table_that_cannot_become_logged_is_restored(upgraded, tmp_path):
    start_previous_release(upgraded, release="0.2.0")
    upgraded.execute(UNLOGGED_TABLES_BESIDE_PUBLICATION)
    run_previous_mppctl(upgraded, "backup", "--to", tmp_path / "backup", release="0.2.0")
    run_previous_mppctl(upgraded, "stop", release="0.2.0")
    shutil.rmtree(upgraded.directory)
    layout = ("--dir", upgraded.directory, "--port", upgraded.port)
    result = run_mppctl("restore", "--from", tmp_path / "backup", *layout)
    assert "cannot become logged" in result.stderr
    assert upgraded.execute("TABLE kinds") == [(1,)]
    upgraded.execute("DROP PUBLICATION feed")
    run_mppctl("start", "--dir", upgraded.directory)
    assert upgraded.fetch_value(LOOKUP_PERSISTENCE_QUERY) == "p"


@pytest.mark.previous_release
@pytest.mark.parametrize("node_count", [1, 3])
def test_import_notices_a_shrink_by_an_earlier_release(upgraded, node_count):
    start_previous_release(upgraded, release="0.2.0")
    upgraded.execute("CREATE TABLE facts (id int)")
    run_previous_mppctl(upgraded, "resize", f"--nodes={node_count}", release="0.2.0")
    run_previous_mppctl(upgraded, "stop", release="0.2.0")
    upgraded.set_node_count(node_count)
    run_mppctl("start", "--dir", upgraded.directory)
    statement = "COPY facts FROM PROGRAM 'echo {node_index}' (ON_NODES)"
    if node_count == 1:
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="INPUT_COUNT"):
            upgraded.execute(statement)
    else:
        upgraded.execute(statement)
        assert upgraded.fetch_value("SELECT count(*) FROM facts") == 3


def upgrade_unlogged_tables_beside_a_publication(upgraded, first_release, *later_releases):
    start_previous_release(upgraded, release=first_release)
    upgraded.execute(UNLOGGED_TABLES_BESIDE_PUBLICATION)
    run_previous_mppctl(upgraded, "stop", release=first_release)
    for release in later_releases:
        run_previous_mppctl(upgraded, "start", release=release)
        run_previous_mppctl(upgraded, "stop", release=release)
    result = run_mppctl("start", "--dir", upgraded.directory, check=False)
    assert result.returncode == 1
    assert 'public.child references, cannot become logged: publication "feed"' in result.stderr


@pytest.mark.previous_release
def test_locked_referenced_table_fails_the_upgrade_until_it_is_repeated(upgraded):
    start_previous_release(upgraded, "--set=max_prepared_transactions=2", release="0.2.0")
    upgraded.execute("""
        CREATE UNLOGGED TABLE lookup (id int PRIMARY KEY) USING heap;
        CREATE UNLOGGED TABLE child (id int REFERENCES lookup)""")
    upgraded.execute("BEGIN; TABLE lookup; PREPARE TRANSACTION 'reader'")
    run_previous_mppctl(upgraded, "stop", release="0.2.0")
    command = ("start", "--dir", upgraded.directory)
    # The short timeout may also end while the servers are starting.
    wait_until(lambda: "(reader)" in run_mppctl(*command, "--timeout=3", check=False).stderr)
    upgraded.execute("ROLLBACK PREPARED 'reader'")
    run_mppctl(*command)
    query = "SELECT relpersistence FROM pg_class WHERE relname = 'lookup'"
    assert upgraded.fetch_value(query) == "p"


@pytest.mark.previous_release
def test_mirror_replaces_a_disk_that_is_lost_after_the_stop(upgraded):
    start_previous_release(upgraded, "--mirrors")
    store_tables(upgraded)
    run_previous_mppctl(upgraded, "stop")
    shutil.rmtree(upgraded.data_nodes[0].data_directory)
    upgraded.start()
    check_tables(upgraded)


@pytest.mark.previous_release
def test_mirror_of_a_single_node_is_kept(upgraded):
    upgraded.set_node_count(1)
    start_previous_release(upgraded, "--mirrors")
    run_previous_mppctl(upgraded, "stop")
    upgraded.start()
    assert (upgraded.directory / "mirror0/PG_VERSION").exists()


@pytest.mark.previous_release
def test_replaced_machine_is_upgraded_from_its_mirror(tmp_path):
    with Hosts(tmp_path / "hosts", has_mirrors=True) as hosts:
        hosts.bin_directory = get_previous_bin_directory()
        lost, other = hosts.data_nodes
        try:
            hosts.start()
            fail_over_first_node(hosts)
            create_accounts(hosts)
        finally:
            for node in hosts.nodes:
                hosts.run("stop", node)
        shutil.rmtree(lost.data_directory.parent)
        hosts.bin_directory = BIN_DIRECTORY
        nodes = (hosts.coordinator, hosts.standby, other)
        runs = [run_in_background(hosts.run, "start", node) for node in nodes]
        wait_until(lambda: hosts.execute("TABLE mpp.balance"), ignored_errors=(psycopg.Error,))
        hosts.run("start", lost)
        assert [run.exception() for run in runs] == [None] * 3
        assert hosts.fetch_balance() == 0


@pytest.mark.previous_release
@pytest.mark.parametrize("release", RELEASES)
def test_sequence_of_an_unlogged_table_becomes_logged(upgraded, release):
    start_previous_release(upgraded, release=release)
    insert = "INSERT INTO staged DEFAULT VALUES RETURNING id"
    upgraded.execute(f"CREATE UNLOGGED TABLE staged (id serial); {insert}")
    run_previous_mppctl(upgraded, "stop", release=release)
    upgraded.start()
    last_id = upgraded.fetch_value(insert)
    upgraded.coordinator.kill()
    upgraded.start()
    assert upgraded.fetch_value(insert) > last_id > 1


@pytest.mark.previous_release
def test_database_settings_do_not_affect_the_update(upgraded):
    start_previous_release(upgraded, release="0.2.0")
    upgraded.execute("CREATE ROLE owner")
    for name in ("closed", "owned"):
        upgraded.execute(f"CREATE DATABASE {name} OWNER owner")
    upgraded.execute("ALTER DATABASE closed ALLOW_CONNECTIONS false")
    upgraded.execute("ALTER DATABASE owned SET role = owner")
    run_previous_mppctl(upgraded, "stop", release="0.2.0")
    assert '"closed" allows no' in run_mppctl("start", "--dir", upgraded.directory).stderr
    query = "SELECT installed_version = default_version FROM pg_available_extensions"
    session = upgraded.connect(dbname="owned")
    assert session.execute(f"{query} WHERE name = 'pg_mpp'").fetchone() == (True,)


@pytest.mark.previous_release
def test_closed_database_blocks_restore(upgraded):
    start_previous_release(upgraded, "--standby")
    upgraded.execute("CREATE DATABASE closed ALLOW_CONNECTIONS false")
    run_previous_mppctl(upgraded, "stop")
    result = run_mppctl("start", "--dir", upgraded.directory, check=False)
    assert result.returncode == 1
    assert '"closed" is not currently accepting' in result.stderr
    upgraded.execute("ALTER DATABASE closed ALLOW_CONNECTIONS true")
    upgraded.start()
    query = "SELECT installed_version = default_version FROM pg_available_extensions"
    with upgraded.connect(dbname="closed") as session:
        assert session.execute(f"{query} WHERE name = 'pg_mpp'").fetchone() == (True,)
    upgraded.execute("ALTER DATABASE closed ALLOW_CONNECTIONS false")
    run_mppctl("promote", "--dir", upgraded.directory)
    run_mppctl("start", "--dir", upgraded.directory)


@pytest.mark.previous_release
def test_upgrade_after_password_change(upgraded):
    start_previous_release(upgraded, release="0.2.0")
    upgraded.execute("CREATE TABLE parcels AS SELECT generate_series(1, 100) AS id")
    run_previous_mppctl(upgraded, "resize", "--nodes=1", release="0.2.0")
    upgraded.execute("ALTER ROLE postgres PASSWORD 'changed_password'")
    (upgraded.directory / "password").write_text("changed_password\n")
    run_previous_mppctl(upgraded, "stop", release="0.2.0")
    run_mppctl("start", "--dir", upgraded.directory)
    upgraded.resize(2)
    with upgraded.connect(password="changed_password") as session:
        assert session.execute("SELECT count(*) FROM parcels").fetchone() == (100,)


@pytest.mark.previous_release
def test_upgrade_restores_revoked_view(upgraded):
    start_previous_release(upgraded)
    upgraded.execute(
        """CREATE ROLE "night shift"; REVOKE ALL ON mpp.nodes FROM PUBLIC;
           REVOKE ALL ON FUNCTION mpp.get_nodes FROM PUBLIC;
           GRANT SELECT ON mpp.nodes TO "night shift" WITH GRANT OPTION"""
    )
    query = """SELECT pg_get_acl('pg_class'::regclass, 'mpp.nodes'::regclass, 0)::text,
                      pg_get_acl('pg_proc'::regclass, 'mpp.get_nodes'::regproc, 0)::text"""
    privileges = upgraded.execute(query)
    run_previous_mppctl(upgraded, "stop")
    upgraded.start()
    assert upgraded.execute(query) == privileges
