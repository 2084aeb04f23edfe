"""A disk from before a split supplies every row that was committed before it was copied."""

import pytest
from test_lost_shards import ROW_COUNT as FACT_COUNT
from test_lost_shards import accept_data_loss, create_facts, run_command
from test_recovery_sources import PLANS, return_with_old_disk

from harness.shards import flip_middle_bit, list_shards

ROW_COUNT = 20000
COUNTS = "SELECT count(*), count(DISTINCT id) FROM notes WHERE id > 0"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(2, {"mpp.segment_file_min_rows": 500}, max_node_count=3)
    create_facts(cluster)
    cluster.execute("CREATE TABLE notes (key int PRIMARY KEY, id int)")
    cluster.execute(f"INSERT INTO notes SELECT n, n FROM generate_series(1, {ROW_COUNT}) n")
    return cluster


def copy_disks(cluster):
    return {node: node.copy_disk(f"{node.name}_old") for node in cluster.data_nodes}


def repeat_acceptance(cluster, *options):
    # The verification of the files can change the plan, which needs a second acceptance.
    exit_codes = (
        run_command(cluster, "recover-shard", "--accept-data-loss", *options).returncode
        for _ in range(3)
    )
    assert 0 in exit_codes


def return_with_unsplit_disk(cluster, is_column_dropped):
    if is_column_dropped:
        cluster.execute("ALTER TABLE notes DROP COLUMN key")
    disks = copy_disks(cluster)
    values = "-n" if is_column_dropped else "-n, -n"
    # Round-robin rows are distributed in batches, and each shard needs one.
    for first_id in range(1, 64000, 1000):
        ids = f"generate_series({first_id}, {first_id + 999})"
        cluster.execute(f"INSERT INTO notes SELECT {values} FROM {ids} n")
    cluster.resize(3)
    # Each shard is split into two with consecutive ids. This node lacks one half of such a pair.
    node = next(
        node
        for node in disks
        if any(
            shard_id ^ 1 not in list_shards(cluster, node)
            for shard_id in list_shards(cluster, node) - {-1}
        )
    )
    return_with_old_disk(cluster, node, disks[node])


UNKNOWN_DIVISION = pytest.mark.xfail(
    strict=True, reason="nothing records whether a split has divided a table by hash"
)


@pytest.mark.parametrize("is_column_dropped", [False, pytest.param(True, marks=UNKNOWN_DIVISION)])
def test_table_without_its_distribution_column_keeps_its_rows(cluster, is_column_dropped):
    return_with_unsplit_disk(cluster, is_column_dropped)
    repeat_acceptance(cluster, *(["--force"] if is_column_dropped else []))
    assert cluster.execute(COUNTS) == [(ROW_COUNT, ROW_COUNT)]


def test_table_with_an_unknown_division_is_named_before_any_change(cluster):
    return_with_unsplit_disk(cluster, is_column_dropped=True)
    result = run_command(cluster, "recover-shard", "--accept-data-loss")
    assert result.returncode == 1
    assert "nothing was changed" in result.stderr
    assert ": postgres.public.notes;" in result.stderr
    assert cluster.execute(PLANS) == [("needs acceptance", "old disk")]
    result = run_command(cluster, "recover-shard", "--accept-data-loss", "--force")
    assert result.returncode == 0
    assert "may lose or duplicate older rows" in result.stdout
    assert cluster.fetch_value("SELECT sum(amount) FROM facts") == FACT_COUNT


def test_dropped_column_needs_no_force_without_a_split(cluster):
    cluster.execute("ALTER TABLE notes DROP COLUMN key")
    node = cluster.data_nodes[0]
    return_with_old_disk(cluster, node, node.copy_disk())
    assert "resize" not in accept_data_loss(cluster)
    assert cluster.execute(COUNTS) == [(ROW_COUNT, ROW_COUNT)]


@pytest.mark.parametrize("is_resized", [False, True])
def test_damaged_files_of_one_table_spare_the_rows_of_another(cluster, is_resized):
    node = cluster.data_nodes[0]
    disk = node.copy_disk()
    # The files of `facts` have ten times as many rows as those of `notes`.
    paths = sorted(disk.glob("mpp_segments/*.segment"), key=lambda path: path.stat().st_size)
    for path in paths[len(paths) // 2 :]:
        flip_middle_bit(path)
    if is_resized:
        cluster.resize(3)
    return_with_old_disk(cluster, node, disk)
    result = run_command(cluster, "recover-shard", "--accept-data-loss")
    assert result.returncode == 1
    assert "the rows of its damaged files may be missing" in result.stdout
    repeat_acceptance(cluster)
    assert cluster.execute(COUNTS) == [(ROW_COUNT, ROW_COUNT)]
