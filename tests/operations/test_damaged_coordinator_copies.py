"""A backup or a new standby does not copy a damaged state file of a running coordinator."""

from harness import run_mppctl
from harness.accounts import create_accounts, make_balance_query
from harness.backups import restore_backup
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
