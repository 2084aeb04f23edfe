"""A running server has missed its partner's election and a resize, and its voter is rolled back."""

from contextlib import contextmanager

import psycopg
import pytest

from harness import wait_until
from harness.accounts import create_accounts, make_balance_query
from harness.cluster import run_mppctl
from harness.growth import kill_drained_node, start_nodes
from harness.manual_hosts import ManualHosts


class MovableHosts(ManualHosts):
    second_host_number = 4

    def _add_node(self, header, name, host_number, port_offset):
        host_number = self.second_host_number if name == "data1" else host_number
        return super()._add_node(header, name, host_number, port_offset)


@pytest.fixture
def hosts(tmp_path):
    with MovableHosts(tmp_path / "hosts", node_count=2) as hosts:
        yield hosts


def start_with_one_voter(hosts, history):
    """The second node is drained and "running" or "stopped", or is "unlisted"."""
    if history == "unlisted":
        hosts.set_data_nodes(1)
    hosts.start()
    create_accounts(hosts)
    hosts.execute("CREATE TABLE notes USING heap AS SELECT 0 AS id")
    if history != "unlisted":
        hosts.set_data_nodes(2, drained_index=1)
        hosts.run("resize", hosts.coordinator)
    if history == "stopped":
        kill_drained_node(hosts, hosts.data_nodes[1])
    hosts.wait_for_attachment()


def start_standby(hosts):
    """The coordinator shows the standby as attached even while that is starting."""
    start_nodes(hosts, [hosts.standby])
    query = "SELECT 1 FROM pg_database"
    wait_until(lambda: hosts.execute(query, hosts.standby), ignored_errors=(psycopg.Error,))
    # A commit succeeds only once the standby streams.
    commit = "COMMENT ON SCHEMA public IS 'standby started'"
    wait_until(lambda: hosts.execute(commit) == [], ignored_errors=(psycopg.Error,))
    hosts.wait_for_attachment()


@contextmanager
def miss_election(hosts, paused_server, is_informed_node_up, has_config_file=True):
    """The body makes the partner win. That one commits with two nodes, and is killed."""
    hosts.execute("UPDATE accounts SET balance = 1")
    hosts.wait_for_replay()
    hosts.wait_for_state("attached", hosts.standby)
    first_node = hosts.data_nodes[0]
    with paused_server.pause():
        if paused_server == hosts.standby:
            # Otherwise the standby would find later WAL in its socket buffer.
            hosts.execute("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_replication")
        with first_node.pause():
            old_disk = first_node.copy_disk()
        yield
        hosts.set_data_nodes(2)
        start_nodes(hosts, [hosts.data_nodes[1]])
        hosts.run("resize", hosts.coordinator)
        hosts.execute("UPDATE accounts SET balance = 7; UPDATE notes SET id = 7")
        hosts.coordinator.kill()
        if not is_informed_node_up:
            hosts.data_nodes[1].kill()
        first_node.restore_disk(old_disk)
    start_nodes(hosts, [first_node], has_config_file)


def miss_detachment(hosts, is_informed_node_up, has_config_file=True):
    with miss_election(hosts, hosts.standby, is_informed_node_up, has_config_file):
        hosts.run("detach-standby", hosts.coordinator, "--timeout=20")


def run_election(hosts, command, server, has_config_file):
    """Returns the error output. The timeout exceeds the wait for optional nodes."""
    layout = hosts.get_layout(server)[: None if has_config_file else 2]
    return run_mppctl(command, *layout, "--timeout=8", check=False).stderr


def assert_standby_is_not_promoted(hosts, has_config_file):
    error = run_election(hosts, "promote", hosts.standby, has_config_file)
    assert "did not get enough votes" in error
    assert hosts.execute("SELECT pg_is_in_recovery()", hosts.standby) == [(True,)]
    with pytest.raises(psycopg.OperationalError):
        hosts.execute("TABLE notes", hosts.standby)
    hosts.standby.kill()
    start_nodes(hosts, [hosts.coordinator, *hosts.data_nodes])
    query = "TABLE notes"
    assert wait_until(lambda: hosts.execute(query), ignored_errors=(psycopg.Error,)) == [(7,)]


@pytest.mark.parametrize("is_informed_node_up", [False, True])
def test_promotion_loses_no_commit(hosts, is_informed_node_up):
    start_with_one_voter(hosts, "stopped")
    # The standby starts with the file of the coming growth, and catches up.
    hosts.set_data_nodes(2)
    hosts.standby.kill()
    start_standby(hosts)
    miss_detachment(hosts, is_informed_node_up)
    assert_standby_is_not_promoted(hosts, has_config_file=False)


def test_formerly_drained_node_objects_without_a_file(hosts):
    start_with_one_voter(hosts, "stopped")
    miss_detachment(hosts, is_informed_node_up=True)
    assert "did not get enough votes" in run_election(hosts, "promote", hosts.standby, False)
    # The objection outlasts its node, also for reads.
    hosts.data_nodes[1].kill()
    assert_standby_is_not_promoted(hosts, has_config_file=False)


def test_promotion_awaits_a_drained_node_that_was_running(hosts):
    start_with_one_voter(hosts, "running")
    miss_detachment(hosts, is_informed_node_up=False)
    assert_standby_is_not_promoted(hosts, has_config_file=False)


@pytest.mark.parametrize("is_informed_node_up", [False, True])
def test_promotion_asks_the_added_node_of_its_file(hosts, is_informed_node_up):
    start_with_one_voter(hosts, "unlisted")
    miss_detachment(hosts, is_informed_node_up, has_config_file=False)
    assert_standby_is_not_promoted(hosts, has_config_file=True)


@pytest.mark.parametrize("is_informed_node_up", [False, True])
def test_promotion_asks_the_added_node_of_its_voter(hosts, is_informed_node_up):
    start_with_one_voter(hosts, "unlisted")
    miss_detachment(hosts, is_informed_node_up)
    assert_standby_is_not_promoted(hosts, has_config_file=False)


def test_promotion_asks_the_new_address_of_a_removed_node(hosts):
    hosts.start()
    create_accounts(hosts)
    hosts.execute("CREATE TABLE notes USING heap AS SELECT 0 AS id")
    # The removed node keeps running at the address that the standby's configuration has.
    hosts.set_data_nodes(1)
    hosts.run("resize", hosts.coordinator)
    hosts.wait_for_attachment()
    hosts.second_host_number = 9
    miss_detachment(hosts, is_informed_node_up=True, has_config_file=False)
    assert_standby_is_not_promoted(hosts, has_config_file=True)


def test_outdated_list_of_a_voter_blocks_no_promotion(hosts):
    """The voter's stored configuration is from before a shrink, unlike that of the standby."""
    hosts.start()
    create_accounts(hosts)
    first_node, removed_node = hosts.data_nodes
    hosts.set_data_nodes(1)
    hosts.run("resize", hosts.coordinator)
    for node in (removed_node, hosts.standby):
        node.kill()
    start_standby(hosts)
    hosts.execute("UPDATE accounts SET balance = 7")
    hosts.wait_for_replay()
    hosts.wait_for_state("attached", hosts.standby)
    for node in (hosts.coordinator, first_node):
        node.kill()
    start_nodes(hosts, [first_node], has_config_file=False)
    query = "SHOW mpp.data_nodes"
    rows = wait_until(lambda: hosts.execute(query, first_node), ignored_errors=(psycopg.Error,))
    assert "data1" in rows[0][0]
    hosts.promote("--timeout=60")
    assert hosts.fetch_balance() == 7


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="neither the standby nor its voter has the address of the added node",
)
def test_added_node_that_no_reachable_file_lists_objects(hosts):
    start_with_one_voter(hosts, "unlisted")
    miss_detachment(hosts, is_informed_node_up=True, has_config_file=False)
    run_election(hosts, "promote", hosts.standby, has_config_file=False)
    if "is being promoted" in hosts.standby.read_log():
        pytest.fail("the standby was promoted without the last commit")


@pytest.mark.parametrize("history", ["stopped", "unlisted"])
def test_replaced_coordinator_does_not_continue_alone(hosts, history):
    start_with_one_voter(hosts, history)
    replaced = hosts.coordinator
    with miss_election(hosts, replaced, is_informed_node_up=False):
        hosts.promote("--timeout=60")
    assert "did not get enough votes" in run_election(hosts, "detach-standby", replaced, True)
    with pytest.raises(psycopg.OperationalError):
        hosts.execute(make_balance_query(), replaced)


def test_late_objection_of_a_drained_node_rejects_the_disk(hosts):
    start_with_one_voter(hosts, "stopped")
    miss_detachment(hosts, is_informed_node_up=False)
    hosts.set_data_nodes(2, drained_index=1)
    hosts.promote("--force")
    start_nodes(hosts, [hosts.data_nodes[1]])

    def is_rejected():
        try:
            hosts.execute("TABLE notes")
        except psycopg.OperationalError as error:
            return "old copy" in str(error)
        return False

    wait_until(is_rejected)


@pytest.mark.parametrize("command", ["promote", "detach-standby"])
def test_restarted_voter_elects_beside_a_stopped_drained_node(hosts, command):
    """Both servers have started with a file that has that node in use."""
    start_with_one_voter(hosts, "stopped")
    hosts.execute("UPDATE accounts SET balance = 7")
    winner, loser = hosts.standby, hosts.coordinator
    if command == "detach-standby":
        winner, loser = loser, winner
    for node in (loser, hosts.data_nodes[0]):
        node.kill()
    start_nodes(hosts, hosts.data_nodes[:1])
    run_mppctl(command, *hosts.get_layout(winner)[:2], "--timeout=60")
    hosts.coordinator = winner
    assert hosts.fetch_balance() == 7
