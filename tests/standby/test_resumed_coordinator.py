"""A paused coordinator has missed a promotion, and then meets rolled-back servers."""

import signal
from contextlib import ExitStack

import psycopg
import pytest

from harness import wait_until
from harness.accounts import create_accounts, make_balance_query
from harness.cluster import run_mppctl
from harness.growth import kill_drained_node, start_nodes
from harness.manual_hosts import ManualHosts
from harness.node import list_child_pids, send_signal


def copy_disks(nodes):
    with ExitStack() as stack:
        for node in nodes:
            stack.enter_context(node.pause())
        return [node.copy_disk() for node in nodes]


def restore_disks(hosts, nodes, disks):
    for node, disk in zip(nodes, disks, strict=True):
        node.restore_disk(disk)
    start_nodes(hosts, nodes, has_config_file=False)


def wait_for_voters(hosts, voter_count):
    wait_until(lambda: hosts.execute("TABLE mpp.standby") == [("attached", voter_count)])


def wait_for_reconnection(hosts, server, nodes, log_offset):
    """Waits until the resumed `server` has activated `nodes`, or has deferred that."""
    query = "SELECT name FROM mpp.nodes WHERE last_error LIKE 'it has restarted%'"

    def has_reconnected(node):
        is_up = f'"{node.name}" is up' in server.read_log()[log_offset:]
        return is_up or (node.name,) in hosts.execute(query, server)

    wait_until(lambda: all(map(has_reconnected, nodes)), ignored_errors=(psycopg.Error,))


def fetch_error(hosts, server):
    with pytest.raises(psycopg.OperationalError) as error:
        hosts.execute("SELECT FROM pg_database", server)
    return str(error.value)


def assert_queries_fail(hosts, server):
    for query in (make_balance_query(), "SELECT FROM pg_database", make_balance_query()):
        with pytest.raises(psycopg.OperationalError):
            hosts.execute(query, server)


def test_rolled_back_standby_confirms_no_replaced_coordinator(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=3, has_mirrors=True) as hosts:
        hosts.start()
        create_accounts(hosts)
        hosts.wait_for_replay()
        replaced = hosts.coordinator
        rolled_back_nodes = [hosts.standby, *hosts.data_nodes[:2]]
        with replaced.pause():
            disks = copy_disks(rolled_back_nodes)
            hosts.promote("--timeout=60")
            hosts.fetch_balance()
            hosts.execute("UPDATE accounts SET balance = 7")
            for node in (hosts.coordinator, *hosts.data_nodes):
                node.kill()
            restore_disks(hosts, rolled_back_nodes, disks)
            log_offset = len(replaced.read_log())
        wait_for_reconnection(hosts, replaced, hosts.data_nodes[:2], log_offset)
        assert_queries_fail(hosts, replaced)
        with pytest.raises(psycopg.OperationalError):
            hosts.execute("SELECT FROM pg_database", hosts.coordinator)


def test_half_of_the_nodes_confirm_no_rolled_back_standby(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=2, has_mirrors=True) as hosts:
        hosts.start()
        create_accounts(hosts)
        hosts.wait_for_replay()
        replaced, successor = hosts.coordinator, hosts.standby
        with replaced.pause(), hosts.data_nodes[1].pause():
            disks = copy_disks([successor])
            # The first data node breaks the tie, and half of the nodes suffice for a commit.
            hosts.promote("--timeout=60")
            update = "UPDATE accounts SET balance = 7 RETURNING 1"
            wait_until(lambda: hosts.execute(update), ignored_errors=(psycopg.Error,))
            for node in (successor, hosts.data_nodes[0]):
                node.kill()
            restore_disks(hosts, [successor], disks)
        assert_queries_fail(hosts, replaced)


def test_reads_beside_a_restarted_standby_need_most_nodes_or_force(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=2) as hosts:
        hosts.start()
        hosts.data_nodes[1].kill()
        wait_until(lambda: hosts.execute("SELECT 1 FROM mpp.nodes WHERE state = 'down'"))
        hosts.standby.kill()
        start_nodes(hosts, [hosts.standby])
        query = "SELECT 1 FROM pg_database"
        wait_until(lambda: "mppctl start --force" in fetch_error(hosts, hosts.coordinator))
        hosts.run("start", hosts.coordinator, "--force", "--timeout=3", check=False)
        wait_until(lambda: hosts.execute(query), ignored_errors=(psycopg.OperationalError,))


def test_replaced_coordinator_awaits_a_returned_node_after_its_restart(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=4, has_mirrors=True) as hosts:
        hosts.start()
        create_accounts(hosts)
        *voters, informed_node = hosts.data_nodes
        hosts.run("stop", informed_node)
        wait_for_voters(hosts, 3)
        replaced = hosts.coordinator
        with replaced.pause():
            disks = copy_disks(voters)
            hosts.promote("--timeout=60")
            hosts.run("start", informed_node)
            hosts.fetch_balance()
            hosts.execute("UPDATE accounts SET balance = 7")
            for node in (hosts.coordinator, *hosts.data_nodes):
                node.kill()
            restore_disks(hosts, voters, disks)
            log_offset = len(replaced.read_log())
        wait_for_reconnection(hosts, replaced, voters, log_offset)
        replaced.kill()
        hosts.run("detach-standby", replaced, "--timeout=15", check=False)
        assert_queries_fail(hosts, replaced)


def test_replaced_coordinator_awaits_a_drained_node_that_was_running(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=2) as hosts:
        hosts.start()
        create_accounts(hosts)
        hosts.set_data_nodes(2, drained_index=1)
        hosts.run("resize", hosts.coordinator)
        wait_for_voters(hosts, 1)
        replaced, voters = hosts.coordinator, hosts.data_nodes[:1]
        with replaced.pause():
            disks = copy_disks(voters)
            hosts.promote("--timeout=60")
            hosts.set_data_nodes(2)
            hosts.run("resize", hosts.coordinator)
            hosts.execute("UPDATE accounts SET balance = 7")
            for node in (hosts.coordinator, hosts.data_nodes[1]):
                node.kill()
            restore_disks(hosts, voters, disks)
            log_offset = len(replaced.read_log())
        wait_for_reconnection(hosts, replaced, voters, log_offset)
        run_mppctl("detach-standby", *hosts.get_layout(replaced)[:2], "--timeout=8", check=False)
        assert_queries_fail(hosts, replaced)


@pytest.mark.parametrize("is_standby_restarted", [False, True])
def test_coordinator_continues_with_restarted_nodes_beside_a_lost_one(
    tmp_path, is_standby_restarted
):
    with ManualHosts(tmp_path / "hosts", node_count=3) as hosts:
        hosts.start()
        hosts.execute("CREATE TABLE notes (id int) USING heap")
        for node in hosts.data_nodes:
            node.kill()
        wait_until(lambda: hosts.execute("SELECT bool_and(state = 'down') FROM mpp.nodes")[0][0])
        log_offset = len(hosts.coordinator.read_log())
        if is_standby_restarted:
            hosts.standby.kill()
            start_nodes(hosts, [hosts.standby])
        start_nodes(hosts, hosts.data_nodes[:2])
        if is_standby_restarted:
            wait_for_reconnection(hosts, hosts.coordinator, hosts.data_nodes[:2], log_offset)
            hosts.run("start", hosts.coordinator, "--force", "--timeout=3", check=False)
        query = "INSERT INTO notes VALUES (1) RETURNING id"
        wait_until(lambda: hosts.execute(query), ignored_errors=(psycopg.OperationalError,))


def test_node_states_from_before_the_pause_confirm_no_rolled_back_standby(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=3) as hosts:
        hosts.start()
        hosts.wait_for_replay()
        replaced, successor = hosts.coordinator, hosts.standby
        dispatcher_pids = replaced.get_worker_pids("pg_mpp dispatcher")
        other_pids = {replaced.get_pid(), *list_child_pids(replaced.get_pid())} - {*dispatcher_pids}
        with replaced.pause():
            disks = copy_disks([successor])
            hosts.promote("--timeout=60")
            statement = "CREATE TABLE notes () USING heap"
            wait_until(lambda: not hosts.execute(statement), ignored_errors=(psycopg.Error,))
            for node in (successor, *hosts.data_nodes):
                node.kill()
            restore_disks(hosts, [successor], disks)
            # The dispatcher resumes after the succession worker has reached the standby.
            send_signal(list(other_pids), signal.SIGCONT)
            wait_until(lambda: "has restarted" in fetch_error(hosts, replaced))
        for _ in range(2):
            assert "has restarted" in fetch_error(hosts, replaced)


def test_crashed_coordinator_awaits_no_stopped_drained_node(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=2) as hosts:
        hosts.start()
        create_accounts(hosts)
        hosts.set_data_nodes(2, drained_index=1)
        hosts.run("resize", hosts.coordinator)
        kill_drained_node(hosts, hosts.data_nodes[1])
        servers = [hosts.standby, hosts.data_nodes[0]]
        for server in servers:
            server.kill()
        hosts.coordinator.kill("pg_mpp dispatcher")
        wait_until(lambda: "reinitializing" in hosts.coordinator.read_log())
        start_nodes(hosts, servers)
        assert hosts.fetch_balance() == 0
