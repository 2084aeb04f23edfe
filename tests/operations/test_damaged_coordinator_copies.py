"""A backup or a new standby does not copy a damaged state file of a running coordinator."""

import hashlib
import re

import pytest
from test_backup_completeness import edit_manifest

from harness import Cluster, run_mppctl, wait_until
from harness.accounts import create_accounts, make_balance_query
from harness.backups import restore_backup
from harness.commands import get_mppctl_error
from harness.manual_hosts import ManualHosts

PAGE_BYTES = 8192


def replace_epoch_block(server, content):
    """Returns the previous content. A running coordinator neither reads nor writes this block."""
    with (server.data_directory / "global/9876").open("r+b") as file:
        file.seek(PAGE_BYTES)
        previous_content = file.read(PAGE_BYTES)
        file.seek(PAGE_BYTES)
        file.write(content)
    return previous_content


def test_backup_refuses_a_damaged_block(start_cluster, tmp_path):
    cluster = start_cluster(1)
    create_accounts(cluster)
    cluster.execute("SELECT mpp.create_snapshot('first')")
    cluster.execute("CHECKPOINT")
    arguments = ("backup", "--dir", cluster.directory, "--to", tmp_path / "backup")
    content = replace_epoch_block(cluster.coordinator, bytes(PAGE_BYTES))
    result = run_mppctl(*arguments, check=False)
    assert result.returncode != 0
    assert 'block 1 of the coordinator\'s file "global/9876"' in result.stderr

    replace_epoch_block(cluster.coordinator, content)
    run_mppctl(*arguments)
    run_mppctl("verify-backup", "--from", tmp_path / "backup")
    with restore_backup(tmp_path / "backup", tmp_path / "restored") as restored:
        assert restored.fetch_value(make_balance_query()) == 0


def replace_backup_file(backup, path, content):
    """Also updates the manifest, as if the file had been damaged before it was copied."""
    path.write_bytes(content)
    with edit_manifest(backup) as manifest:
        summary = {"byte_count": len(content), "sha256": hashlib.sha256(content).hexdigest()}
        manifest["files"][str(path.relative_to(backup))] = summary


def test_backup_with_a_damaged_coordinator_file_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(1)
    create_accounts(cluster)
    cluster.execute("SELECT mpp.create_snapshot('first')")
    cluster.execute("CHECKPOINT")
    older_content = (cluster.coordinator.data_directory / "global/9882").read_bytes()
    cluster.execute("SELECT mpp.create_snapshot('second')")
    backup = tmp_path / "backup"
    run_mppctl("backup", "--dir", cluster.directory, "--to", backup)
    label = (backup / "coordinator/backup_label").read_text()
    (wal_name,) = re.findall(r"START WAL LOCATION: .* \(file (\w+)", label)
    for name, damage, message in [
        ("global/9876", lambda data: data[:PAGE_BYTES], 'file "global/9876"'),
        ("global/9880", lambda data: bytes(PAGE_BYTES) + data[PAGE_BYTES:], 'file "global/9880"'),
        ("global/9880", lambda data: data[:PAGE_BYTES], 'file "global/9880"'),
        ("global/9882", lambda _: older_content, 'file "global/9882"'),
        ("global/9882", lambda _: b"", 'file "global/9882"'),
        ("backup_label", lambda _: b"", "no start position"),
        (f"pg_wal/{wal_name}", lambda data: bytes(len(data)), "its WAL ends before"),
    ]:
        path = backup / "coordinator" / name
        content = path.read_bytes()
        replace_backup_file(backup, path, damage(content))
        assert message in get_mppctl_error("verify-backup", "--from", backup)
        replace_backup_file(backup, path, content)
    run_mppctl("verify-backup", "--from", backup)


def test_attachment_keeps_the_last_intact_copy(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        hosts.start()
        create_accounts(hosts)
        hosts.execute("CHECKPOINT")
        replace_epoch_block(hosts.coordinator, bytes(PAGE_BYTES))
        assert "global/9876" in hosts.run("attach-standby", hosts.standby, check=False).stderr
        hosts.coordinator.kill()
        hosts.promote()
        assert hosts.fetch_balance() == 0


@pytest.fixture
def backup(start_cluster, tmp_path):
    """A backup whose WAL does not rewrite the list of snapshots."""
    cluster = start_cluster(1)
    create_accounts(cluster)
    cluster.execute("SELECT mpp.create_snapshot('first')")
    # The start records the outcome of that transaction in the list.
    cluster.stop(cluster.coordinator)
    cluster.start()
    run_mppctl("backup", "--dir", cluster.directory, "--to", tmp_path / "backup")
    return tmp_path / "backup"


@pytest.fixture
def restored(tmp_path):
    cluster = Cluster(tmp_path / "restored", 1)
    yield cluster
    run_mppctl("stop", "--dir", cluster.directory, "--immediate", check=False)
    cluster.close()


def test_restore_refuses_a_damaged_file_before_it_installs_a_server(backup, restored):
    arguments = ("--from", backup, "--dir", restored.directory, "--port", restored.port)
    for name, message in [
        ("global/9876", 'file "global/9876"'),
        ("global/9880", 'file "global/9880"'),
        ("backup_label", "no start position"),
    ]:
        path = backup / "coordinator" / name
        content = path.read_bytes()
        replace_backup_file(backup, path, b"")
        assert message in get_mppctl_error("restore", *arguments, "--timeout=5")
        assert not list(restored.directory.glob("*/PG_VERSION"))
        replace_backup_file(backup, path, content)


def test_restore_continues_after_a_damaged_snapshot_list_is_dropped(backup, restored):
    replace_backup_file(backup, backup / "coordinator/global/9882", b"")
    arguments = ("--from", backup, "--dir", restored.directory, "--port", restored.port)
    run_mppctl("restore", *arguments, "--timeout=1", check=False)
    wait_until(lambda: '"global/9882"' in restored.coordinator.read_log())
    assert run_mppctl("restore", *arguments, "--timeout=1", check=False).returncode != 0
    run_mppctl("stop", "--dir", restored.directory)
    for name in ("global/9882", "global/9883"):
        (restored.coordinator.data_directory / name).unlink()
    run_mppctl("restore", *arguments)
    assert restored.fetch_value(make_balance_query()) == 0
    assert restored.execute("TABLE mpp.snapshots") == []
