"""A node that a resize has emptied blocks no promotion, if every copy of the file is current."""

import pytest

from harness import wait_until
from harness.accounts import create_accounts, run_in_background
from harness.growth import kill_drained_node, start_nodes
from harness.manual_hosts import ManualHosts


class SharedHosts(ManualHosts):
    """data1 runs on the standby's machine."""

    def _add_node(self, header, name, host_number, port_offset):
        return super()._add_node(header, name, 2 if name == "data1" else host_number, port_offset)


def wait_for_voters(hosts, voter_count):
    wait_until(lambda: hosts.execute("TABLE mpp.standby") == [("attached", voter_count)])


def test_running_standby_awaits_no_node_that_was_drained_after_its_start(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=2) as hosts:
        hosts.start()
        create_accounts(hosts)
        hosts.set_data_nodes(2, drained_index=1)
        hosts.run("resize", hosts.coordinator)
        kill_drained_node(hosts, hosts.data_nodes[1])
        wait_for_voters(hosts, 1)
        hosts.execute("UPDATE accounts SET balance = 7")
        hosts.wait_for_replay()
        for node in (hosts.coordinator, hosts.data_nodes[0]):
            node.kill()
        # The postmaster restarts the standby's processes, without mppctl.
        log_offset = len(hosts.standby.read_log())
        hosts.standby.kill("checkpointer")
        wait_until(lambda: "this coordinator is a standby" in hosts.standby.read_log()[log_offset:])
        start_nodes(hosts, hosts.data_nodes[:1])
        hosts.promote("--timeout=60")
        assert hosts.fetch_balance() == 7


def test_restarted_standby_awaits_no_deleted_entry(tmp_path):
    with SharedHosts(tmp_path / "hosts", node_count=3) as hosts:
        machines = {node.data_directory.parent: node for node in hosts.nodes}.values()
        for run in [run_in_background(hosts.run, "start", node) for node in machines]:
            run.result()
        hosts.wait_for_attachment()
        create_accounts(hosts)
        hosts.set_data_nodes(1)
        hosts.run("resize", hosts.coordinator)
        wait_for_voters(hosts, 1)
        hosts.execute("UPDATE accounts SET balance = 7")
        for node in hosts.nodes:
            node.kill()
        start_nodes(hosts, [hosts.standby, hosts.data_nodes[0]])
        hosts.promote("--timeout=60")
        assert hosts.fetch_balance() == 7


@pytest.mark.parametrize("command", ["promote", "detach-standby"])
def test_running_server_awaits_no_removed_node(tmp_path, command):
    with ManualHosts(tmp_path / "hosts", node_count=2) as hosts:
        hosts.start()
        create_accounts(hosts)
        removed_node = hosts.data_nodes[1]
        hosts.set_data_nodes(1)
        hosts.run("resize", hosts.coordinator)
        wait_for_voters(hosts, 1)
        hosts.execute("UPDATE accounts SET balance = 7")
        winner, loser = hosts.standby, hosts.coordinator
        if command == "detach-standby":
            winner, loser = loser, winner
        for node in (removed_node, loser, *hosts.data_nodes):
            node.kill()
        start_nodes(hosts, hosts.data_nodes)
        hosts.run(command, winner, "--timeout=60")
        hosts.coordinator = winner
        assert hosts.fetch_balance() == 7
