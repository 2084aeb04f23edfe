"""Compaction and cleanup on real data nodes: crashes, long snapshots, corrupt and full disks."""

import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest
from psycopg import errors

from harness import wait_until
from harness.accounts import run_in_background
from harness.shards import get_file_size

SETTINGS = {"mpp.segment_file_min_rows": 100}
ROW_COUNT = 2000
CHECKSUM_QUERY = "SELECT count(*), count(DISTINCT id), sum(amount) FROM accounts"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2, SETTINGS)


def list_segment_files(node):
    return list((node.data_directory / "mpp_segments").iterdir())


def get_file_bytes(cluster):
    return sum(
        get_file_size(path) for node in cluster.data_nodes for path in list_segment_files(node)
    )


def create_accounts(connection):
    """The note is hard to compress, so that all versions of the table have a similar size."""
    connection.execute(
        "CREATE TABLE accounts (id bigint PRIMARY KEY, amount bigint NOT NULL, note text)"
    )
    connection.execute(
        f"INSERT INTO accounts SELECT g, 0, md5(g::text) FROM generate_series(1, {ROW_COUNT}) g"
    )


def read_checksum(connection):
    return connection.execute(CHECKSUM_QUERY).fetchone()


def get_expected_checksum(update_count):
    return (ROW_COUNT, ROW_COUNT, ROW_COUNT * update_count)


@pytest.fixture
def table_bytes(cluster, connection):
    """Creates the table, once those of earlier tests are gone, and returns its size."""
    wait_until(lambda: get_file_bytes(cluster) == 0)
    create_accounts(connection)
    return get_file_bytes(cluster)


def pin_snapshot(connect):
    reader = connect()
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    read_checksum(reader)
    return reader


@pytest.mark.parametrize(
    "fault_point",
    [
        "compaction_before_merge",
        "segment_file_written",
        "compaction_before_install",
        "compaction_after_install",
        "cleanup_before_removal",
        "cleanup_after_removal",
        "file_removal_before_flush",
        "file_removal_before_unlink",
    ],
)
def test_crash_during_compaction_keeps_old_and_new_snapshots(
    cluster, connect, connection, table_bytes, fault_point
):
    node = cluster.data_nodes[0]
    reader = pin_snapshot(connect)
    connection.execute("UPDATE accounts SET amount = amount + 1")
    connection.execute("UPDATE accounts SET amount = amount + 1 WHERE id % 2 = 0")
    connection.execute("UPDATE accounts SET amount = amount + 1 WHERE id % 2 = 1")
    node.arm_fault(fault_point, "crash")
    with suppress(psycopg.OperationalError):
        connection.execute("VACUUM accounts")
    node.wait_for_fault(fault_point)
    assert wait_until(
        lambda: read_checksum(connection), ignored_errors=(psycopg.OperationalError,)
    ) == get_expected_checksum(2)
    cluster.wait_until_available()
    assert read_checksum(reader) == get_expected_checksum(0)
    reader.close()
    wait_until(lambda: get_file_bytes(cluster) < 1.5 * table_bytes)
    assert read_checksum(connection) == get_expected_checksum(2)


def test_delete_that_races_with_a_merge_is_kept(cluster, connect, connection, table_bytes):
    node = cluster.data_nodes[0]
    undecided, aborted = connect(autocommit=False), connect(autocommit=False)
    old_paths = list_segment_files(node)
    assert old_paths
    node.arm_fault("compaction_before_install", "pause")
    connection.execute("DELETE FROM accounts WHERE id % 2 = 0")
    node.wait_for_fault("compaction_before_install")
    connection.execute("DELETE FROM accounts WHERE id < 200")
    undecided.execute("UPDATE accounts SET amount = 1 WHERE id BETWEEN 200 AND 400")
    aborted.execute("DELETE FROM accounts WHERE id > 400")
    node.disarm_fault("compaction_before_install")
    wait_until(lambda: not any(path.exists() for path in old_paths))
    undecided.commit()
    aborted.rollback()
    assert read_checksum(connection) == (900, 900, 100)


def test_failed_merge_loses_nothing(cluster, connection, table_bytes):
    shard_count = len(list_segment_files(cluster.data_nodes[0]))
    connection.execute("INSERT INTO accounts SELECT -g, 0 FROM generate_series(1, 500) g")
    cluster.data_nodes[0].arm_fault("segment_file_written", "error")
    with pytest.raises(psycopg.Error, match="data0"):
        connection.execute("VACUUM accounts")
    connection.execute("VACUUM accounts")
    wait_until(lambda: len(list_segment_files(cluster.data_nodes[0])) == shard_count)
    assert read_checksum(connection) == (ROW_COUNT + 500, ROW_COUNT + 500, 0)


@pytest.mark.parametrize("pin", ["transaction", "cursor", "writer"])
def test_disk_levels_off_under_a_pinned_snapshot(cluster, connect, connection, table_bytes, pin):
    if pin == "cursor":
        reader = connect()
        reader.execute(f"BEGIN; DECLARE report CURSOR FOR {CHECKSUM_QUERY}")
    else:
        reader = pin_snapshot(connect)
    if pin == "writer":
        reader.execute("INSERT INTO accounts VALUES (0, 0); DELETE FROM accounts WHERE id = 0")
    update_count = 200 if pin == "transaction" else 20
    for _ in range(update_count):
        connection.execute("UPDATE accounts SET amount = amount + 1")
    wait_until(lambda: get_file_bytes(cluster) < 3 * table_bytes)
    query = "FETCH report" if pin == "cursor" else CHECKSUM_QUERY
    assert reader.execute(query).fetchone() == get_expected_checksum(0)
    assert read_checksum(connection) == get_expected_checksum(update_count)
    reader.execute("COMMIT")
    wait_until(lambda: get_file_bytes(cluster) < 1.5 * table_bytes)


def test_disk_levels_off_under_a_running_statement(cluster, connect, connection, table_bytes):
    connection.execute("SELECT pg_advisory_lock(1)")
    query = f"SELECT report.* FROM pg_advisory_lock_shared(1), ({CHECKSUM_QUERY}) report"
    report = run_in_background(connect().execute, query)
    wait_until(lambda: cluster.execute("SELECT 1 FROM pg_locks WHERE NOT granted"))
    for _ in range(20):
        connection.execute("UPDATE accounts SET amount = amount + 1")
    wait_until(lambda: get_file_bytes(cluster) < 3 * table_bytes)
    connection.execute("SELECT pg_advisory_unlock(1)")
    assert report.result().fetchone() == get_expected_checksum(0)
    wait_until(lambda: get_file_bytes(cluster) < 1.5 * table_bytes)


def test_each_staggered_snapshot_keeps_one_copy(cluster, connect, connection, table_bytes):
    readers = []
    for _ in range(4):
        readers.append(pin_snapshot(connect))
        for _ in range(10):
            connection.execute("UPDATE accounts SET amount = amount + 1")
    wait_until(lambda: get_file_bytes(cluster) < 6.5 * table_bytes)
    for index, reader in enumerate(readers):
        assert read_checksum(reader) == get_expected_checksum(10 * index)
        reader.close()
    wait_until(lambda: get_file_bytes(cluster) < 1.5 * table_bytes)


def test_versions_of_a_hot_row_are_removed_under_a_pinned_snapshot(
    connect, connection, table_bytes
):
    reader = pin_snapshot(connect)
    generator = random.Random(1)
    for _ in range(400):
        connection.execute(
            "UPDATE accounts SET amount = amount + 5, note = %s WHERE id = 1",
            [generator.randbytes(500).hex()],
        )
    size_query = "SELECT pg_total_relation_size('accounts')"
    wait_until(lambda: connection.execute(size_query).fetchone()[0] < table_bytes + 20000)
    assert read_checksum(reader) == get_expected_checksum(0)
    assert read_checksum(connection) == get_expected_checksum(1)


@pytest.mark.parametrize("damage", ["changed", "truncated", "missing"])
def test_damaged_segment_is_an_error_and_can_be_restored(cluster, connect, table_bytes, damage):
    node = cluster.data_nodes[1]
    cluster.stop(node)
    path = list_segment_files(node)[0]
    original = path.read_bytes()
    middle = len(original) // 2
    if damage == "missing":
        path.rename(path.parent.parent / path.name)
    elif damage == "truncated":
        path.write_bytes(original[:middle])
    else:
        path.write_bytes(original[:middle] + bytes([original[middle] ^ 1]) + original[middle + 1 :])
    cluster.start(node)
    with pytest.raises(psycopg.Error, match=path.name) as error:
        connect().execute("SELECT * FROM accounts")
    assert error.value.sqlstate in ("XX001", "58030")

    cluster.stop(node)
    if damage == "missing":
        (path.parent.parent / path.name).rename(path)
    path.write_bytes(original)
    cluster.start(node)
    assert read_checksum(connect()) == get_expected_checksum(0)


def test_full_disk_refuses_inserts_and_recovers(start_cluster):
    cluster = start_cluster(1, SETTINGS)
    create_accounts(cluster.connect())
    cluster.stop()
    disk_megabytes = shutil.disk_usage(cluster.directory).total >> 20
    cluster.settings["mpp.reserved_disk_space"] = f"{disk_megabytes + 1}MB"
    cluster.start()
    with pytest.raises(errors.DiskFull, match="data0"):
        cluster.execute("UPDATE accounts SET amount = 1")
    assert cluster.execute(CHECKSUM_QUERY) == [get_expected_checksum(0)]
    cluster.execute("DELETE FROM accounts")
    wait_until(lambda: get_file_bytes(cluster) == 0)

    cluster.stop()
    cluster.settings["mpp.reserved_disk_space"] = "1MB"
    cluster.start()
    cluster.execute("INSERT INTO accounts VALUES (1, 5)")
    assert cluster.execute(CHECKSUM_QUERY) == [(1, 1, 5)]


@pytest.mark.parametrize("statement_count", [250, 2500], ids=["short", "long"])
def test_concurrent_writers_keep_keys_unique_and_totals_exact(connect, connection, statement_count):
    """All writers work on a few keys, so that key checks and locks race with merges and cleanup."""
    connection.execute("CREATE TABLE balances (id int PRIMARY KEY, amount bigint NOT NULL)")
    statements = [
        "INSERT INTO balances VALUES ({id}, 1) RETURNING 1",
        "INSERT INTO balances SELECT {id} + g * 10, 1 FROM generate_series(0, 3) g RETURNING 1",
        "INSERT INTO balances VALUES ({id}, 1)"
        " ON CONFLICT (id) DO UPDATE SET amount = balances.amount + 1 RETURNING 1",
        "UPDATE balances SET amount = amount + 1 WHERE id = {id} RETURNING 1",
        "UPDATE balances SET amount = amount + 1 WHERE id % 7 = {id} % 7 RETURNING 1",
        "UPDATE balances SET id = id + 10 WHERE id = {id} RETURNING 0",
        "DELETE FROM balances WHERE id % 10 = {id} RETURNING -amount",
    ]
    conflicts = (errors.UniqueViolation, errors.SerializationFailure, errors.DeadlockDetected)

    def run_writer(seed):
        generator = random.Random(seed)
        writer = connect()
        writer.execute("SET deadlock_timeout = '20ms'")
        total = 0
        for _ in range(statement_count):
            statement = generator.choice(statements).format(id=generator.randrange(10))
            with suppress(*conflicts):
                total += sum(change for (change,) in writer.execute(statement))
            duplicates = writer.execute("SELECT count(*) - count(DISTINCT id) FROM balances")
            assert duplicates.fetchone() == (0,)
        return total

    with ThreadPoolExecutor(6) as executor:
        expected_total = sum(executor.map(run_writer, range(6)))
    total = connection.execute("SELECT coalesce(sum(amount), 0) FROM balances").fetchone()
    assert total == (expected_total,)


def test_copies_of_a_hot_replicated_row_agree(cluster, connect, connection):
    writer_count, update_count = 4, 50
    connection.execute(
        """CREATE TABLE counter WITH (mpp.replicated) AS SELECT 0 AS id, 0 AS amount;
           CREATE TABLE probes WITH (mpp.distributed_by = 'id') AS
               SELECT generate_series(1, 16) AS id"""
    )
    # Each node joins its probes with its own copy.
    query = (
        "SELECT count(*), min(amount), max(amount)"
        " FROM probes JOIN counter ON counter.id = probes.id / 100"
    )

    def run_writer(writer):
        for _ in range(update_count):
            (amount,) = writer.execute(
                "UPDATE counter SET amount = amount + 1 RETURNING amount"
            ).fetchone()
            row_count, min_amount, max_amount = writer.execute(query).fetchone()
            assert row_count == 16
            assert amount <= min_amount == max_amount

    with ThreadPoolExecutor(writer_count) as executor:
        list(executor.map(run_writer, [connect() for _ in range(writer_count)]))
    total = writer_count * update_count
    assert connection.execute(query).fetchone() == (16, total, total)
