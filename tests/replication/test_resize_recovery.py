"""mppctl resize beside other commands, restarts and interruptions."""

import signal
from contextlib import closing, contextmanager

from harness import run_mppctl, wait_until
from harness.accounts import create_accounts, make_balance_query
from harness.commands import get_mppctl_error, spawn_mppctl
from harness.hosts import Hosts
from harness.shards import list_copy_counts


@contextmanager
def hold_resize(cluster, node_count, *arguments):
    """Starts a resize to `node_count` nodes, which an open transaction delays within the block."""
    writer = cluster.connect(autocommit=False)
    writer.execute("UPDATE accounts SET balance = 1")
    with closing(writer), spawn_mppctl("resize", *arguments) as resize:
        query = "SELECT 1 FROM mpp.nodes WHERE NOT is_drained"
        wait_until(lambda: len(cluster.execute(query)) == node_count)
        yield resize, writer


def test_second_resize_on_a_machine_is_refused(start_cluster):
    cluster = start_cluster(2, max_node_count=3)
    create_accounts(cluster)
    cluster.set_node_count(3)
    with hold_resize(cluster, 3, "--dir", cluster.directory, "--nodes=3") as (resize, writer):
        arguments = ("--dir", cluster.directory, "--nodes=2", "--timeout=5")
        assert "another resize" in get_mppctl_error("resize", *arguments)
        writer.commit()
        assert resize.wait() == 0


def test_resize_that_another_machine_has_superseded_changes_nothing(tmp_path):
    with Hosts(tmp_path / "hosts", node_count=3) as hosts:
        hosts.set_data_nodes(2)
        hosts.start()
        create_accounts(hosts)
        hosts.set_data_nodes(3)
        hosts.run("start", hosts.data_nodes[2])
        with hold_resize(hosts, 3, *hosts.get_layout(hosts.coordinator)) as (resize, writer):
            resize.send_signal(signal.SIGSTOP)
            writer.commit()
            hosts.set_data_nodes(2)
            hosts.run("resize", hosts.standby)
            resize.send_signal(signal.SIGCONT)
            assert "another command has changed" in resize.communicate()[1]
        assert hosts.execute("SELECT count(*) FROM mpp.nodes") == [(2,)]
        assert hosts.fetch_balance() == 1


def test_resize_keeps_the_options_of_a_restart(start_cluster):
    cluster = start_cluster(2, max_node_count=3)
    create_accounts(cluster)
    cluster.set_node_count(3)
    with hold_resize(cluster, 3, "--dir", cluster.directory, "--nodes=3") as (resize, _):
        cluster.stop()
        run_mppctl("start", "--dir", cluster.directory, "--set=work_mem=7MB")
        assert resize.wait() == 0
    cluster.restart()
    assert cluster.fetch_value("SHOW work_mem") == "7MB"


def test_coordinator_restarts_with_the_file_of_an_unfinished_resize(tmp_path):
    with Hosts(tmp_path / "hosts", node_count=3) as hosts:
        hosts.set_data_nodes(2)
        hosts.edit_config(f'[standby]\nhost = "127.0.0.2"\nport = {hosts.standby.port}', "")
        for node in (*hosts.data_nodes, hosts.coordinator):
            hosts.run("start", node)
        create_accounts(hosts)
        hosts.set_data_nodes(3)
        hosts.run("start", hosts.data_nodes[2])
        with hold_resize(hosts, 3, *hosts.get_layout(hosts.coordinator)):
            hosts.coordinator.kill()
        hosts.run("start", hosts.coordinator)
        hosts.run("resize", hosts.coordinator)
        assert hosts.fetch_balance() == 0


def test_resize_is_repeated_after_an_interruption_in_initdb(start_cluster):
    cluster = start_cluster(1, max_node_count=2)
    create_accounts(cluster)
    cluster.set_node_count(2)
    arguments = ("resize", "--dir", cluster.directory, "--nodes=2")
    with spawn_mppctl(*arguments):
        wait_until(lambda: list(cluster.directory.glob("data1*")))
    run_mppctl(*arguments, "--timeout=60")
    assert cluster.fetch_value(make_balance_query()) == 0


def test_second_data_host_adds_a_second_copy(tmp_path):
    with Hosts(tmp_path / "hosts") as hosts:
        hosts.edit_config("mirrors = false", "")
        hosts.set_data_nodes(1)
        hosts.start()
        create_accounts(hosts)
        hosts.set_data_nodes(2)
        hosts.run("start", hosts.data_nodes[1])
        hosts.run("resize", hosts.coordinator)
        assert list_copy_counts(hosts) == [2] * 8


def test_third_copy_needs_a_restart(tmp_path):
    with Hosts(tmp_path / "hosts", has_mirrors=True, node_count=3) as hosts:
        hosts.start()
        hosts.edit_config("mirrors = true", "mirrors = 2")
        assert "when the cluster is restarted" in hosts.run("resize", hosts.coordinator).stderr
        assert list_copy_counts(hosts) == [2] * 12


def test_resize_ends_if_the_coordinator_is_paused(start_cluster):
    cluster = start_cluster(2)
    create_accounts(cluster)
    arguments = ("--dir", cluster.directory, "--nodes=1", "--timeout=10")
    with hold_resize(cluster, 1, *arguments) as (resize, _), cluster.coordinator.pause():
        assert resize.wait(120) == 1
