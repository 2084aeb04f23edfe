"""The cluster gives up no intact replica, and repairs a shard from any that has its rows."""

import os
import shutil
from functools import partial
from pathlib import Path

import psycopg
import pytest

from harness import wait_until
from harness.cluster import run_mppctl
from harness.shards import (
    flip_middle_bit,
    list_copy_counts,
    list_segment_files,
    list_shards,
    wait_for_balance,
    wait_for_removal,
)

SETTINGS = {"autovacuum": "off", "mpp.scrub_pause": "1h"}
# The key 0 has the hash 0, so it is in the first shard, which the first node leads.
CREATE_NOTES = "CREATE TABLE {} (depot int, id int, note text) WITH (mpp.distributed_by = 'depot')"
INSERT_NOTES = "INSERT INTO {} SELECT 0, n, md5(n::text) FROM generate_series({}, {}) n"
READ_NOTES = "SELECT count(*), sum(id) FROM {} WHERE note = md5(id::text) AND depot + 0 = 0"


def destroy_disk(node):
    node.kill()
    shutil.rmtree(node.data_directory)


def set_reserved_disk_space(cluster, node, size):
    cluster.execute(f"ALTER SYSTEM SET mpp.reserved_disk_space = '{size}'", node)


@pytest.mark.parametrize("row_count", [10, 20000], ids=["record", "file"])
def test_full_follower_fails_the_insert_and_keeps_its_replicas(start_cluster, row_count):
    cluster = start_cluster(2, SETTINGS, has_mirrors=True)
    leader, follower = cluster.data_nodes
    for table in ("notes", "drafts"):
        cluster.execute(CREATE_NOTES.format(table))
        cluster.execute(INSERT_NOTES.format(table, 1, 101))
    set_reserved_disk_space(cluster, follower, "2000GB")
    cluster.restart()
    with cluster.connect() as session, pytest.raises(psycopg.errors.DiskFull, match=follower.name):
        session.execute("SET mpp.enable_query_pushdown = off")
        session.execute(INSERT_NOTES.format("notes", 1001, 1000 + row_count))
    cluster.execute("DELETE FROM notes WHERE id = 101")
    cluster.execute("DROP TABLE drafts")
    assert "removing the replica" not in cluster.coordinator.read_log()
    destroy_disk(leader)
    assert cluster.execute(READ_NOTES.format("notes")) == [(100, 5050)]


def test_full_node_rejoins_and_frees_the_files_of_a_dropped_table(start_cluster):
    cluster = start_cluster(2, SETTINGS, has_mirrors=True)
    full = cluster.data_nodes[1]
    for table in ("notes", "drafts"):
        cluster.execute(CREATE_NOTES.format(table))
    cluster.execute(INSERT_NOTES.format("drafts", 1, 100000))
    set_reserved_disk_space(cluster, full, "2000GB")
    cluster.stop(full)
    cluster.execute("DROP TABLE drafts")
    cluster.execute(INSERT_NOTES.format("notes", 1, 20000))
    assert list_segment_files(full)
    run_mppctl("start", "--dir", cluster.directory, "--timeout=3", check=False)
    # The first shard has a new file, for which there is no space.
    wait_until(lambda: len(list_shards(cluster, full)) == 8 and not list_segment_files(full))
    cluster.execute("TRUNCATE notes")
    wait_for_balance(cluster)


@pytest.mark.parametrize("is_missing", [False, True], ids=["read_only", "missing"])
def test_leader_that_cannot_create_files_is_replaced(start_cluster, is_missing):
    cluster = start_cluster(2, SETTINGS, has_mirrors=True)
    directory = cluster.data_nodes[0].data_directory / "mpp_segments"
    cluster.execute(CREATE_NOTES.format("notes"))
    if is_missing:
        directory.rename(directory.with_name("moved"))
    else:
        directory.chmod(0o500)
    insertion = INSERT_NOTES.format("notes", 1, 20000)
    with cluster.connect() as session:
        wait_until(lambda: session.execute(insertion), ignored_errors=(psycopg.Error,))
    if is_missing:
        directory.with_name("moved").rename(directory)
    else:
        directory.chmod(0o700)
    wait_until(lambda: 0 in list_shards(cluster, cluster.data_nodes[0]))
    wait_for_balance(cluster)
    destroy_disk(cluster.data_nodes[1])
    assert cluster.execute(READ_NOTES.format("notes")) == [(20000, 200010000)]


def test_damaged_file_of_the_leader_fails_the_commit(start_cluster):
    cluster = start_cluster(2, SETTINGS, has_mirrors=True)
    leader = cluster.data_nodes[0]
    cluster.execute(CREATE_NOTES.format("notes"))
    leader.arm_fault("segment_before_send", "pause")
    writer = cluster.connect(autocommit=False)
    writer.execute(INSERT_NOTES.format("notes", 1, 20000))
    (path,) = list_segment_files(leader)
    flip_middle_bit(path)
    leader.disarm_fault("segment_before_send")
    with pytest.raises((psycopg.errors.DataCorrupted, psycopg.errors.SerializationFailure)):
        writer.commit()
    assert "did not vote" not in cluster.coordinator.read_log()
    assert cluster.execute(READ_NOTES.format("notes")) == [(0, None)]


def test_copy_reports_its_damaged_source(start_cluster):
    cluster = start_cluster(3, SETTINGS, has_mirrors=True)
    cluster.execute("CREATE TABLE notes (depot int DEFAULT 0, id int PRIMARY KEY, note text)")
    cluster.execute(INSERT_NOTES.format("notes", 1, 300000))
    cluster.stop()
    for path in list_segment_files(cluster.data_nodes[0]):
        flip_middle_bit(path)
    cluster.start()
    cluster.set_node_count(2)
    run_mppctl("resize", "--dir", cluster.directory, "--nodes=2", "--timeout=30")
    assert cluster.execute(READ_NOTES.format("notes")) == [(300000, 45000150000)]


def insert_small_batches(cluster):
    """Each batch is stored in a record, and VACUUM merges them into a file."""
    cluster.execute(CREATE_NOTES.format("notes"))
    for first_id in (1, 901, 1801):
        cluster.execute(INSERT_NOTES.format("notes", first_id, first_id + 899))
        # The aborted row leaves a gap in the row ids.
        cluster.execute(
            f"BEGIN; {INSERT_NOTES.format('notes', 0, 0)}; TABLE notes LIMIT 1; ROLLBACK"
        )
    cluster.execute("DELETE FROM notes WHERE id % 500 = 2")


def check_repair_from_stale_replica(cluster, damage_file):
    """Precondition: the second node is stopped, and the first has one file."""
    damaged, stale = cluster.data_nodes
    cluster.execute(INSERT_NOTES.format("notes", 0, 0))
    expected = cluster.execute(READ_NOTES.format("notes"))
    cluster.stop()
    (path,) = list_segment_files(damaged)
    damage_file(path)
    run_mppctl("start", "--dir", cluster.directory, "--timeout=120", check=False)
    cluster.wait_until_available()
    assert 0 in list_shards(cluster, stale)
    destroy_disk(damaged)
    assert cluster.execute(READ_NOTES.format("notes")) == expected


def test_damaged_file_is_rebuilt_from_differently_merged_rows(start_cluster):
    cluster = start_cluster(2, {**SETTINGS, "mpp.segment_file_min_rows": 2000}, has_mirrors=True)
    insert_small_batches(cluster)
    cluster.stop(cluster.data_nodes[1])
    cluster.execute("VACUUM notes")
    check_repair_from_stale_replica(cluster, flip_middle_bit)


@pytest.mark.parametrize(
    "damage_file", [Path.unlink, partial(os.truncate, length=10)], ids=["missing", "truncated"]
)
def test_lost_file_is_rebuilt_from_differently_merged_rows(start_cluster, damage_file):
    cluster = start_cluster(2, {**SETTINGS, "mpp.segment_file_min_rows": 2000}, has_mirrors=True)
    insert_small_batches(cluster)
    cluster.stop(cluster.data_nodes[1])
    cluster.execute("VACUUM notes")
    # Only the positions in the lost file tell which rows these are.
    cluster.execute("DELETE FROM notes WHERE id % 100 = 7")
    check_repair_from_stale_replica(cluster, damage_file)


def test_row_id_file_is_removed_with_its_segment_file(start_cluster):
    cluster = start_cluster(1, {**SETTINGS, "mpp.segment_file_min_rows": 2000})
    directory = cluster.data_nodes[0].data_directory / "mpp_row_ids"
    insert_small_batches(cluster)
    cluster.execute("VACUUM notes")
    wait_until(lambda: any(directory.iterdir()))
    cluster.execute("DROP TABLE notes")
    wait_until(lambda: not any(directory.iterdir()))


def test_lost_file_of_a_small_merge_is_taken_from_a_stale_replica(start_cluster):
    cluster = start_cluster(2, {**SETTINGS, "mpp.segment_file_min_rows": 2000}, has_mirrors=True)
    insert_small_batches(cluster)
    cluster.execute("VACUUM notes")

    def have_same_file():
        first, second = (
            [path.name.partition(".")[0] for path in list_segment_files(node)]
            for node in cluster.data_nodes
        )
        return len(first) == 1 and first == second

    wait_until(have_same_file)
    cluster.stop(cluster.data_nodes[1])
    check_repair_from_stale_replica(cluster, Path.unlink)


def test_intact_file_of_a_drained_node_repairs_its_shard(start_cluster):
    cluster = start_cluster(3, {**SETTINGS, "mpp.repair_delay": "1h"}, has_mirrors=True)
    *remaining_nodes, drained = cluster.data_nodes
    cluster.execute("CREATE TABLE notes (depot int DEFAULT 0, id int PRIMARY KEY, note text)")
    cluster.execute(INSERT_NOTES.format("notes", 1, 300000))
    cluster.stop(drained)
    content_keys = {path.name.partition(".")[0] for path in list_segment_files(drained)}
    for node in remaining_nodes:
        for path in list_segment_files(node):
            if path.name.partition(".")[0] in content_keys:
                flip_middle_bit(path)
    arguments = ("resize", "--dir", cluster.directory, "--nodes=2")
    wait_until(lambda: "corrupt" in run_mppctl(*arguments, "--timeout=2", check=False).stderr)
    run_mppctl("start", "--dir", cluster.directory, "--node", drained.name, "--timeout=30")
    run_mppctl(*arguments, "--timeout=60")
    assert cluster.execute(READ_NOTES.format("notes")) == [(300000, 45000150000)]


def test_stop_hands_no_shard_to_a_silently_lost_node(start_cluster):
    cluster = start_cluster(2, {"mpp.peer_timeout": "60s"}, has_mirrors=True)
    cluster.execute("CREATE TABLE parcels AS SELECT generate_series(1, 1000) AS id")
    survivor, lost = cluster.data_nodes
    shards = list_shards(cluster, survivor)
    with lost.pause():
        arguments = ("stop", "--dir", cluster.directory, "--node", survivor.name, "--timeout=3")
        result = run_mppctl(*arguments, check=False)
        assert list_shards(cluster, survivor) == shards
        assert "no node was stopped" in result.stderr
        lost.destroy()
    count = wait_until(
        lambda: cluster.fetch_value("SELECT count(*) FROM parcels"), ignored_errors=(psycopg.Error,)
    )
    assert count == 1000


def test_follower_reclaims_deleted_wide_rows(start_cluster):
    cluster = start_cluster(2, {**SETTINGS, "mpp.write_buffer": "64MB"}, has_mirrors=True)
    cluster.execute(CREATE_NOTES.format("notes"))
    cluster.execute("""
        INSERT INTO notes SELECT 0, n, CASE WHEN n % 10 < 3 THEN (
            SELECT string_agg(md5((n * 1000 + i)::text), '') FROM generate_series(1, 1000) i) END
        FROM generate_series(1, 2000) n""")
    query = "SELECT max(byte_count) FROM mpp.shards"
    wait_until(lambda: cluster.fetch_value(query) > 5e6)
    cluster.execute("DELETE FROM notes WHERE id % 10 < 3")
    wait_until(lambda: cluster.fetch_value(query) < 1e6)


def wait_for_damaged_replicas(cluster, nodes):
    query = "SELECT node FROM mpp.shards WHERE shard = 0 AND state = 'damaged'"
    wait_until(lambda: set(cluster.execute(query)) == {(node.name,) for node in nodes})
    query = "SELECT 1 FROM mpp.balance WHERE last_error LIKE '%the table with the storage id%'"
    wait_until(lambda: cluster.execute(query))


def start_node(cluster, node):
    run_mppctl("start", "--dir", cluster.directory, "--node", node.name, "--timeout=3", check=False)


@pytest.mark.parametrize("damage_file", [flip_middle_bit, Path.unlink], ids=["flipped", "missing"])
def test_lost_file_leaves_other_tables_their_second_copy(start_cluster, damage_file):
    cluster = start_cluster(2, SETTINGS, has_mirrors=True)
    survivor, replaced = cluster.data_nodes
    for table, row_count in (("drafts", 20000), ("notes", 50)):
        cluster.execute(CREATE_NOTES.format(table))
        cluster.execute(INSERT_NOTES.format(table, 1, row_count))
    destroy_disk(replaced)
    (path,) = list_segment_files(survivor)
    damage_file(path)
    start_node(cluster, replaced)
    wait_for_damaged_replicas(cluster, cluster.data_nodes)
    cluster.execute(INSERT_NOTES.format("notes", 51, 100))
    with pytest.raises(psycopg.Error, match="segment file"):
        cluster.execute(READ_NOTES.format("drafts"))
    assert "because it is damaged" not in cluster.coordinator.read_log()
    # The copies of the intact shards may still be running.
    uncopied_shards = """SELECT shard FROM mpp.shards WHERE shard <> 0 GROUP BY shard
        HAVING count(*) FILTER (WHERE state = 'synchronized') < 2"""
    wait_until(lambda: not cluster.execute(uncopied_shards))
    destroy_disk(survivor)
    assert cluster.execute(READ_NOTES.format("notes")) == [(100, 5050)]
    wait_for_removal(cluster, survivor)
    cluster.execute("TRUNCATE drafts")
    cluster.start()
    wait_for_balance(cluster)
    wait_until(lambda: not any(replaced.data_directory.glob("mpp_segments/*.segment*")))


def test_returning_node_repairs_a_file_that_was_copied_damaged(start_cluster):
    cluster = start_cluster(3, {**SETTINGS, "mpp.repair_delay": "1s"}, has_mirrors=True)
    cluster.execute(CREATE_NOTES.format("notes"))
    cluster.execute(INSERT_NOTES.format("notes", 1, 20000))
    damaged, intact, spare = sorted(cluster.data_nodes, key=lambda n: not list_segment_files(n))
    flip_middle_bit(list_segment_files(damaged)[0])
    intact.kill()
    wait_for_damaged_replicas(cluster, [damaged, spare])
    # The copy takes over in a planned stop, and its damage is still known after a restart.
    cluster.stop(damaged)
    spare.kill()
    start_node(cluster, spare)
    wait_until(lambda: spare.read_log().count("no replica could supply its rows") > 1)
    cluster.start()
    wait_for_balance(cluster)
    destroy_disk(intact)
    assert cluster.execute(READ_NOTES.format("notes")) == [(20000, 200010000)]


def test_returning_node_supplies_a_file_beside_a_lost_one(start_cluster):
    cluster = start_cluster(3, {**SETTINGS, "mpp.repair_delay": "8s"}, has_mirrors=True)
    for table in ("notes", "drafts"):
        cluster.execute(CREATE_NOTES.format(table))
    cluster.execute(INSERT_NOTES.format("notes", 1, 20000))
    damaged, intact, spare = sorted(cluster.data_nodes, key=lambda n: not list_segment_files(n))
    intact.kill()
    wait_for_removal(cluster, intact)
    cluster.execute(INSERT_NOTES.format("drafts", 1, 20000))
    for path in list_segment_files(damaged):
        flip_middle_bit(path)
    wait_for_damaged_replicas(cluster, [damaged, spare])
    cluster.execute("ALTER SYSTEM SET mpp.repair_delay = '1h'")
    cluster.execute("SELECT pg_reload_conf()")
    start_node(cluster, intact)
    update = "UPDATE notes SET note = reverse(note) RETURNING 1"
    wait_until(
        lambda: cluster.execute(update), timeout=10, ignored_errors=(psycopg.errors.DataCorrupted,)
    )


def test_leader_gets_a_repaired_file_beside_a_lost_one(start_cluster):
    cluster = start_cluster(2, {**SETTINGS, "mpp.scrub_pause": "1s"}, has_mirrors=True)
    leader, follower = cluster.data_nodes
    for table, row_count in (("drafts", 20000), ("notes", 30000)):
        cluster.execute(CREATE_NOTES.format(table))
        cluster.execute(INSERT_NOTES.format(table, 1, row_count))
    destroy_disk(follower)
    for path in list_segment_files(leader):
        flip_middle_bit(path)
    start_node(cluster, follower)
    wait_for_damaged_replicas(cluster, cluster.data_nodes)
    # A copy in the other direction leaves the files of both replicas marked as unrepaired.
    cluster.stop(leader)
    wait_for_removal(cluster, leader)
    start_node(cluster, leader)
    wait_for_damaged_replicas(cluster, cluster.data_nodes)
    leader, follower = follower, leader
    # This restores the file of notes.
    flip_middle_bit(list_segment_files(follower)[0])
    wait_until(lambda: len(list(leader.data_directory.glob("mpp_segments/*.unrepaired"))) == 1)
    wait_for_damaged_replicas(cluster, cluster.data_nodes)
    destroy_disk(follower)
    assert cluster.execute(READ_NOTES.format("notes")) == [(30000, 450015000)]


def test_stale_rows_of_a_lost_file_outlast_their_replica(start_cluster):
    settings = {**SETTINGS, "mpp.segment_file_min_rows": 2000, "mpp.scrub_pause": "1s"}
    cluster = start_cluster(2, settings, has_mirrors=True)
    damaged, stale = cluster.data_nodes
    insert_small_batches(cluster)
    cluster.stop(stale)
    cluster.execute(INSERT_NOTES.format("notes", 3001, 3900))
    cluster.execute("VACUUM notes")
    expected = cluster.execute(READ_NOTES.format("notes"))
    (path,) = list_segment_files(damaged)
    flip_middle_bit(path)
    start_node(cluster, stale)
    wait_for_damaged_replicas(cluster, cluster.data_nodes)
    salvaged_directory = stale.data_directory / "mpp_segments/salvaged"
    assert any(salvaged_directory.iterdir())
    # This restores the file.
    flip_middle_bit(path)
    wait_for_balance(cluster)
    wait_until(lambda: not salvaged_directory.exists())
    destroy_disk(damaged)
    assert cluster.execute(READ_NOTES.format("notes")) == expected


def test_returning_node_verifies_its_files_before_it_displaces_a_replica(start_cluster):
    cluster = start_cluster(3, {**SETTINGS, "mpp.repair_delay": "1s"}, has_mirrors=True)
    cluster.execute(CREATE_NOTES.format("notes"))
    cluster.execute("INSERT INTO notes SELECT n, n, md5(n::text) FROM generate_series(1, 300000) n")
    returning, *others = cluster.data_nodes
    cluster.stop(returning)
    wait_for_removal(cluster, returning)
    wait_until(lambda: set(list_copy_counts(cluster)) == {2})
    damaged_paths = list_segment_files(returning)
    for path in damaged_paths:
        flip_middle_bit(path)
    cluster.start()
    wait_for_balance(cluster)
    wait_until(lambda: not cluster.execute("SELECT 1 FROM mpp.shards WHERE state = 'obsolete'"))
    destroy_disk(others[0])
    query = "SELECT count(*), sum(depot) FROM notes WHERE note = md5(id::text)"
    assert cluster.execute(query) == [(300000, 45000150000)]
    wait_until(lambda: not any(path.exists() for path in damaged_paths))


def test_restored_file_loses_its_unrepaired_marker(start_cluster):
    cluster = start_cluster(2, {**SETTINGS, "mpp.scrub_pause": "1s"}, has_mirrors=True)
    source, restored = cluster.data_nodes
    cluster.execute(CREATE_NOTES.format("notes"))
    cluster.execute(INSERT_NOTES.format("notes", 1, 20000))
    destroy_disk(restored)
    flip_middle_bit(list_segment_files(source)[0])
    start_node(cluster, restored)
    wait_for_damaged_replicas(cluster, cluster.data_nodes)
    (marker_path,) = restored.data_directory.glob("mpp_segments/*.unrepaired")
    # This restores the file.
    flip_middle_bit(marker_path.with_suffix(""))
    wait_for_balance(cluster)
    wait_until(lambda: not marker_path.exists())
    destroy_disk(restored)
    assert cluster.execute(READ_NOTES.format("notes")) == [(20000, 200010000)]
