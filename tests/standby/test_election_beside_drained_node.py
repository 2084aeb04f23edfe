"""A drained node with the original's disk does not stop a coordinator of the restored cluster."""

import shutil

import pytest

from harness import wait_until
from harness.accounts import create_accounts, run_in_background
from harness.manual_hosts import ManualHosts


@pytest.mark.parametrize("command", ["promote", "detach-standby"])
@pytest.mark.parametrize("is_drained_node_running", [False, True])
def test_election_succeeds_beside_a_drained_node(tmp_path, command, is_drained_node_running):
    with ManualHosts(tmp_path / "hosts", node_count=2) as hosts:
        hosts.start()
        create_accounts(hosts)
        hosts.set_data_nodes(2, drained_index=1)
        hosts.run("resize", hosts.coordinator)
        backup = tmp_path / "backup"
        hosts.run("backup", hosts.coordinator, "--to", backup)
        # The drained node then follows an epoch that the backup lacks.
        hosts.run("stop", hosts.coordinator)
        hosts.run("start", hosts.coordinator)
        wait_until(lambda: hosts.execute("SELECT bool_and(state = 'up') FROM mpp.nodes")[0][0])

        nodes = [hosts.coordinator, hosts.standby, hosts.data_nodes[0]]
        for node in nodes:
            node.destroy()
            shutil.rmtree(node.data_directory.parent)
        arguments = ("--from", backup, "--timeout=60")
        for run in [run_in_background(hosts.run, "restore", node, *arguments) for node in nodes]:
            run.result()
        hosts.execute("UPDATE accounts SET balance = 7")
        hosts.wait_for_attachment()
        if not is_drained_node_running:
            hosts.data_nodes[1].kill()
            wait_until(lambda: hosts.execute("SELECT 1 FROM mpp.nodes WHERE state = 'down'"))

        if command == "promote":
            hosts.coordinator.kill()
            hosts.promote()
        else:
            hosts.standby.kill()
            hosts.run(command, hosts.coordinator)
        assert hosts.fetch_balance() == 7
