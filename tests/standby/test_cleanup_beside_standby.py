"""In a cluster with a standby, an old snapshot retains no row version that it does not see."""

import pytest

from harness import wait_until

SIZE_QUERY = "SELECT sum(stored_bytes) FROM mpp.get_storage_usage('items')"
REPORTS = {
    "idle": "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM items",
    "running": "SELECT count(*), pg_sleep(3600) FROM items",
}


@pytest.mark.parametrize("report", REPORTS)
def test_versions_are_removed_beside_a_report(start_cluster, report):
    cluster = start_cluster(1)
    cluster.add_standby()
    cluster.execute("CREATE TABLE items (id int PRIMARY KEY, note text)")
    cluster.execute("INSERT INTO items SELECT n, md5(n::text) FROM generate_series(1, 20000) n")
    initial_size = cluster.fetch_value(SIZE_QUERY)
    reader = cluster.connect()
    reader.pgconn.send_query(REPORTS[report].encode())
    session = f"FROM pg_stat_activity WHERE pid = {reader.info.backend_pid}"
    wait_until(lambda: cluster.fetch_value(f"SELECT backend_xmin IS NOT NULL {session}"))
    for _ in range(10):
        cluster.execute("UPDATE items SET note = md5(note)")
    wait_until(lambda: cluster.fetch_value(SIZE_QUERY) < 4 * initial_size)
    assert cluster.fetch_value(f"SELECT pg_terminate_backend(pid) {session}")
