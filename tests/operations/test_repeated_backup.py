"""A repeated backup reports success only if each part on a node has its copy of the manifest."""

import pytest
from test_backup import back_up, backup_root, create_amounts  # noqa: F401

from harness.accounts import run_in_background

SKIPS_PART = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the configured nodes are visited"
)


@pytest.mark.parametrize("node_count", [3, pytest.param(2, marks=SKIPS_PART)])
def test_repeated_backup_after_a_resize(start_cluster, backup_root, node_count):  # noqa: F811
    cluster = start_cluster(3, has_mirrors=True)
    node, backup = cluster.data_nodes[2], backup_root / "backup"
    create_amounts(cluster, "amounts")
    node.arm_fault("backup_after_segment", "pause")
    attempt = run_in_background(back_up, cluster, backup, "--on-nodes")
    node.wait_for_fault("backup_after_segment")
    part_manifest = backup / "data2/manifest.json"
    part_manifest.mkdir()
    node.disarm_all_faults()
    assert attempt.exception()
    part_manifest.rmdir()
    cluster.resize(node_count)
    result = back_up(cluster, backup, "--on-nodes", check=False)
    assert part_manifest.exists() or result.returncode != 0
