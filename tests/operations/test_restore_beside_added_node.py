"""The restart of a restored cluster beside a node that was added after the backup."""

import shutil

import pytest

from harness.accounts import create_accounts, run_in_background
from harness.manual_hosts import ManualHosts

OBJECTION = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a restored disk looks like an old copy"
)


def run_on_hosts(hosts, command, nodes, *arguments):
    def run_command(node):
        return hosts.run(command, node, *arguments, "--timeout=60", check=False)

    return [run.result() for run in [run_in_background(run_command, node) for node in nodes]]


def restore_backup_from_before_growth(hosts, backup_directory, is_added_node_running):
    """Returns the restored servers. The configuration still lists the added node."""
    hosts.start()
    create_accounts(hosts)
    hosts.run("backup", hosts.coordinator, "--to", backup_directory)
    hosts.set_data_nodes(2)
    hosts.run("start", hosts.data_nodes[1], "--timeout=2", check=False)
    hosts.run("resize", hosts.coordinator)
    # The added node then follows an epoch that the backup lacks.
    hosts.run("stop", hosts.coordinator)
    hosts.run("start", hosts.coordinator)
    hosts.execute("UPDATE accounts SET balance = balance + 1")

    nodes = [hosts.coordinator, hosts.standby, hosts.data_nodes[0]]
    for node in nodes:
        node.destroy()
        shutil.rmtree(node.data_directory.parent)
    # The final resize of the restore refuses data1. The backup's nodes serve nevertheless.
    run_on_hosts(hosts, "restore", nodes, "--from", backup_directory)
    assert hosts.fetch_balance() == 0
    hosts.execute("UPDATE accounts SET balance = 7")
    hosts.wait_for_attachment()
    if not is_added_node_running:
        hosts.data_nodes[1].kill()
    return nodes


@pytest.mark.parametrize("is_added_node_running", [False, pytest.param(True, marks=OBJECTION)])
def test_restored_cluster_serves_after_a_restart(tmp_path, is_added_node_running):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        nodes = restore_backup_from_before_growth(hosts, tmp_path / "backup", is_added_node_running)
        for node in nodes:
            hosts.run("stop", node)
        results = run_on_hosts(hosts, "start", nodes)
        assert "old copy" not in results[0].stderr
        assert hosts.fetch_balance() == 7


def test_error_names_the_remedy(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        nodes = restore_backup_from_before_growth(hosts, tmp_path / "backup", True)
        for node in nodes:
            hosts.run("stop", node)
        assert "stop the node, and restart" in run_on_hosts(hosts, "start", nodes)[0].stderr
        hosts.data_nodes[1].kill()
        hosts.run("stop", hosts.coordinator)
        run_on_hosts(hosts, "start", nodes)
        assert hosts.fetch_balance() == 7
