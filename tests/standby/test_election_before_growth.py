"""A standby with a disk from before a growth wins no election while the added nodes run."""

import time

import psycopg
import pytest

from harness import wait_until
from harness.growth import add_nodes, start_nodes
from harness.manual_hosts import ManualHosts

# After a restart, the standby waits for five times mpp.promotion_delay.
PROMOTION_WAIT_SECONDS = 28


def restore_old_disks(hosts, node_count, is_copied_before_growth):
    """Kills the coordinator, and rolls back the standby and the initial nodes, a minority."""
    hosts.start()
    nodes = [*hosts.data_nodes, hosts.standby]
    hosts.execute("CREATE TABLE notes (id int) USING heap")
    if not is_copied_before_growth:
        add_nodes(hosts, node_count)
    hosts.wait_for_replay()
    with hosts.coordinator.pause():
        old_disks = [node.copy_disk() for node in nodes]
    if is_copied_before_growth:
        add_nodes(hosts, node_count)
    hosts.execute("INSERT INTO notes VALUES (1)")
    hosts.standby.kill()
    hosts.coordinator.kill()
    for node, old_disk in zip(nodes, old_disks, strict=True):
        node.restore_disk(old_disk)
    start_nodes(hosts, nodes)


@pytest.mark.parametrize("is_copied_before_growth", [False, True])
def test_current_coordinator_serves_after_its_restart(tmp_path, is_copied_before_growth):
    # node_count=4 reserves enough ports for seven nodes.
    settings = {"mpp.promotion_delay": "4s"}
    with ManualHosts(tmp_path / "hosts", node_count=4, settings=settings) as hosts:
        hosts.set_data_nodes(3)
        restore_old_disks(hosts, 7, is_copied_before_growth)
        time.sleep(PROMOTION_WAIT_SECONDS)
        is_promoted = "is being promoted" in hosts.standby.read_log()
        result = hosts.run("start", hosts.coordinator, "--timeout=5", check=False)
        assert "was replaced" not in result.stderr
        rows = wait_until(lambda: hosts.execute("TABLE notes"), ignored_errors=(psycopg.Error,))
        assert rows == [(1,)]
        assert not is_promoted


@pytest.mark.parametrize("is_copied_before_growth", [False, True])
def test_old_standby_gets_no_votes(tmp_path, is_copied_before_growth):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        restore_old_disks(hosts, 3, is_copied_before_growth)
        result = hosts.run("promote", hosts.standby, "--timeout=8", check=False)
        assert "did not get enough votes" in result.stderr
        assert hosts.execute("SELECT pg_is_in_recovery()", hosts.standby) == [(True,)]
