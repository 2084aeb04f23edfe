"""A start rewrites each damaged block of global/9883 and global/9884, so that a backup succeeds."""

import pytest

from harness import run_mppctl

PAGE_BYTES = 8192


@pytest.mark.parametrize(("file_number", "block_number"), [(9884, 3), (9883, 0)])
def test_backup_succeeds_after_damage_to_the_position_file(
    start_cluster, tmp_path, file_number, block_number
):
    cluster = start_cluster(1)
    cluster.execute("SELECT mpp.create_snapshot('first')")
    cluster.stop()
    path = cluster.coordinator.data_directory / f"global/{file_number}"
    content = bytearray(path.read_bytes())
    content[block_number * PAGE_BYTES + PAGE_BYTES // 2] ^= 1
    path.write_bytes(content)
    cluster.start()
    run_mppctl("backup", "--dir", cluster.directory, "--to", tmp_path / "backup")
    assert "intact" in run_mppctl("verify-backup", "--from", tmp_path / "backup").stdout
