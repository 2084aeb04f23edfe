"""The restart of a restored cluster beside a node that was added after the backup."""

import shutil

import psycopg
import pytest

from harness import wait_until
from harness.accounts import create_accounts, run_in_background
from harness.growth import add_nodes, start_nodes
from harness.manual_hosts import ManualHosts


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


def restart_hosts(hosts, nodes):
    for node in nodes:
        hosts.run("stop", node)
    return run_on_hosts(hosts, "start", nodes)


def check_service(hosts, results):
    assert not any("old copy" in result.stderr for result in results)
    assert hosts.fetch_balance() == 7


def test_restored_cluster_serves_after_a_restart(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        nodes = restore_backup_from_before_growth(hosts, tmp_path / "backup", True)
        check_service(hosts, restart_hosts(hosts, nodes))


@pytest.mark.parametrize("remedy", ["start the node", "correct the file", "omit the file"])
def test_restored_cluster_serves_beside_a_stopped_node(tmp_path, remedy):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        nodes = restore_backup_from_before_growth(hosts, tmp_path / "backup", False)
        for node in nodes:
            hosts.run("stop", node)
        if remedy == "omit the file":
            # The stored configuration lists the node too, but may be outdated.
            return check_service(hosts, start_nodes(hosts, nodes, has_config_file=False))
        # The file has that node in use, as it would after a growth that these disks lack.
        results = start_nodes(hosts, nodes)
        query = "SELECT 1 FROM mpp.nodes WHERE last_error LIKE '%(missing: data1)'"
        wait_until(lambda: hosts.execute(query), ignored_errors=(psycopg.Error,))
        with pytest.raises(psycopg.OperationalError, match=r"\(missing: data1\)"):
            hosts.execute("TABLE accounts")
        if remedy == "start the node":
            start_nodes(hosts, [hosts.data_nodes[1]])
        else:
            hosts.set_data_nodes(1)
            restart_results = restart_hosts(hosts, nodes)
            assert [result.returncode for result in restart_results] == [0] * len(nodes)
            results += restart_results
        check_service(hosts, results)


def test_restarted_standby_of_the_restored_cluster_reads_and_is_elected(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        nodes = restore_backup_from_before_growth(hosts, tmp_path / "backup", True)
        hosts.execute("CREATE TABLE notes USING heap AS SELECT 1")
        hosts.wait_for_replay()
        for node in nodes:
            node.kill()
        start_nodes(hosts, nodes[1:])
        rows = wait_until(
            lambda: hosts.execute("TABLE notes", hosts.standby), ignored_errors=(psycopg.Error,)
        )
        assert rows == [(1,)]
        hosts.promote()
        assert hosts.fetch_balance() == 7


def test_node_that_was_added_after_the_restore_detects_a_rollback(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        nodes = restore_backup_from_before_growth(hosts, tmp_path / "backup", False)
        shutil.rmtree(hosts.data_nodes[1].data_directory.parent)
        with hosts.standby.pause(), hosts.data_nodes[0].pause():
            old_disks = [node.copy_disk() for node in nodes]
        hosts.set_data_nodes(1)
        add_nodes(hosts, 2)
        hosts.execute("UPDATE accounts SET balance = 8")
        for node, old_disk in zip(nodes, old_disks, strict=True):
            node.restore_disk(old_disk)
        error = run_on_hosts(hosts, "start", nodes)[0].stderr
        assert 'old copy: it lacks data node "data1"' in error
        assert "stop the node, and restart" in error


def test_new_node_does_not_inherit_the_refusal_of_its_predecessor(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        restore_backup_from_before_growth(hosts, tmp_path / "backup", False)
        node = hosts.data_nodes[1]
        shutil.rmtree(node.data_directory.parent)
        start_nodes(hosts, [node])
        query = "SELECT state FROM mpp.nodes WHERE name = 'data1'"
        with node.pause():
            resize = run_in_background(hosts.run, "resize", hosts.coordinator)
            wait_until(lambda: resize.done() or hosts.execute(query))
            assert hosts.execute(query) in ([("down",)], [("connecting",)])
        resize.result()
        assert hosts.fetch_balance() == 7
