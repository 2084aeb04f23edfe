"""A promoted standby starts with a configuration that has changed since its last start."""

import pytest

from harness.accounts import create_accounts
from harness.hosts import Hosts


@pytest.mark.parametrize("is_config_changed", [False, True])
def test_promoted_standby_restarts(tmp_path, is_config_changed):
    with Hosts(tmp_path / "hosts") as hosts:
        hosts.start()
        create_accounts(hosts)
        hosts.wait_for_attachment()
        hosts.promote()
        hosts.run("stop", hosts.coordinator)
        if is_config_changed:
            hosts.edit_config("[settings]", '[settings]\nwork_mem = "8MB"')
        hosts.run("start", hosts.coordinator)
        assert hosts.fetch_balance() == 0
