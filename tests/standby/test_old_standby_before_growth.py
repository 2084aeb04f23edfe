"""A standby with a disk from before a growth returns no stale rows while the added nodes run."""

from contextlib import suppress

import psycopg
import pytest

from harness.accounts import create_accounts
from harness.manual_hosts import ManualHosts


def add_nodes(hosts):
    hosts.set_data_nodes(3)
    for node in hosts.data_nodes[1:]:
        hosts.run("start", node, "--timeout=1", check=False)
    hosts.run("resize", hosts.coordinator)
    hosts.wait_for_attachment()


@pytest.mark.parametrize("is_copied_before_growth", [False, True])
def test_old_standby_returns_no_stale_rows(tmp_path, is_copied_before_growth):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        hosts.start()
        create_accounts(hosts)
        hosts.execute("CREATE TABLE notes (id int) USING heap")
        if not is_copied_before_growth:
            add_nodes(hosts)
        hosts.wait_for_replay()
        nodes = [hosts.data_nodes[0], hosts.standby]
        with hosts.coordinator.pause():
            old_disks = [node.copy_disk() for node in nodes]
        if is_copied_before_growth:
            add_nodes(hosts)
        hosts.execute("UPDATE accounts SET balance = balance + 1; INSERT INTO notes VALUES (1)")

        # data1 and data2 keep running, know the commit, and are in the standby's configuration.
        hosts.coordinator.kill()
        for node, old_disk in zip(nodes, old_disks, strict=True):
            node.restore_disk(old_disk)
        for node in nodes:
            hosts.run("start", node, "--timeout=10", check=False)
        for _ in range(3):
            with suppress(psycopg.OperationalError):
                assert hosts.execute("TABLE notes", hosts.standby) == [(1,)]
