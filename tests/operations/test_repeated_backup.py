"""A repeated backup reports success only if all parts have their files and the manifest."""

import pytest
from test_backup import back_up, backup_root, create_amounts  # noqa: F401

from harness import run_mppctl, wait_until
from harness.accounts import run_in_background
from harness.commands import spawn_mppctl


def fail_last_step(cluster, backup):
    """Returns the path of the copy of the manifest that data2 could not write."""
    node = cluster.data_nodes[2]
    create_amounts(cluster, "amounts")
    node.arm_fault("backup_after_segment", "pause")
    attempt = run_in_background(back_up, cluster, backup, "--on-nodes")
    node.wait_for_fault("backup_after_segment")
    part_manifest = backup / "data2/manifest.json"
    part_manifest.mkdir()
    node.disarm_all_faults()
    assert attempt.exception()
    part_manifest.rmdir()
    return part_manifest


@pytest.mark.parametrize("node_count", [3, 2])
def test_repeated_backup_after_a_resize(start_cluster, backup_root, node_count):  # noqa: F811
    cluster, backup = start_cluster(3, has_mirrors=True), backup_root / "backup"
    part_manifest = fail_last_step(cluster, backup)
    cluster.resize(node_count)
    back_up(cluster, backup, "--on-nodes")
    assert part_manifest.read_text() == (backup / "manifest.json").read_text()
    assert part_manifest.stat().st_uid == part_manifest.parent.stat().st_uid
    run_mppctl("verify-backup", "--from", backup)


def test_repeated_backup_without_the_option(start_cluster, backup_root):  # noqa: F811
    cluster, backup = start_cluster(3), backup_root / "backup"
    part_manifest = fail_last_step(cluster, backup)
    back_up(cluster, backup)
    assert part_manifest.read_text() == (backup / "manifest.json").read_text()


def test_repeated_backup_fails_for_an_unreachable_part(start_cluster, backup_root):  # noqa: F811
    cluster, backup = start_cluster(3), backup_root / "backup"
    part_directory = fail_last_step(cluster, backup).parent
    cluster.resize(2)
    # The coordinator's machine has an empty directory for a part on another machine's disk.
    part_directory.rename(backup_root / "other_machine")
    part_directory.mkdir()
    result = back_up(cluster, backup, "--on-nodes", check=False)
    assert result.returncode != 0
    assert 'the node of part "data2" has been removed' in result.stderr


@pytest.mark.parametrize("node_count", [3, 2])
def test_repeated_backup_reports_a_lost_file(start_cluster, backup_root, node_count):  # noqa: F811
    cluster, backup = start_cluster(3), backup_root / "backup"
    part_manifest = fail_last_step(cluster, backup)
    cluster.resize(node_count)
    path = next(part_manifest.parent.glob("*/*.segment"))
    path.unlink()
    result = back_up(cluster, backup, "--on-nodes", check=False)
    assert result.returncode != 0
    assert f'the backup is incomplete: file "{path}"' in result.stderr


def test_repeated_backup_awaits_the_backend_of_a_killed_one(start_cluster, backup_root):  # noqa: F811
    cluster, backup = start_cluster(1), backup_root / "backup"
    node = cluster.data_nodes[0]
    command = ("backup", "--dir", cluster.directory, "--to", backup, "--on-nodes")
    node.arm_fault("backup_before_manifest", "pause")
    with spawn_mppctl(*command):
        node.wait_for_fault("backup_before_manifest")
    with spawn_mppctl(*command) as repetition:
        query = "SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
        wait_until(lambda: cluster.execute(query, node))
        node.disarm_all_faults()
        assert repetition.wait() == 0
    assert (backup / "data0/manifest.json").read_text() == (backup / "manifest.json").read_text()


@pytest.mark.parametrize("options", [(), ("--on-nodes",)])
def test_repeated_backup_checks_its_own_files(start_cluster, backup_root, options):  # noqa: F811
    cluster, backup = start_cluster(1), backup_root / "backup"
    create_amounts(cluster, "amounts")
    back_up(cluster, backup, *options)
    # This is the state of a command that is killed after it has written the manifest.
    (backup / "unfinished_backup").touch()
    paths = [backup / "coordinator/global/pg_control", backup / "password"]
    if not options:
        paths.append(next(backup.glob("data0/*/*.segment")))
    for path in paths:
        content = path.read_bytes()
        for damaged_content in (None, content[:-1], bytes([content[0] ^ 1]) + content[1:]):
            path.unlink(missing_ok=True)
            if damaged_content is not None:
                path.write_bytes(damaged_content)
            result = back_up(cluster, backup, *options, check=False)
            assert result.returncode != 0
            assert f'the backup is incomplete: file "{path}"' in result.stderr
        path.write_bytes(content)
    back_up(cluster, backup, *options)
    run_mppctl("verify-backup", "--from", backup)
