"""A running standby has missed its detachment and a resize, and its only voter is rolled back."""

from contextlib import suppress

import pytest

from harness.accounts import create_accounts
from harness.growth import start_nodes
from harness.manual_hosts import ManualHosts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its disk counts as confirmed")
@pytest.mark.parametrize("is_informed_node_up", [False, True])
def test_promotion_loses_no_commit(tmp_path, is_informed_node_up):
    with ManualHosts(tmp_path / "hosts", node_count=2) as hosts:
        hosts.start()
        create_accounts(hosts)
        hosts.set_data_nodes(2, drained_index=1)
        hosts.run("resize", hosts.coordinator)
        hosts.wait_for_attachment()
        # The standby starts with the file of the coming growth, and catches up.
        hosts.set_data_nodes(2)
        hosts.standby.kill()
        start_nodes(hosts, [hosts.standby, hosts.data_nodes[1]])
        hosts.wait_for_attachment()
        hosts.execute("UPDATE accounts SET balance = 1")
        hosts.wait_for_replay()
        hosts.wait_for_state("attached", hosts.standby)
        first_node = hosts.data_nodes[0]
        with hosts.standby.pause():
            # Otherwise the standby would find later WAL in its socket buffer.
            hosts.execute("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_replication")
            with first_node.pause():
                old_disk = first_node.copy_disk()
            hosts.run("detach-standby", hosts.coordinator, "--timeout=20")
            hosts.run("resize", hosts.coordinator)
            hosts.execute("UPDATE accounts SET balance = 7")
            hosts.coordinator.kill()
            if not is_informed_node_up:
                hosts.data_nodes[1].kill()
            first_node.restore_disk(old_disk)
        start_nodes(hosts, [first_node])
        if hosts.run("promote", hosts.standby, "--timeout=60", check=False).returncode != 0:
            return
        hosts.coordinator, hosts.standby = hosts.standby, hosts.coordinator
        # The promoted server may also refuse to answer.
        with suppress(TimeoutError):
            assert hosts.fetch_balance() == 7
