"""The views of schema mpp, and their summary in `mppctl status`."""

import re

import pytest

from harness import wait_until
from harness.cluster import run_mppctl

ROW_COUNT = 200_000
USAGE = """
    SELECT sum(stored_bytes), sum(retained_bytes), sum(removable_bytes), sum(backlog_segment_count)
    FROM mpp.compaction_backlog WHERE table_name = 'events'::regclass
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2)


@pytest.fixture(autouse=True)
def create_events(connection):
    connection.execute(
        "CREATE TABLE events WITH (mpp.distributed_by = 'id') AS"
        f" SELECT id, md5(id::text) AS payload FROM generate_series(1, {ROW_COUNT}) id"
    )


def open_snapshot(connect):
    reader = connect()
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM events")
    return reader


def get_retained_bytes(connection, reader):
    query = "SELECT max(retained_bytes) FROM mpp.live_snapshots WHERE pid = %s"
    return connection.execute(query, [reader.info.backend_pid]).fetchone()[0]


def test_stalled_query_shows_its_memory_and_progress(connect, connection):
    reader = connect()
    reader.execute(
        "BEGIN; DECLARE pairs CURSOR FOR"
        " SELECT repeat(a.payload, 20), b.payload FROM events a JOIN events b USING (id);"
        " FETCH pairs"
    )
    pid = [reader.info.backend_pid]
    nodes = "SELECT node FROM mpp.query_progress WHERE pid = %s AND memory_bytes > 1e6 ORDER BY 1"
    wait_until(lambda: connection.execute(nodes, pid).fetchall() == [("data0",), ("data1",)])
    # One node can return a row while the other still builds its hash table.
    building_nodes = """SELECT node FROM mpp.query_progress
        WHERE pid = %s AND 2 * finished_row_groups < row_groups"""
    wait_until(lambda: connection.execute(building_nodes, pid).rowcount == 0)
    memory_bytes, spilled_bytes, scanned_percent = connection.execute(
        "SELECT memory_bytes, spilled_bytes, scanned_percent FROM mpp.queries WHERE pid = %s", pid
    ).fetchone()
    assert 1e6 < memory_bytes < 64e6
    assert spilled_bytes == 0
    # The build side is complete, and the probe side waits for the client.
    assert 50 <= scanned_percent < 100
    reader.execute("COMMIT")
    wait_until(lambda: connection.execute("TABLE mpp.query_progress").fetchall() == [])


def test_retained_bytes_are_attributed_to_the_snapshots_that_see_them(connect, connection):
    old_reader = open_snapshot(connect)
    assert get_retained_bytes(connection, old_reader) == 0
    stored_bytes = connection.execute(USAGE).fetchone()[0]
    connection.execute("DELETE FROM events WHERE id % 2 = 0")
    new_reader = open_snapshot(connect)
    half = pytest.approx(int(stored_bytes) / 2, rel=0.02)
    assert get_retained_bytes(connection, old_reader) == half
    assert get_retained_bytes(connection, new_reader) == 0
    assert int(connection.execute(USAGE).fetchone()[1]) == half

    # Neither snapshot sees these rows.
    connection.execute("INSERT INTO events SELECT -id, payload FROM events")
    connection.execute("DELETE FROM events WHERE id < 0")
    connection.execute("SELECT count(*) FROM events")
    assert get_retained_bytes(connection, new_reader) == 0


def test_backlog_lasts_until_the_merge_is_done(cluster, connection):
    assert connection.execute(USAGE).fetchone()[1:] == (0, 0, 0)
    for node in cluster.data_nodes:
        node.arm_fault("compaction_before_merge", "pause")
    try:
        connection.execute("DELETE FROM events WHERE id % 2 = 0")
        nodes = """SELECT node FROM mpp.compaction_backlog
            WHERE table_name = 'events'::regclass AND backlog_segment_count > 0"""
        wait_until(lambda: connection.execute(nodes).rowcount == 2)
        stored_bytes, retained_bytes, removable_bytes, _ = connection.execute(USAGE).fetchone()
        assert retained_bytes == 0
        assert float(removable_bytes / stored_bytes) == pytest.approx(0.5, rel=0.02)
    finally:
        for node in cluster.data_nodes:
            node.disarm_fault("compaction_before_merge")
    wait_until(lambda: connection.execute(USAGE).fetchone()[1:] == (0, 0, 0))


def test_status_summarizes_the_views_despite_a_lock_and_a_stopped_node(cluster, connect):
    reader = open_snapshot(connect)
    reader.execute("LOCK events")
    cluster.stop(cluster.data_nodes[1])
    try:
        output = run_mppctl("status", "--dir", cluster.directory).stdout
    finally:
        cluster.start()
    assert re.search(r"^data0 +up +\d+ [kM]B +\d+ \w+ +\d+ \w+ +0 bytes$", output, re.MULTILINE)
    assert re.search(r"^data1 +(down|connecting) ", output, re.MULTILINE)
    assert "Queries: 0 running, 0 queued, 0 suspended" in output
    assert "Prepared transactions: 0" in output
    assert f"(pid {reader.info.backend_pid})" in output
