"""A cluster directory that has lost a file is not taken for a new one."""

import re

import pytest

from harness import run_mppctl
from harness.commands import get_mppctl_error


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(1, {"mpp.history_retention": "7d"})
    cluster.stop()
    return cluster


def test_start_without_the_stored_configuration_keeps_the_settings(cluster, tmp_path):
    directory = cluster.directory
    text = (directory / "cluster.toml").read_text()
    (directory / "cluster.toml").unlink()
    assert "cluster.toml" in get_mppctl_error("start", "--dir", directory, "--port", cluster.port)

    path = tmp_path / "cluster.toml"
    path.write_text("\n".join(line for line in text.splitlines() if "retention" not in line))
    arguments = ("start", "--dir", directory, "--config", path, "--host=127.0.0.1")
    assert "mpp.history_retention = '7d'" in get_mppctl_error(*arguments)
    run_mppctl(*arguments, "--set=mpp.history_retention=7d")
    assert cluster.fetch_value("SHOW mpp.history_retention") == "7d"


def test_configuration_that_has_lost_the_retention_is_refused(cluster):
    path = cluster.directory / "cluster.toml"
    path.write_text(re.sub(r".*history_retention.*\n", "", path.read_text()))
    assert "mpp.history_retention = '7d'" in get_mppctl_error("start", "--dir", cluster.directory)
    run_mppctl("start", "--dir", cluster.directory, "--set=mpp.history_retention=0")


def test_missing_or_wrong_password_does_not_replace_the_valid_one(cluster):
    path = cluster.directory / "password"
    password = path.read_text()
    path.unlink()
    assert "pgpass" in get_mppctl_error("start", "--dir", cluster.directory)
    path.write_text("wrong\n")
    assert "password" in get_mppctl_error("start", "--dir", cluster.directory)
    assert password in (cluster.directory / "pgpass").read_text()
    path.write_text(password)
    cluster.start()


def test_missing_secret_is_replaced_only_on_all_servers(cluster):
    cluster.start()
    cluster.stop(cluster.coordinator)
    (cluster.directory / "secret").unlink()
    assert "stop all servers" in get_mppctl_error("start", "--dir", cluster.directory)
    cluster.restart()


def test_server_does_not_start_without_the_settings_of_the_extension(cluster):
    path = cluster.coordinator.data_directory / "postgresql.conf"
    path.write_text(path.read_text()[:1000])
    assert "include 'mpp.conf'" in get_mppctl_error("start", "--dir", cluster.directory)
