"""A node serves only the records and files that it has written."""

import os
import shutil
import signal

import psycopg
import pytest

from harness import run_mppctl, wait_until
from harness.commands import get_mppctl_error
from harness.shards import (
    flip_middle_bit,
    keep_three_copies,
    list_copy_counts,
    list_segment_files,
    list_shards,
    wait_for_balance,
)

PAGE_BYTES = 8192
RECORD_TABLES = ("records", "record_copies")
TOTALS = "SELECT count(*), sum(amount) FROM shipments"
# Byte 1 of a value is its kind, and 4 is a segment. Losing key 1 also lowers the vote number.
PAGE_QUERY = """
    SELECT pg_relation_filepath('mpp_internal.{0}'), (ctid::text::point)[0]::int
    FROM mpp_internal.{0} GROUP BY 2
    HAVING bool_or(get_byte(value, 1) = 4) ORDER BY bool_or(key = 1), 2"""


def overwrite_bytes(path, offset, content):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), content, offset)


def create_shipments(cluster):
    # Each shard's rows take most of a page.
    row_count = 7000 * len(cluster.data_nodes)
    rows = f"SELECT hashint4(generate_series(1, {row_count})) AS amount"
    cluster.execute(f"CREATE TABLE shipments WITH (mpp.distributed_by = 'amount') AS {rows}")
    return cluster.execute(TOTALS)


def damage_record_pages(cluster, content, tables=RECORD_TABLES):
    """Stops the cluster, and overwrites the end of a page that has a segment in each table."""
    node = cluster.data_nodes[0]
    pages = [cluster.execute(PAGE_QUERY.format(table), node)[0] for table in tables]
    cluster.stop()
    for path, page in pages:
        overwrite_bytes(node.data_directory / path, (page + 1) * PAGE_BYTES - len(content), content)


def get_record_file(cluster, table):
    node = cluster.data_nodes[0]
    query = f"SELECT pg_relation_filepath('mpp_internal.{table}')"
    return node.data_directory / cluster.fetch_value(query, node)


@pytest.mark.parametrize("content", [bytes(PAGE_BYTES), b"damaged"], ids=["zeroed", "changed"])
def test_node_with_a_damaged_record_page_is_copied_again(start_cluster, content):
    cluster = start_cluster(2, has_mirrors=True)
    totals = create_shipments(cluster)
    damage_record_pages(cluster, content)
    cluster.start()
    wait_for_balance(cluster)
    assert list_copy_counts(cluster) == [2] * 8
    cluster.restart()
    assert cluster.data_nodes[0].read_log().count("mpp_internal.records is corrupt") == 1
    cluster.stop(cluster.data_nodes[1])
    assert cluster.execute(TOTALS) == totals


@pytest.mark.parametrize("is_missing", [False, True], ids=["zeroed", "missing"])
def test_node_with_a_damaged_toast_index_is_copied_again(start_cluster, is_missing):
    cluster = start_cluster(2, has_mirrors=True)
    cluster.execute("CREATE TABLE shipments AS SELECT hashint4(generate_series(1, 14000)) amount")
    totals, node = cluster.execute(TOTALS), cluster.data_nodes[0]
    query = """SELECT pg_relation_filepath(indexrelid) FROM pg_index JOIN pg_class
               ON indrelid = reltoastrelid WHERE oid = 'mpp_internal.{}'::regclass"""
    paths = [cluster.fetch_value(query.format(table), node) for table in RECORD_TABLES]
    cluster.stop()
    for path in paths:
        if is_missing:
            (node.data_directory / path).unlink()
        else:
            overwrite_bytes(node.data_directory / path, PAGE_BYTES, bytes(PAGE_BYTES))
    cluster.start()
    assert "mpp_internal.records is corrupt" in node.read_log()
    wait_for_balance(cluster)
    cluster.stop(cluster.data_nodes[1])
    assert cluster.execute(TOTALS) == totals


def test_node_without_records_keeps_the_last_intact_files(start_cluster):
    cluster = start_cluster(2, {"mpp.scrub_rate": 0}, has_mirrors=True)
    node, mirror = cluster.data_nodes
    cluster.execute("""CREATE TABLE notes WITH (mpp.distributed_by = 'id') AS
        SELECT id, md5(id::text) AS note FROM generate_series(1, 200000) id""")
    create_shipments(cluster)
    query = "SELECT count(DISTINCT note), sum(id) FROM notes"
    damage_record_pages(cluster, bytes(PAGE_BYTES))
    flip_middle_bit(list_segment_files(mirror)[0])
    # The files must also survive a restart, at which the node's new records are current.
    node.arm_fault("replica_after_round", "crash")
    run_mppctl("start", "--dir", cluster.directory, "--timeout=5", check=False)
    node.wait_for_fault("replica_after_round")
    wait_for_balance(cluster)
    wait_until(lambda: not (node.data_directory / "mpp_segments/salvaged").exists())
    cluster.stop(mirror)
    assert cluster.execute(query) == [(200000, 20000100000)]


def stop_as_full_node_without_records(cluster, node):
    cluster.execute("ALTER SYSTEM SET mpp.reserved_disk_space = '2000GB'", node)
    query = (
        "SELECT pg_relation_filepath('mpp_internal.' || unnest('{records,record_copies}'::text[]))"
    )
    record_paths = cluster.execute(query, node)
    cluster.stop(node)
    for (path,) in record_paths:
        (node.data_directory / path).write_bytes(b"")


@pytest.mark.parametrize("copy_count", [2, 3])
@pytest.mark.parametrize("is_mirror_damaged", [False, True])
def test_full_node_reuses_or_removes_its_salvaged_files(
    start_cluster, is_mirror_damaged, copy_count
):
    settings = {"mpp.scrub_rate": 0, "autovacuum": "off"}
    cluster = start_cluster(copy_count, settings, has_mirrors=True)
    node, *mirrors = cluster.data_nodes
    if copy_count == 3:
        keep_three_copies(cluster)
        wait_for_balance(cluster)
    shard_count = len(list_copy_counts(cluster))
    creation = """CREATE TABLE {} WITH (mpp.distributed_by = 'id') AS
        SELECT {} AS id FROM generate_series(1, {}) n"""
    # The key 0 is in the first shard.
    cluster.execute(creation.format("drafts", 0, 20000))
    obsolete_names = {path.name for path in list_segment_files(node)}
    cluster.execute(creation.format("notes", "n", 200000))
    cluster.execute("VACUUM notes")
    stop_as_full_node_without_records(cluster, node)
    old_paths = {path for mirror in mirrors for path in list_segment_files(mirror)}
    cluster.execute("TRUNCATE drafts; INSERT INTO drafts SELECT 0 FROM generate_series(1, 20000)")
    for mirror in mirrors if is_mirror_damaged else []:
        (path,) = set(list_segment_files(mirror)) - old_paths
        flip_middle_bit(path)
    run_mppctl("start", "--dir", cluster.directory, "--timeout=3", check=False)
    query = "SELECT shard FROM mpp.shards WHERE state = 'stale'"
    wait_until(
        lambda: cluster.execute(query) == [(0,)] and len(list_shards(cluster, node)) == shard_count
    )
    obsolete_paths = [
        node.data_directory / "mpp_segments/salvaged" / name for name in obsolete_names
    ]
    assert {path.exists() for path in obsolete_paths} == {is_mirror_damaged}


def test_salvaged_file_stays_if_its_replacement_changes_during_the_verification(start_cluster):
    settings = {"mpp.scrub_rate": 0, "autovacuum": "off", "mpp.peer_timeout": "60s"}
    cluster = start_cluster(2, settings, has_mirrors=True)
    node, mirror = cluster.data_nodes
    cluster.execute("CREATE TABLE drafts (id int) WITH (mpp.distributed_by = 'id')")
    reload = "TRUNCATE drafts; INSERT INTO drafts SELECT 0 FROM generate_series(1, 20000)"
    cluster.execute(reload)
    (obsolete_path,) = list_segment_files(node)
    stop_as_full_node_without_records(cluster, node)

    def replace_mirror_file():
        (old_path,) = list_segment_files(mirror)
        cluster.execute(reload)
        wait_until(lambda: not old_path.exists())

    replace_mirror_file()
    mirror.arm_fault("segment_before_send", "pause")
    run_mppctl("start", "--dir", cluster.directory, "--timeout=3", check=False)
    mirror.wait_for_fault("segment_before_send")
    replace_mirror_file()
    flip_middle_bit(list_segment_files(mirror)[0])
    mirror.disarm_fault("segment_before_send")
    salvaged_path = obsolete_path.parent / "salvaged" / obsolete_path.name
    wait_until(lambda: not salvaged_path.exists() or "salvaged files are kept" in node.read_log())
    assert salvaged_path.exists()


def test_replacement_of_a_record_table_does_not_wait_for_a_backup(start_cluster):
    cluster = start_cluster(1)
    node = cluster.data_nodes[0]
    totals = create_shipments(cluster)
    cluster.execute("DELETE FROM mpp_internal.records WHERE get_byte(value, 1) = 4", node)
    with cluster.connect(node) as backup:
        backup.execute("BEGIN; LOCK mpp_internal.records IN ACCESS SHARE MODE")
        node.kill("pg_mpp engine", signal.SIGTERM)
        rows = wait_until(lambda: cluster.execute(TOTALS), ignored_errors=(psycopg.Error,))
        assert rows == totals
        # Its snapshot would show the new table as empty.
        with pytest.raises(psycopg.OperationalError):
            backup.execute("TABLE mpp_internal.records")


def test_only_replica_with_a_zeroed_record_page_is_refused(start_cluster):
    cluster = start_cluster(1)
    create_shipments(cluster)
    damage_record_pages(cluster, bytes(PAGE_BYTES))
    assert "is refused" in get_mppctl_error("start", "--dir", cluster.directory)
    with pytest.raises(psycopg.OperationalError):
        cluster.execute(TOTALS)
    for table in RECORD_TABLES:
        assert cluster.execute(PAGE_QUERY.format(table), cluster.data_nodes[0])


def test_backup_refuses_records_that_are_lost_while_the_node_runs(start_cluster, tmp_path):
    cluster = start_cluster(1)
    cluster.execute("CREATE TABLE shipments AS SELECT 1 AS amount")
    statement = "DELETE FROM mpp_internal.records WHERE get_byte(value, 1) = 4"
    cluster.execute(statement, cluster.data_nodes[0])
    error = get_mppctl_error("backup", "--dir", cluster.directory, "--to", tmp_path / "backup")
    assert "do not match their checksum" in error


@pytest.mark.parametrize("row_count", [20000, 40000], ids=["same_size", "larger"])
def test_file_with_the_content_of_another_is_refused(start_cluster, row_count):
    cluster = start_cluster(1)
    node = cluster.data_nodes[0]
    create = "CREATE TABLE {} WITH (mpp.replicated) AS SELECT {} + generate_series(1, {}) amount"
    cluster.execute(create.format("shipments", 100000, 20000))
    (path,) = list_segment_files(node)
    cluster.execute(create.format("other", 200000, row_count))
    (other_path,) = set(list_segment_files(node)) - {path}
    assert (path.stat().st_size == other_path.stat().st_size) == (row_count == 20000)
    cluster.stop()
    shutil.copyfile(other_path, path)
    cluster.start()
    with pytest.raises(psycopg.errors.DataCorrupted, match=path.name):
        cluster.execute(TOTALS)


def test_zeroed_layout_header_is_not_taken_for_an_upgrade(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("CREATE TABLE shipments AS SELECT generate_series(1, 1000) amount")
    cluster.stop()
    path = cluster.coordinator.data_directory / "global/9880"
    content = path.read_bytes()
    overwrite_bytes(path, 0, bytes(PAGE_BYTES))
    run_mppctl("start", "--dir", cluster.directory, "--timeout=5", check=False)
    wait_until(lambda: 'block 0 of file "global/9880" is empty' in cluster.coordinator.read_log())
    cluster.stop()
    path.write_bytes(content)
    cluster.start()
    assert cluster.execute(TOTALS) == [(1000, 500500)]


@pytest.mark.parametrize("content", [bytes(PAGE_BYTES), b"damaged"], ids=["zeroed", "changed"])
def test_damaged_small_segment_without_a_mirror_affects_no_table(start_cluster, content):
    cluster = start_cluster(1)
    cluster.execute("CREATE TABLE rates AS SELECT generate_series(1, 20000) AS rate")
    totals = create_shipments(cluster)
    # Each start must repair the table from which the next one reads.
    for index, table in enumerate([*RECORD_TABLES, "records"], 1):
        cluster.execute(f"DELETE FROM rates WHERE rate = {index}")
        damage_record_pages(cluster, content, [table])
        cluster.start()
        assert cluster.data_nodes[0].read_log().count(" is corrupt") == index
        assert cluster.fetch_value("SELECT count(*) FROM rates") == 20000 - index
        assert cluster.execute(TOTALS) == totals


@pytest.mark.parametrize(
    "tables", [["records"], ["record_copies"], RECORD_TABLES], ids=["first", "second", "both"]
)
@pytest.mark.parametrize("is_index", [False, True], ids=["toast_page", "zeroed_index"])
def test_damaged_page_without_records_fails_no_write(start_cluster, is_index, tables):
    """The start finds a wrong checksum, but only a write finds the page of zeros."""
    cluster = start_cluster(1)
    node = cluster.data_nodes[0]
    cluster.execute("CREATE TABLE shipments AS SELECT 0 AS amount")
    query = f"""SELECT pg_relation_filepath({"indexrelid" if is_index else "indrelid"})
        FROM pg_index JOIN pg_class ON indrelid = reltoastrelid
        WHERE oid = 'mpp_internal.{{}}'::regclass"""
    paths = [cluster.fetch_value(query.format(table), node) for table in tables]
    cluster.stop()
    for path in paths:
        overwrite_bytes(node.data_directory / path, 0, (b"\0" if is_index else b"U") * PAGE_BYTES)
    cluster.start()
    cluster.execute("INSERT INTO shipments SELECT hashint4(generate_series(1, 14000))")
    for table in tables:
        assert f"mpp_internal.{table} is corrupt" in node.read_log()
    cluster.restart()
    assert cluster.fetch_value("SELECT count(*) FROM shipments") == 14001


@pytest.mark.parametrize("damage", ["older", "truncated", "missing"])
def test_record_file_without_the_latest_changes_is_replaced(start_cluster, damage):
    cluster = start_cluster(1)
    cluster.execute("CREATE TABLE shipments AS SELECT 1 AS amount")
    for row_count, table in enumerate(RECORD_TABLES, 2):
        path = get_record_file(cluster, table)
        cluster.stop()
        old_content = path.read_bytes() if damage == "older" else b""
        cluster.start()
        cluster.execute("INSERT INTO shipments VALUES (1)")
        cluster.stop()
        if damage == "missing":
            path.unlink()
        else:
            path.write_bytes(old_content)
        cluster.start()
        assert cluster.execute(TOTALS) == [(row_count, row_count)]
