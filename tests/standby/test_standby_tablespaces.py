"""Copies of a coordinator that has a tablespace outside its data directory."""

import os
import tempfile
from pathlib import Path

import pytest

from harness.commands import get_mppctl_error
from harness.manual_hosts import ManualHosts


@pytest.fixture
def location():
    with tempfile.TemporaryDirectory() as directory:
        Path(directory).chmod(0o755)
        yield Path(directory) / "disk=1"


def create_directory(path, node):
    path.mkdir(parents=True)
    owner = node.data_directory.stat()
    os.chown(path, owner.st_uid, owner.st_gid)


def create_notes(cluster, location):
    cluster.execute(f"CREATE TABLESPACE fast LOCATION '{location}'")
    cluster.execute("CREATE TABLE notes USING heap TABLESPACE fast AS SELECT 1 AS id")


@pytest.fixture
def hosts(tmp_path, location):
    """The link `location` leads to the directory of the host on which a process works."""
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        entry = f'[standby]\nhost = "127.0.0.2"\nport = {hosts.standby.port}'
        hosts.edit_config(entry, "# standby")
        for node in (*hosts.data_nodes, hosts.coordinator):
            hosts.run("start", node)
        for node in (hosts.coordinator, hosts.standby):
            create_directory(node.data_directory.with_name("tablespace"), hosts.coordinator)
        location.symlink_to("/proc/self/cwd/../tablespace")
        create_notes(hosts, location)
        hosts.run("stop", hosts.coordinator)
        hosts.edit_config("# standby", entry)
        for node in (hosts.coordinator, hosts.standby):
            hosts.run("start", node)
        hosts.wait_for_attachment()
        yield hosts


def test_replaced_coordinator_with_a_tablespace_is_attached(hosts, location, monkeypatch):
    hosts.coordinator.kill()
    hosts.promote()
    hosts.execute("UPDATE notes SET id = 2")
    monkeypatch.chdir(hosts.standby.log_path.parent)
    hosts.run("attach-standby", hosts.standby)
    query = (
        "SELECT id, pg_tablespace_location(oid) FROM notes, pg_tablespace WHERE spcname = 'fast'"
    )
    assert hosts.execute(query, hosts.standby) == [(2, str(location))]
    assert not list(location.glob("**/mpp_*"))


def test_attachment_does_not_replace_the_tablespace_of_the_coordinator(
    hosts, location, monkeypatch
):
    hosts.run("detach-standby", hosts.coordinator)
    hosts.run("stop", hosts.standby)
    path = hosts.standby.data_directory.with_name("tablespace")
    path.rename(path.with_name("unmounted"))
    path.symlink_to("../127.0.0.1/tablespace")
    (version_directory,) = path.iterdir()
    inode = version_directory.stat().st_ino
    monkeypatch.chdir(hosts.standby.log_path.parent)
    assert "cannot share" in hosts.run("attach-standby", hosts.standby, check=False).stderr
    assert version_directory.stat().st_ino == inode
    assert not list(location.glob("**/mpp_*"))


def test_local_standby_is_refused_before_it_is_stored(location, start_cluster):
    cluster = start_cluster(1)
    create_directory(location, cluster.coordinator)
    create_notes(cluster, location)
    cluster.stop()
    assert "would share" in get_mppctl_error("start", "--dir", cluster.directory, "--standby")
    cluster.start()
    assert cluster.fetch_value("TABLE notes") == 1
