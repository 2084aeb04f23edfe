"""Servers with overlapping ranges of cluster versions are replaced one at a time.

Two test settings make a server offer the range of a later release.
"""

import psycopg
import pytest

from harness import run_mppctl, wait_until
from harness.accounts import create_accounts, make_balance_query
from harness.commands import get_mppctl_error
from harness.hosts import Hosts

VERSION = 8
VERSION_QUERY = "SELECT mpp.get_cluster_version()"


def set_version_range(node, min_version, max_version):
    with (node.data_directory / "postgresql.auto.conf").open("a") as file:
        file.write(f"mpp.test_min_cluster_version = {min_version}\n")
        file.write(f"mpp.test_max_cluster_version = {max_version}\n")


def wait_for_rows(cluster, query, expected_rows):
    wait_until(lambda: cluster.execute(query) == expected_rows, ignored_errors=(psycopg.Error,))


def start_refused_node(cluster, node):
    command = ("start", "--dir", cluster.directory, "--node", node.name, "--timeout=1")
    wait_until(lambda: get_mppctl_error(*command) and node.get_pid())


@pytest.mark.parametrize("last_name", ["coordinator", "standby", "data1"])
def test_version_rises_after_the_last_server_is_replaced(tmp_path, last_name):
    with Hosts(tmp_path / "hosts", has_mirrors=True) as hosts:
        hosts.start()
        create_accounts(hosts)
        wait_for_rows(hosts, VERSION_QUERY, [(VERSION,)])
        for node in sorted(hosts.nodes, key=lambda node: node.name == last_name):
            assert hosts.execute(VERSION_QUERY) == [(VERSION,)]
            hosts.run("stop", node)
            set_version_range(node, VERSION, VERSION + 1 + (node.name == "data0"))
            hosts.run("start", node)
            hosts.wait_for_attachment()
            hosts.execute("UPDATE accounts SET balance = balance + 1")
        wait_for_rows(hosts, VERSION_QUERY, [(VERSION + 1,)])
        hosts.coordinator.kill()
        hosts.promote()
        assert hosts.execute(VERSION_QUERY) == [(VERSION + 1,)]
        assert hosts.fetch_balance() == len(hosts.nodes)


def test_servers_without_the_active_version_are_refused(start_cluster, tmp_path):
    cluster = start_cluster(1, {"mpp.test_max_cluster_version": VERSION + 1})
    create_accounts(cluster)
    wait_for_rows(cluster, VERSION_QUERY, [(VERSION + 1,)])
    run_mppctl("backup", "--dir", cluster.directory, "--to", tmp_path / "backup")
    expected_error = f"has cluster version {VERSION + 1}, but this release supports at most"
    assert expected_error in get_mppctl_error("verify-backup", "--from", tmp_path / "backup")
    # The restart of the coordinator makes the data node store the version.
    for node in cluster.nodes:
        cluster.stop(node)
        set_version_range(node, VERSION, VERSION)
        start_refused_node(cluster, node)
        wait_until(lambda node=node: expected_error in node.read_log())
        cluster.stop(node)
        set_version_range(node, VERSION, VERSION + 1)
        cluster.start(node)
        assert cluster.fetch_value(make_balance_query()) == 0


def test_node_that_lacks_only_the_active_version_is_refused(start_cluster):
    cluster = start_cluster(1)
    wait_for_rows(cluster, VERSION_QUERY, [(VERSION,)])
    cluster.stop(cluster.coordinator)
    set_version_range(cluster.coordinator, VERSION, VERSION + 1)
    cluster.start(cluster.coordinator)
    node = cluster.data_nodes[0]
    cluster.stop(node)
    set_version_range(node, VERSION + 1, VERSION + 1)
    start_refused_node(cluster, node)
    query = f"SELECT state FROM mpp.nodes WHERE last_error ~ 'version {VERSION} is active'"
    wait_for_rows(cluster, query, [("refused",)])
    assert cluster.fetch_value(VERSION_QUERY) == VERSION


def test_node_starts_beside_a_compatible_release(start_cluster):
    cluster = start_cluster(1)
    path = cluster.coordinator.data_directory / "mpp.conf"
    path.write_text(path.read_text().replace("# mppctl ", "# mppctl 1"))
    cluster.restart(cluster.data_nodes[0])
    assert "each node with --node" in get_mppctl_error("start", "--dir", cluster.directory)
    path.write_text(path.read_text().replace("versions: ", "versions: 1"))
    error = get_mppctl_error("start", "--dir", cluster.directory, "--node", "data0")
    assert "runs another release" in error
