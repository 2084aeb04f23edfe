"""A backup or a new standby does not copy a damaged state file of a running coordinator."""

from harness import run_mppctl
from harness.accounts import create_accounts, make_balance_query
from harness.backups import restore_backup
from harness.manual_hosts import ManualHosts

PAGE_BYTES = 8192


def zero_block(server, path, block_number):
    with (server.data_directory / path).open("r+b") as file:
        file.seek(block_number * PAGE_BYTES)
        file.write(bytes(PAGE_BYTES))


def test_backup_refuses_a_damaged_block(start_cluster, tmp_path):
    cluster = start_cluster(1)
    create_accounts(cluster)
    cluster.execute("SELECT mpp.create_snapshot('first')")
    cluster.execute("CHECKPOINT")
    arguments = ("backup", "--dir", cluster.directory, "--to", tmp_path / "backup")
    # A running coordinator does not write these blocks. The payload is in block 1 or 2.
    for path, numbers in [("global/9876", [1]), ("global/9882", [0]), ("global/9882", [1, 2])]:
        file = cluster.coordinator.data_directory / path
        content = file.read_bytes()
        for block_number in numbers:
            zero_block(cluster.coordinator, path, block_number)
        result = run_mppctl(*arguments, check=False)
        assert result.returncode != 0
        assert f'of the coordinator\'s file "{path}"' in result.stderr
        file.write_bytes(content)
    run_mppctl(*arguments)
    run_mppctl("verify-backup", "--from", tmp_path / "backup")
    with restore_backup(tmp_path / "backup", tmp_path / "restored") as restored:
        assert restored.fetch_value(make_balance_query()) == 0


def test_attachment_keeps_the_last_intact_copy(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        hosts.start()
        create_accounts(hosts)
        hosts.execute("CHECKPOINT")
        zero_block(hosts.coordinator, "global/9876", 1)
        assert "global/9876" in hosts.run("attach-standby", hosts.standby, check=False).stderr
        hosts.coordinator.kill()
        hosts.promote()
        assert hosts.fetch_balance() == 0
