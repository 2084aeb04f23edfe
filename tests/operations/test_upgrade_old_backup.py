"""A backup that the mppctl of 0.3.0 takes of an upgraded coordinator can be restored."""

import pytest
from test_upgrade import get_previous_bin_directory

from harness.accounts import create_accounts, make_balance_query
from harness.backups import restore_backup
from harness.hosts import Hosts
from harness.paths import BIN_DIRECTORY

pytestmark = pytest.mark.previous_release


def test_backup_after_a_rolling_upgrade_can_be_restored(tmp_path):
    previous_directory = get_previous_bin_directory("0.3.0")
    with Hosts(tmp_path / "hosts", node_count=1) as hosts:
        hosts.bin_directory = previous_directory
        hosts.start()
        hosts.wait_for_attachment()
        create_accounts(hosts)
        for node in (*hosts.data_nodes, hosts.standby, hosts.coordinator):
            hosts.bin_directory = previous_directory
            hosts.run("stop", node)
            hosts.bin_directory = BIN_DIRECTORY
            hosts.run("start", node)
            hosts.wait_for_attachment()
        assert hosts.fetch_balance() == 0

        hosts.bin_directory = previous_directory
        hosts.run("backup", hosts.coordinator, "--to", tmp_path / "backup")
        hosts.bin_directory = BIN_DIRECTORY
    with restore_backup(tmp_path / "backup", tmp_path / "restored") as restored:
        assert restored.fetch_value(make_balance_query()) == 0
