"""Which stopped nodes a restart of the whole cluster awaits, around a resize."""

import psycopg
import pytest

from harness import wait_until
from harness.accounts import create_accounts, make_balance_query
from harness.growth import add_nodes, fail_growth, kill_drained_node, start_nodes
from harness.manual_hosts import ManualHosts


@pytest.fixture
def hosts(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        hosts.start()
        create_accounts(hosts)
        yield hosts


def list_base_servers(hosts):
    return [hosts.coordinator, hosts.standby, hosts.data_nodes[0]]


def shrink_to_first_node(hosts, is_drained, is_running=False):
    """Adds data1, and then drains or removes it. Returns that node."""
    add_nodes(hosts, 2)
    node = hosts.data_nodes[1]
    hosts.set_data_nodes(2 if is_drained else 1, drained_index=1)
    hosts.run("resize", hosts.coordinator)
    hosts.wait_for_attachment()
    if is_running:
        hosts.execute("SELECT mpp.refresh_shard_views()")
    elif is_drained:
        kill_drained_node(hosts, node)
    else:
        node.kill()
    return node


def roll_back_growth(hosts):
    """Commits with data1, and returns the other servers to earlier disks. They are stopped."""
    servers = list_base_servers(hosts)
    hosts.wait_for_replay()
    with hosts.standby.pause(), hosts.data_nodes[0].pause():
        old_disks = [node.copy_disk() for node in servers]
    hosts.set_data_nodes(1)
    add_nodes(hosts, 2)
    hosts.execute("UPDATE accounts SET balance = 7")
    for node, old_disk in zip(servers, old_disks, strict=True):
        node.restore_disk(old_disk)


def fetch_error(hosts):
    with pytest.raises(psycopg.OperationalError) as error:
        hosts.execute(make_balance_query())
    return str(error.value)


def assert_data1_is_awaited(hosts):
    wait_until(lambda: "data1" in fetch_error(hosts))
    # Each attempt waits for mpp.peer_timeout.
    for _ in range(2):
        assert "data1" in fetch_error(hosts)


@pytest.mark.parametrize("history", ["new", "drained", "removed", "failed"])
def test_old_disk_awaits_the_stopped_node_of_a_later_resize(hosts, history):
    if history == "failed":
        fail_growth(hosts, 2)
    elif history != "new":
        shrink_to_first_node(hosts, is_drained=history == "drained")
    roll_back_growth(hosts)
    hosts.data_nodes[1].kill()
    # Only the machine's record of the resize shows that the node may be in use.
    start_nodes(hosts, list_base_servers(hosts), has_config_file=False)
    assert_data1_is_awaited(hosts)
    start_nodes(hosts, [hosts.data_nodes[1]])
    wait_until(lambda: "old copy" in fetch_error(hosts))


def test_objection_of_a_drained_node_outlasts_its_stop(hosts):
    shrink_to_first_node(hosts, is_drained=True)
    roll_back_growth(hosts)
    # The machine has no record of the resize if its whole directory is rolled back.
    (hosts.coordinator.data_directory.parent / "resize_map_version").unlink(missing_ok=True)
    start_nodes(hosts, list_base_servers(hosts), has_config_file=False)
    wait_until(lambda: "old copy" in fetch_error(hosts))
    hosts.data_nodes[1].kill()
    assert_data1_is_awaited(hosts)


def roll_back_machines(hosts):
    """As roll_back_growth(), and stops data1. No machine keeps a record of the resize."""
    roll_back_growth(hosts)
    (hosts.coordinator.data_directory.parent / "resize_map_version").unlink(missing_ok=True)
    hosts.data_nodes[1].kill()


def test_rolled_back_machine_awaits_a_formerly_drained_node(hosts):
    shrink_to_first_node(hosts, is_drained=True)
    roll_back_machines(hosts)
    start_nodes(hosts, list_base_servers(hosts))
    assert_data1_is_awaited(hosts)


def test_rolled_back_machine_awaits_a_formerly_removed_node(hosts):
    shrink_to_first_node(hosts, is_drained=False)
    roll_back_machines(hosts)
    start_nodes(hosts, list_base_servers(hosts))
    assert_data1_is_awaited(hosts)
    start_nodes(hosts, [hosts.data_nodes[1]])
    wait_until(lambda: "old copy" in fetch_error(hosts))


def test_rolled_back_configuration_awaits_a_formerly_drained_node(hosts):
    shrink_to_first_node(hosts, is_drained=True, is_running=True)
    roll_back_machines(hosts)
    hosts.set_data_nodes(2, drained_index=1)
    start_nodes(hosts, list_base_servers(hosts))
    assert_data1_is_awaited(hosts)
    # An orderly restart does not end the wait.
    hosts.run("stop", hosts.coordinator)
    start_nodes(hosts, [hosts.coordinator])
    assert_data1_is_awaited(hosts)
    start_nodes(hosts, [hosts.data_nodes[1]])
    wait_until(lambda: "old copy" in fetch_error(hosts))


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="all disks and files equal those of a cluster with a lost drained node",
)
def test_rolled_back_configuration_awaits_a_node_that_was_drained_and_stopped(hosts):
    shrink_to_first_node(hosts, is_drained=True)
    roll_back_machines(hosts)
    hosts.set_data_nodes(2, drained_index=1)
    start_nodes(hosts, list_base_servers(hosts))
    # This fails as soon as a query is answered.
    assert_data1_is_awaited(hosts)


def restart_base_servers(hosts, has_config_file=True):
    for node in list_base_servers(hosts):
        node.kill()
    return start_nodes(hosts, list_base_servers(hosts), has_config_file)


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("is_drained", [False, True])
def test_emptied_node_blocks_no_restart(hosts, is_drained, is_running):
    shrink_to_first_node(hosts, is_drained, is_running)
    hosts.execute("UPDATE accounts SET balance = 7")
    hosts.set_data_nodes(2 if is_drained else 1, drained_index=1)
    restart_base_servers(hosts)
    assert hosts.fetch_balance() == 7
    # A file that has the node in use may be later than the disks.
    hosts.set_data_nodes(2)
    restart_base_servers(hosts)
    if is_running:
        assert hosts.fetch_balance() == 7
    else:
        assert_data1_is_awaited(hosts)
    # The stored configuration is now that outdated one.
    for _ in range(2):
        restart_base_servers(hosts, has_config_file=False)
        assert hosts.fetch_balance() == 7


def test_drained_node_that_is_lost_in_the_power_cut_needs_one_forced_start(hosts):
    node = shrink_to_first_node(hosts, is_drained=True, is_running=True)
    hosts.coordinator.kill()
    node.kill()
    restart_base_servers(hosts)
    assert_data1_is_awaited(hosts)
    hosts.run("start", hosts.coordinator, "--force")
    hosts.execute("SELECT mpp.refresh_shard_views()")
    restart_base_servers(hosts)
    assert hosts.fetch_balance() == 0


@pytest.mark.parametrize("is_coordinator_last", [False, True])
def test_drained_node_may_stay_down_after_a_shutdown(hosts, is_coordinator_last):
    node = shrink_to_first_node(hosts, is_drained=True, is_running=True)
    servers = [hosts.standby, node, hosts.data_nodes[0]]
    servers.insert(len(servers) if is_coordinator_last else 0, hosts.coordinator)
    for server in servers:
        hosts.run("stop", server)
    start_nodes(hosts, list_base_servers(hosts))
    assert hosts.fetch_balance() == 0


def test_failed_growth_blocks_no_restart(hosts):
    fail_growth(hosts, 2)
    # A later growth with the same file may have succeeded.
    restart_base_servers(hosts)
    assert_data1_is_awaited(hosts)
    restart_base_servers(hosts, has_config_file=False)
    assert hosts.fetch_balance() == 0
    hosts.set_data_nodes(1)
    restart_base_servers(hosts)
    assert hosts.fetch_balance() == 0


def test_forced_start_ends_the_wait_for_a_node_that_was_never_started(hosts):
    hosts.set_data_nodes(2)
    restart_base_servers(hosts)
    assert_data1_is_awaited(hosts)
    assert "data1" in hosts.run("start", hosts.coordinator).stderr
    hosts.run("start", hosts.coordinator, "--force")
    assert hosts.fetch_balance() == 0
