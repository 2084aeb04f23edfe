"""A restore with a configuration that lacks mpp.history_retention is refused, as a start is."""

from contextlib import closing

import pytest

from harness import Cluster, run_mppctl


@pytest.mark.parametrize("has_subscription", [False, True])
def test_restore_needs_the_retention_of_its_backup(start_cluster, tmp_path, has_subscription):
    cluster = start_cluster(1, {"mpp.history_retention": "1d"})
    if has_subscription:
        cluster.execute(
            f"CREATE SUBSCRIPTION feed CONNECTION 'host=127.0.0.1 port={cluster.port}'"
            " PUBLICATION items WITH (connect = false)"
        )
    run_mppctl("backup", "--dir", cluster.directory, "--to", tmp_path / "backup")
    with closing(Cluster(tmp_path / "restored", 1)) as restored:
        path = tmp_path / "cluster.toml"
        path.write_text(
            '[settings]\nshared_buffers = "16MB"\n'
            f'[coordinator]\nhost = "127.0.0.1"\nport = {restored.port}\n'
            f'[[data]]\nhost = "127.0.0.1"\nport = {restored.port + 1}\n'
        )
        layout = ("--dir", restored.directory, "--config", path, "--host", "127.0.0.1")
        command = ("restore", "--from", tmp_path / "backup", *layout)
        assert "mpp.history_retention" in run_mppctl(*command, check=False).stderr
        run_mppctl(*command, "--set=mpp.history_retention=1d")
        assert restored.fetch_value("SHOW mpp.history_retention") == "1d"
        assert restored.execute("SELECT 1 FROM pg_subscription WHERE subenabled") == []
