"""`mppctl start` with the edited file starts a node until a shrink has removed it."""

from contextlib import closing

import pytest

from harness.accounts import create_accounts
from harness.growth import start_nodes
from harness.manual_hosts import ManualHosts


def test_cluster_restarts_with_the_edited_file_during_a_shrink(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=2) as hosts:
        hosts.start()
        servers = [*hosts.data_nodes, hosts.standby, hosts.coordinator]
        create_accounts(hosts)
        hosts.set_data_nodes(1)
        # The open writer keeps the shards on their leaders, as a long transfer would.
        with closing(hosts.connect(autocommit=False)) as writer:
            writer.execute("UPDATE accounts SET balance = 1")
            assert (
                hosts.run("resize", hosts.coordinator, "--timeout=5", check=False).returncode != 0
            )
            for node in servers:
                node.kill()
        start_nodes(hosts, servers)
        assert hosts.fetch_balance() == 0
        hosts.run("resize", hosts.coordinator)


@pytest.mark.parametrize("is_removed", [False, True])
def test_node_beside_a_remaining_one_starts_until_it_is_removed(tmp_path, is_removed):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        leaving_node = hosts.add_drained_node(hosts.data_nodes[0])
        hosts.edit_config("\ndrained = true", "")
        hosts.start()
        create_accounts(hosts)
        hosts.set_data_nodes(1)
        if is_removed:
            hosts.run("resize", hosts.coordinator)
        leaving_node.kill()
        hosts.data_nodes[0].kill()
        hosts.run("start", leaving_node)
        assert bool(leaving_node.get_pid()) != is_removed
        assert hosts.fetch_balance() == 0
