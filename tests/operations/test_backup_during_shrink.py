"""A backup accepts the edited configuration file while a shrink is unfinished, as start does."""

import pytest

from harness import run_mppctl
from harness.hosts import Hosts


@pytest.mark.parametrize("runs_start", [False, True])
def test_backup_accepts_the_configuration_of_an_unfinished_shrink(tmp_path, runs_start):
    with Hosts(tmp_path / "hosts", has_mirrors=True, node_count=3) as hosts:
        hosts.start()
        hosts.execute("CREATE TABLE events AS SELECT generate_series(1, 1000) AS id")
        hosts.set_data_nodes(2)
        with hosts.connect(autocommit=False) as writer:
            # The open writer keeps the leaders on data2, as a large transfer would.
            writer.execute("DELETE FROM events")
            assert hosts.run("resize", hosts.coordinator, "--timeout=3", check=False).returncode
            if runs_start:
                hosts.run("start", hosts.coordinator)
            hosts.run("backup", hosts.coordinator, "--to", tmp_path / "backup")
        run_mppctl("verify-backup", "--from", tmp_path / "backup")


def test_backup_follows_two_starts_with_fewer_nodes(tmp_path):
    with Hosts(tmp_path / "hosts", has_mirrors=True, node_count=4) as hosts:
        hosts.start()
        for node_count in (3, 2):
            hosts.set_data_nodes(node_count)
            hosts.run("start", hosts.coordinator)
        hosts.run("backup", hosts.coordinator, "--to", tmp_path / "backup")
        run_mppctl("verify-backup", "--from", tmp_path / "backup")
