"""mppctl start and stop succeed only if they have reached their goal."""

import shutil

import pytest

from harness import wait_until
from harness.accounts import create_accounts, run_in_background
from harness.commands import get_mppctl_error
from harness.hosts import Hosts
from harness.shards import list_copy_counts, list_shards


@pytest.fixture
def start_hosts(tmp_path):
    """start_hosts(**options) returns started Hosts with the table `accounts`."""
    started = []

    def start_hosts(**options):
        started.append(Hosts(tmp_path / "hosts", **options))
        started[0].start()
        create_accounts(started[0])
        return started[0]

    yield start_hosts
    for hosts in started:
        hosts.__exit__()


def test_data_host_reports_that_its_node_is_refused(start_hosts):
    hosts = start_hosts()
    node = hosts.data_nodes[0]
    node.destroy()
    shutil.rmtree(node.data_directory.parent)
    assert "its disk is empty" in get_mppctl_error("start", *hosts.get_layout(node))


def test_start_waits_for_a_node_that_was_given_up(start_hosts):
    hosts = start_hosts(has_mirrors=True, settings={"mpp.repair_delay": "100ms"})
    node = hosts.data_nodes[0]
    hosts.run("stop", node)
    wait_until(lambda: not hosts.execute(f"SELECT 1 FROM mpp.shards WHERE node = '{node.name}'"))
    node.arm_fault("replica_before_install", "pause")
    command = ("start", *hosts.get_layout(node), "--timeout=3")
    get_mppctl_error(*command)
    node.wait_for_fault("replica_before_install")
    assert "has not caught up" in get_mppctl_error(*command)
    node.disarm_all_faults()
    hosts.run("start", node)
    assert len(list_shards(hosts, node)) == 9


def test_start_reports_a_node_that_the_file_lacks(start_hosts):
    hosts = start_hosts()
    hosts.run("stop", hosts.data_nodes[1])
    hosts.set_data_nodes(1)
    error = get_mppctl_error("start", *hosts.get_layout(hosts.coordinator), "--timeout=2")
    assert 'node "data1" is down' in error and "needs its entry" in error


def test_running_node_refuses_the_new_address_of_a_peer(start_hosts):
    hosts = start_hosts()
    hosts.edit_config('"127.0.0.3"', '"127.0.0.9"')
    assert "stop it first" in get_mppctl_error("start", *hosts.get_layout(hosts.data_nodes[1]))


def test_node_is_added_on_a_host_that_runs_another(start_hosts):
    hosts = start_hosts()
    node = hosts.add_drained_node(hosts.data_nodes[0])
    hosts.run("start", node)
    assert node.get_pid()


def test_set_option_is_kept_with_a_configuration_file(start_hosts):
    hosts = start_hosts()
    node = hosts.data_nodes[0]
    for arguments in (["--set=work_mem=7MB"], []):
        hosts.run("stop", node)
        hosts.run("start", node, *arguments)
        assert hosts.execute("SHOW work_mem", node) == [("7MB",)]


def test_commands_use_the_changed_password_of_the_file(start_hosts, tmp_path):
    hosts = start_hosts(has_mirrors=True)
    node = hosts.data_nodes[0]
    hosts.execute("ALTER ROLE postgres PASSWORD 'changed'")
    hosts.password = "changed"
    assert "No node was stopped" in get_mppctl_error("stop", *hosts.get_layout(node))
    hosts.edit_config('password = "password"', 'password = "changed"')
    for server in hosts.data_nodes:
        wait_until(lambda node=server: hosts.execute("SELECT 1", node), ignored_errors=(Exception,))
    hosts.run("attach-standby", hosts.standby)
    hosts.run("backup", hosts.coordinator, "--to", tmp_path / "backup")
    with hosts.connect(autocommit=False) as session:
        session.execute("UPDATE accounts SET balance = 1")
        stop = run_in_background(hosts.run, "stop", node)
        query = "SELECT 1 FROM pg_stat_activity WHERE query ~ 'mpp[.]announce_node_stop'"
        wait_until(lambda: stop.done() or hosts.execute(query))
    stop.result()
    assert hosts.fetch_balance() == 1


def test_promoted_standby_without_the_option_keeps_the_mirrors(start_hosts):
    hosts = start_hosts()
    hosts.run("stop", hosts.coordinator)
    hosts.run("start", hosts.coordinator, "--mirrors")
    hosts.wait_for_attachment()
    hosts.run("rebalance", hosts.coordinator)
    hosts.coordinator.kill()
    hosts.promote()
    hosts.run("rebalance", hosts.coordinator)
    assert list_copy_counts(hosts) == [2] * 8
