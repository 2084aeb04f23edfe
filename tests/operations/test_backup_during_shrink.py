"""A backup accepts the edited configuration file while a shrink is unfinished, as start does."""

from harness import run_mppctl
from harness.hosts import Hosts


def test_backup_accepts_the_configuration_of_an_unfinished_shrink(tmp_path):
    with Hosts(tmp_path / "hosts", has_mirrors=True, node_count=3) as hosts:
        hosts.start()
        hosts.execute("CREATE TABLE events AS SELECT generate_series(1, 1000) AS id")
        hosts.set_data_nodes(2)
        with hosts.connect(autocommit=False) as writer:
            # The open writer keeps the leaders on data2, as a large transfer would.
            writer.execute("DELETE FROM events")
            assert hosts.run("resize", hosts.coordinator, "--timeout=3", check=False).returncode
            hosts.run("backup", hosts.coordinator, "--to", tmp_path / "backup")
        run_mppctl("verify-backup", "--from", tmp_path / "backup")
