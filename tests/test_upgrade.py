"""Clusters and backups of release 0.1.0 open whole.

The tests marked `previous_release` run that release's mppctl; `make upgrade-test` builds it.
"""

import os
import shutil
import subprocess
import tarfile
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, run_mppctl, wait_until
from harness.accounts import create_accounts
from harness.hosts import Hosts
from harness.node import Node
from harness.paths import BIN_DIRECTORY
from harness.shards import list_copy_counts
from upgrade_data import SETTINGS, check_tables, store_tables

# Release 0.1.0 wrote this backup of two nodes after store_tables(). Its password has no other use.
BACKUP_ARCHIVE = Path(__file__).with_name("backup-0.1.0.tar.xz")
EXTENSION_QUERY = """
    SELECT pg_describe_object(classid, objid, 0),
           CASE classid WHEN 'pg_proc'::regclass THEN pg_get_functiondef(objid)
                        WHEN 'pg_class'::regclass THEN pg_get_viewdef(objid) END,
           pg_get_acl(classid, objid, 0)::text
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


def get_previous_bin_directory():
    return Path(os.environ["MPP_PREVIOUS_BIN_DIRECTORY"])


def run_previous_mppctl(cluster, *arguments):
    run_mppctl(*arguments, "--dir", cluster.directory, bin_directory=get_previous_bin_directory())


def fail_over_first_node(cluster):
    cluster.data_nodes[0].kill()
    query = "SELECT state FROM mpp.nodes WHERE primary_name = 'mirror0'"
    wait_until(lambda: cluster.execute(query) == [("up",)], ignored_errors=(psycopg.Error,))


def start_previous_release(cluster, *arguments):
    settings = [f"--set={name}={value}" for name, value in cluster.settings.items()]
    run_previous_mppctl(
        cluster, "start", "--nodes=2", f"--port={cluster.port}", *settings, *arguments
    )


def restore_and_check(cluster, backup_directory):
    layout = ("--dir", cluster.directory, "--port", cluster.port)
    run_mppctl("verify-backup", "--from", backup_directory)
    run_mppctl("restore", "--from", backup_directory, *layout, "--mirrors")
    check_tables(cluster)
    assert list_copy_counts(cluster) == [2] * 8


def test_stored_backup_is_restored(cluster, upgraded, tmp_path):
    with tarfile.open(BACKUP_ARCHIVE) as archive:
        archive.extractall(tmp_path, filter="data")
    restore_and_check(upgraded, tmp_path / "backup")
    assert upgraded.execute(EXTENSION_QUERY) == cluster.execute(EXTENSION_QUERY)


@pytest.mark.previous_release
def test_backup_of_the_previous_release_is_restored(upgraded, tmp_path):
    start_previous_release(upgraded)
    store_tables(upgraded)
    run_previous_mppctl(upgraded, "backup", "--to", tmp_path / "backup")
    run_previous_mppctl(upgraded, "stop")
    shutil.rmtree(upgraded.directory)
    restore_and_check(upgraded, tmp_path / "backup")


@pytest.mark.previous_release
@pytest.mark.parametrize("is_crashed", [False, True], ids=["stopped", "crashed"])
@pytest.mark.parametrize("options", ["", "--mirrors", "--standby", "--mirrors --standby"])
def test_cluster_is_upgraded(upgraded, options, is_crashed):
    start_previous_release(upgraded, *options.split())
    store_tables(upgraded)
    run_previous_mppctl(upgraded, "stop", *["--immediate"] * is_crashed)
    upgraded.start()
    check_tables(upgraded)
    assert list_copy_counts(upgraded) == [1 + ("--mirrors" in options)] * 8
    assert not list(upgraded.directory.glob("mirror*"))
    upgraded.restart()
    row_count = upgraded.fetch_value("SELECT count(*) FROM parcels")
    if "--standby" in options:
        upgraded.coordinator.kill()
        run_mppctl("promote", "--dir", upgraded.directory)
        port = upgraded.port + (9 if "--mirrors" in options else 5)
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
