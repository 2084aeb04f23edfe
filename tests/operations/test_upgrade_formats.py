"""State in the positional format of 0.2.x opens whole, and those releases refuse the new format."""

import psycopg
import pytest
from test_upgrade import (
    RELEASES_WITHOUT_CLUSTER_VERSION,
    get_previous_bin_directory,
    run_previous_mppctl,
    start_previous_release,
    upgraded,
)

from harness import BIN_DIRECTORY, run_mppctl, wait_until
from harness.accounts import create_accounts, make_balance_query, run_in_background
from harness.commands import get_mppctl_error
from harness.hosts import Hosts

__all__ = ["upgraded"]

pytestmark = pytest.mark.previous_release


@pytest.mark.parametrize("release", RELEASES_WITHOUT_CLUSTER_VERSION)
def test_earlier_release_refuses_an_upgraded_cluster_and_its_backup(upgraded, tmp_path, release):
    def get_previous_error(*arguments):
        directory = get_previous_bin_directory(release)
        result = run_mppctl(*arguments, bin_directory=directory, check=False)
        assert result.returncode == 1
        return result.stderr

    start_previous_release(upgraded, release=release)
    create_accounts(upgraded)
    config_path = upgraded.directory / "cluster.toml"
    previous_config = config_path.read_text()
    get_mppctl_error("backup", "--dir", upgraded.directory, "--to", tmp_path / "refused")
    run_previous_mppctl(upgraded, "stop", release=release)
    upgraded.start()
    run_mppctl("backup", "--dir", upgraded.directory, "--to", tmp_path / "backup")
    assert "its version is not 1" in get_previous_error(
        "verify-backup", "--from", tmp_path / "backup"
    )
    upgraded.stop()
    # The earlier mppctl may refuse the new file, and would then start no server.
    config_path.write_text(previous_config)

    def is_refused_by_all_nodes():
        get_previous_error("start", "--dir", upgraded.directory, "--timeout=2")
        return all("has format version" in node.read_log() for node in upgraded.nodes)

    wait_until(is_refused_by_all_nodes)
    upgraded.stop()
    upgraded.start()
    assert upgraded.fetch_value(make_balance_query()) == 0


def test_prepared_commit_and_votes_survive_the_upgrade(tmp_path):
    with Hosts(tmp_path / "hosts", has_mirrors=True) as hosts:
        hosts.bin_directory = get_previous_bin_directory("0.2.1")
        hosts.start()
        hosts.wait_for_attachment()
        create_accounts(hosts)
        hosts.coordinator.kill()
        hosts.promote()
        hosts.replace_stopped_standby()
        assert list(tmp_path.glob("hosts/*/data*/mpp_election_votes"))
        hosts.coordinator.arm_fault("commit_after_decision", "pause")
        update = run_in_background(hosts.execute, "UPDATE accounts SET balance = 1")
        hosts.coordinator.wait_for_fault("commit_after_decision")
        for node in (*hosts.data_nodes, hosts.standby, hosts.coordinator):
            node.kill()
        assert isinstance(update.exception(), psycopg.OperationalError)
        hosts.coordinator.disarm_fault("commit_after_decision")
        hosts.bin_directory = BIN_DIRECTORY
        hosts.start()
        hosts.coordinator.kill()
        hosts.promote()
        assert hosts.fetch_balance() == 1
