"""The election of a restarted standby while nodes that its layout lacks, or drains, are silent."""

from contextlib import ExitStack

import psycopg
import pytest

from harness import run_mppctl, wait_until
from harness.accounts import create_accounts
from harness.growth import add_nodes, fail_growth, kill_drained_node, start_nodes
from harness.manual_hosts import ManualHosts


@pytest.fixture
def hosts(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        hosts.start()
        create_accounts(hosts)
        yield hosts


def wait_for_worker(hosts, server):
    wait_until(lambda: hosts.execute("TABLE mpp.standby", server), ignored_errors=(psycopg.Error,))


def roll_back_growth(hosts, server):
    """Returns `server` and data0 to disks from before a growth, and kills the other server."""
    hosts.execute("CREATE TABLE notes (id int) USING heap")
    hosts.wait_for_replay()
    nodes = [hosts.data_nodes[0], server]
    with hosts.coordinator.pause():
        old_disks = [node.copy_disk() for node in nodes]
    hosts.set_data_nodes(1)
    add_nodes(hosts, 3)
    hosts.execute("INSERT INTO notes VALUES (1)")
    hosts.standby.kill()
    hosts.coordinator.kill()
    for node, old_disk in zip(nodes, old_disks, strict=True):
        node.restore_disk(old_disk)
    start_nodes(hosts, nodes)
    wait_for_worker(hosts, server)


def assert_promotion_fails(hosts):
    # The timeout covers several disk checks of mpp.peer_timeout.
    result = hosts.run("promote", hosts.standby, "--timeout=10", check=False)
    assert "did not get enough votes" in result.stderr
    assert "is being promoted" not in hosts.standby.read_log()


def assert_promotion_fails_beside_paused_nodes(hosts):
    with ExitStack() as stack:
        for node in hosts.data_nodes[1:]:
            stack.enter_context(node.pause())
        assert_promotion_fails(hosts)


def test_silence_of_added_nodes_is_no_acceptance(hosts):
    roll_back_growth(hosts, hosts.standby)
    assert_promotion_fails_beside_paused_nodes(hosts)
    start_nodes(hosts, [hosts.coordinator])
    rows = wait_until(lambda: hosts.execute("TABLE notes"), ignored_errors=(psycopg.Error,))
    assert rows == [(1,)]


def test_objection_outlasts_the_silence_of_its_node(hosts):
    # After this, the old disk awaits the added nodes only for mpp.peer_timeout.
    fail_growth(hosts, 3)
    roll_back_growth(hosts, hosts.standby)
    assert_promotion_fails(hosts)
    assert_promotion_fails_beside_paused_nodes(hosts)


def test_detachment_names_the_node_that_objects(hosts):
    roll_back_growth(hosts, hosts.coordinator)
    hosts.data_nodes[2].kill()
    error = hosts.run("detach-standby", hosts.coordinator, check=False).stderr
    assert "lacks commits" in error
    assert "data1" in error
    assert "data0" not in error


def test_running_nodes_elect_a_standby_before_a_growth(hosts):
    hosts.standby.kill()
    hosts.coordinator.kill()
    hosts.set_data_nodes(3)
    start_nodes(hosts, [hosts.standby])
    wait_for_worker(hosts, hosts.standby)
    hosts.promote()
    assert hosts.fetch_balance() == 0


@pytest.mark.parametrize("is_drained", [False, True])
def test_outdated_configuration_blocks_no_election_after_a_shrink(tmp_path, is_drained):
    with ManualHosts(tmp_path / "hosts", node_count=2) as hosts:
        hosts.start()
        create_accounts(hosts)
        remaining_node, removed_node = hosts.data_nodes
        hosts.set_data_nodes(2 if is_drained else 1, drained_index=1)
        hosts.run("resize", hosts.coordinator)
        hosts.wait_for_attachment()
        if is_drained:
            kill_drained_node(hosts, removed_node)
        hosts.wait_for_replay()
        for node in (hosts.standby, hosts.coordinator, remaining_node, removed_node):
            node.kill()
        start_nodes(hosts, [remaining_node])
        # Without --config, the standby's machine uses the node list from before the resize.
        directory = hosts.standby.data_directory.parent
        run_mppctl("start", "--dir", directory, "--timeout=3", check=False)
        wait_for_worker(hosts, hosts.standby)
        assert "data1" in hosts.execute("SHOW mpp.data_nodes", hosts.standby)[0][0]
        hosts.promote()
        assert hosts.fetch_balance() == 0
