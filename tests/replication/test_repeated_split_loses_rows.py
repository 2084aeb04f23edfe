"""A disk from before a split supplies every row that was committed before it was copied."""

import re
from functools import partial

import pytest
from test_lost_shards import LATE_INSERT, accept_data_loss, create_facts, lose_disk, run_command
from test_lost_shards import ROW_COUNT as FACT_COUNT
from test_recovery_sources import PLANS, VERSION_6, resize_and_upgrade, return_with_old_disk

from harness import wait_until
from harness.shards import flip_middle_bit, list_shards

ROW_COUNT = 20000
COUNTS = "SELECT count(*), count(DISTINCT id) FROM notes WHERE id > 0"


def create_notes(cluster):
    create_facts(cluster)
    cluster.execute("CREATE TABLE notes (key int PRIMARY KEY, id int)")
    cluster.execute(f"INSERT INTO notes SELECT n, n FROM generate_series(1, {ROW_COUNT}) n")
    return cluster


@pytest.fixture
def cluster(start_cluster):
    return create_notes(start_cluster(2, {"mpp.segment_file_min_rows": 500}, max_node_count=5))


def copy_disks(cluster):
    return {node: node.copy_disk(f"{node.name}_old") for node in cluster.data_nodes}


def repeat_acceptance(cluster, *options):
    # The verification of the files can change the plan, which needs a second acceptance.
    exit_codes = (
        run_command(cluster, "recover-shard", "--accept-data-loss", *options).returncode
        for _ in range(3)
    )
    assert 0 in exit_codes


def insert_later_rows(cluster):
    # Round-robin rows are distributed in batches, and each shard needs one.
    for first_id in range(1, 64000, 1000):
        ids = f"generate_series({first_id}, {first_id + 999})"
        cluster.execute(f"INSERT INTO notes (id) SELECT -n FROM {ids} n")


def return_with_unsplit_disk(cluster, disks):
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
    return node


@pytest.mark.parametrize("is_column_dropped", [False, True])
def test_table_without_its_distribution_column_keeps_its_rows(cluster, is_column_dropped):
    if is_column_dropped:
        cluster.execute("ALTER TABLE notes DROP COLUMN key")
    else:
        cluster.execute("CREATE SEQUENCE keys START 100000")
        cluster.execute("ALTER TABLE notes ALTER key SET DEFAULT nextval('keys')")
    disks = copy_disks(cluster)
    insert_later_rows(cluster)
    cluster.resize(3)
    cluster.restart()
    return_with_unsplit_disk(cluster, disks)
    repeat_acceptance(cluster)
    assert cluster.execute(COUNTS) == [(ROW_COUNT, ROW_COUNT)]


def test_column_dropped_between_two_splits_loses_no_row(cluster):
    node = cluster.data_nodes[1]
    disk = node.copy_disk()
    cluster.resize(3)
    cluster.execute("ALTER TABLE notes DROP COLUMN key")
    cluster.execute("VACUUM notes")
    cluster.resize(5)
    return_with_old_disk(cluster, node, disk)
    repeat_acceptance(cluster)
    assert cluster.execute(COUNTS) == [(ROW_COUNT, ROW_COUNT)]


def test_split_by_hash_is_repeated_beside_deleted_round_robin_rows(cluster):
    cluster.execute("ALTER TABLE notes DROP COLUMN key")
    size_query = "SELECT sum(stored_bytes) FROM mpp.get_storage_usage('notes')"
    old_size = cluster.fetch_value(size_query)
    insert_later_rows(cluster)
    disks = copy_disks(cluster)
    cluster.execute("DELETE FROM notes WHERE id < 0")
    wait_until(lambda: cluster.fetch_value(size_query) == old_size)
    cluster.resize(3)
    return_with_unsplit_disk(cluster, disks)
    repeat_acceptance(cluster)
    assert cluster.execute(COUNTS) == [(ROW_COUNT, ROW_COUNT)]


def test_split_by_hash_is_repeated_on_a_vacuumed_disk(cluster):
    cluster.execute("ALTER TABLE notes DROP COLUMN key")
    cluster.stop()
    earlier_disks = copy_disks(cluster)
    cluster.start()
    cluster.execute("VACUUM notes")
    cluster.stop()
    disks = {node: node.copy_disk(f"{node.name}_vacuumed") for node in cluster.data_nodes}
    # As if the replicas had been replaced by copies of others, which VACUUM has not reached.
    for node, disk in earlier_disks.items():
        node.restore_disk(disk)
    run_command(cluster, "start")
    repeat_acceptance(cluster, *(f"--from={node.name}" for node in disks))
    cluster.resize(3)
    return_with_unsplit_disk(cluster, disks)
    repeat_acceptance(cluster)
    assert cluster.execute(COUNTS) == [(ROW_COUNT, ROW_COUNT)]


def recover_after_abandoned_split(cluster, finish_resize):
    create_notes(cluster)
    cluster.execute("ALTER TABLE notes DROP COLUMN key")
    cluster.execute("VACUUM notes")
    node = cluster.data_nodes[0]
    disk = node.copy_disk()
    writer = cluster.connect(autocommit=False)
    writer.execute("DELETE FROM facts")
    attempts = r"the split of shard (\d+) will be retried"
    for node_count in (2, 4):
        cluster.set_node_count(node_count)
        command = (cluster, "resize", "--nodes", node_count, "--timeout", 3)
        wait_until(lambda command=command: "no progress" in run_command(*command).stderr, 180)
        wait_until(lambda: len(set(re.findall(attempts, cluster.coordinator.read_log()))) == 4)
    cluster.restart()
    finish_resize(4)
    # The first node may have all parts of one shard, which any division restores.
    cluster.execute(LATE_INSERT)
    lose_disk(cluster.data_nodes[1])
    node.restore_disk(disk)
    assert run_command(cluster, "start").returncode == 1
    repeat_acceptance(cluster)
    assert cluster.execute(COUNTS) == [(ROW_COUNT, ROW_COUNT)]


def test_abandoned_split_into_fewer_parts_is_not_repeated(start_cluster):
    cluster = start_cluster(1, max_node_count=4)
    recover_after_abandoned_split(cluster, cluster.resize)


def test_abandoned_split_of_an_earlier_release_is_not_repeated(start_cluster):
    cluster = start_cluster(1, VERSION_6, max_node_count=4)
    recover_after_abandoned_split(cluster, partial(resize_and_upgrade, cluster))


def test_table_with_an_unknown_division_is_recovered_without_force(start_cluster):
    cluster = create_notes(start_cluster(2, VERSION_6, max_node_count=3))
    cluster.execute("ALTER TABLE notes DROP COLUMN key")
    disks = copy_disks(cluster)
    resize_and_upgrade(cluster)
    return_with_unsplit_disk(cluster, disks)
    result = run_command(cluster, "recover-shard")
    assert result.returncode == 1
    assert "may also return from other shards" in result.stdout
    assert cluster.execute(PLANS) == [("needs acceptance", "old disk")]
    accept_data_loss(cluster)
    assert cluster.fetch_value("SELECT sum(amount) FROM facts") == FACT_COUNT
    assert cluster.execute(COUNTS) == [(ROW_COUNT, ROW_COUNT)]


def test_split_by_an_earlier_release_is_repeated(start_cluster):
    cluster = create_notes(start_cluster(2, VERSION_6, max_node_count=3))
    cluster.execute("ALTER TABLE notes DROP COLUMN key")
    disks = copy_disks(cluster)
    insert_later_rows(cluster)
    resize_and_upgrade(cluster)
    return_with_unsplit_disk(cluster, disks)
    repeat_acceptance(cluster, "--force")
    assert cluster.execute(COUNTS) == [(ROW_COUNT, ROW_COUNT)]


def test_unrecorded_split_keeps_small_tables_and_the_changes_of_other_shards(start_cluster):
    cluster = create_notes(start_cluster(2, VERSION_6, max_node_count=3))
    # A split by origin puts all rows that a shard has of these tables into one part.
    small_tables = [f"small_{index}" for index in range(3)]
    for table in small_tables:
        cluster.execute(f"CREATE TABLE {table} (key int PRIMARY KEY, id int)")
        cluster.execute(f"INSERT INTO {table} SELECT n, n FROM generate_series(1, 100) n")
    disks = copy_disks(cluster)
    for table in ("notes", *small_tables):
        cluster.execute(f"ALTER TABLE {table} DROP COLUMN key")
        cluster.execute(f"VACUUM {table}")
    resize_and_upgrade(cluster)
    cluster.execute("DELETE FROM notes WHERE id % 3 = 0")
    cluster.execute("UPDATE notes SET id = -id WHERE id % 3 = 1")
    cluster.execute("VACUUM notes")
    return_with_unsplit_disk(cluster, disks)
    accept_data_loss(cluster)
    for table in small_tables:
        assert cluster.execute(f"SELECT count(*), count(DISTINCT id) FROM {table}") == [(100, 100)]
    kept_ids = cluster.execute("SELECT abs(id) FROM notes WHERE id % 3 <> 0 ORDER BY 1")
    assert kept_ids == [(n,) for n in range(1, ROW_COUNT + 1) if n % 3 != 0]
    # Only the recovered shards lack the two commits. A third of the rows had each change.
    returned_count = cluster.fetch_value("SELECT count(*) FROM notes WHERE id % 3 = 0")
    reverted_count = cluster.fetch_value("SELECT count(*) FROM notes WHERE id % 3 = 1")
    assert 0 < returned_count < 1.15 * reverted_count


def test_rows_that_a_recovered_sibling_has_updated_occur_once(start_cluster):
    cluster = create_notes(start_cluster(2, VERSION_6, max_node_count=3))
    cluster.execute("ALTER TABLE notes DROP COLUMN key")
    disks = copy_disks(cluster)
    resize_and_upgrade(cluster)
    added_node = cluster.data_nodes[2]
    return_with_old_disk(cluster, added_node, added_node.copy_disk())
    accept_data_loss(cluster)
    cluster.execute("UPDATE notes SET id = id")
    cluster.execute("DELETE FROM facts WHERE amount = 0")
    return_with_unsplit_disk(cluster, disks)
    repeat_acceptance(cluster)
    assert cluster.execute(COUNTS) == [(ROW_COUNT, ROW_COUNT)]


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="an empty sibling does not show how an unrecorded split has divided the table",
)
def test_rows_that_other_shards_have_deleted_do_not_return(start_cluster):
    cluster = create_notes(start_cluster(2, VERSION_6, max_node_count=3))
    cluster.execute("ALTER TABLE notes DROP COLUMN key")
    cluster.execute("VACUUM notes")
    disks = copy_disks(cluster)
    resize_and_upgrade(cluster)
    cluster.execute("DELETE FROM notes")
    size_query = "SELECT sum(stored_bytes) FROM mpp.get_storage_usage('notes')"
    wait_until(lambda: not cluster.fetch_value(size_query))
    leaders = "SELECT node, count(*) FROM mpp.shards WHERE is_leader AND shard >= 0 GROUP BY 1"
    shard_counts = dict(cluster.execute(leaders))
    lost_count = shard_counts[return_with_unsplit_disk(cluster, disks).name]
    repeat_acceptance(cluster)
    [(row_count, distinct_count)] = cluster.execute(COUNTS)
    # Only the lost shards lack the deletion. All shards had nearly equal shares of the rows, and
    # each surviving sibling adds one share.
    share_count = row_count * sum(shard_counts.values()) / ROW_COUNT
    assert row_count == distinct_count
    assert share_count > lost_count - 0.5
    if share_count > lost_count + 0.5:
        pytest.fail(f"{lost_count} lost shards have the rows of {share_count:.2f}")


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="a sibling from an unsplit disk may have assigned the origin of an updated row again",
)
def test_rows_that_a_sibling_from_an_unsplit_disk_has_updated_occur_once(start_cluster):
    cluster = create_notes(start_cluster(2, VERSION_6, max_node_count=3))
    cluster.execute("ALTER TABLE notes DROP COLUMN key")
    node = cluster.data_nodes[0]
    disks = [node.copy_disk(name) for name in ("first_disk", "second_disk")]
    resize_and_upgrade(cluster)
    cluster.execute(LATE_INSERT)
    lose_disk(cluster.data_nodes[2])
    node.restore_disk(disks[0])
    assert run_command(cluster, "start").returncode == 1
    repeat_acceptance(cluster)
    assert run_command(cluster, "rebalance").returncode == 0
    [(row_count, distinct_count)] = cluster.execute(COUNTS)
    assert row_count == distinct_count
    # The part with the even id was recovered first, and has taken the rows of both divisions.
    query = f"SELECT shard FROM mpp.shards WHERE node = '{node.name}' AND byte_count > 0"
    shard_ids = {shard_id for (shard_id,) in cluster.execute(query)} - {-1}
    if all(shard_id & ~1 in shard_ids for shard_id in shard_ids):
        pytest.xfail("the rebalance has moved no such part away from its sibling")
    cluster.execute("UPDATE notes SET id = id")
    cluster.execute("DELETE FROM facts WHERE amount = 0")
    return_with_old_disk(cluster, node, disks[1])
    repeat_acceptance(cluster)
    [(row_count, distinct_count)] = cluster.execute(COUNTS)
    if row_count > distinct_count:
        pytest.fail(f"{row_count - distinct_count} rows have two versions")


def test_force_loses_no_row_of_a_database_without_connections(start_cluster):
    cluster = create_notes(start_cluster(2, VERSION_6, max_node_count=3))
    cluster.execute("CREATE DATABASE archive")
    tables = [f"small_{index}" for index in range(8)]
    with cluster.connect(dbname="archive") as archive:
        for index, table in enumerate(tables):
            archive.execute(f"CREATE TABLE {table} (key int PRIMARY KEY, id int)")
            # The row ids decide which part gets all rows that a shard has of the table.
            insert = f"INSERT INTO {table} SELECT n, n FROM generate_series(1, %s::int) n"
            archive.execute(insert, [500 * index])
            archive.execute(f"DELETE FROM {table}")
            archive.execute(insert, [100])
        disks = copy_disks(cluster)
        for table in tables:
            archive.execute(f"ALTER TABLE {table} DROP COLUMN key")
            archive.execute(f"VACUUM {table}")
    resize_and_upgrade(cluster)
    cluster.execute("ALTER DATABASE archive ALLOW_CONNECTIONS false")
    return_with_unsplit_disk(cluster, disks)
    assert run_command(cluster, "recover-shard", "--accept-data-loss", "--force").returncode == 1
    cluster.execute("ALTER DATABASE archive ALLOW_CONNECTIONS true")
    accept_data_loss(cluster)
    with cluster.connect(dbname="archive") as archive:
        queries = [f"SELECT count(*), count(DISTINCT id) FROM {table}" for table in tables]
        assert [archive.execute(query).fetchone() for query in queries] == [(100, 100)] * 8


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
