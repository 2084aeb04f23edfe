"""A planned stop fails no idle cursor: the cursor moves, or the stop waits for it."""

from harness import run_mppctl
from harness.commands import get_mppctl_error
from harness.hosts import Hosts
from harness.shards import wait_for_balance

ROW_COUNT = 500_000
RESTART_COUNT = 8


def open_cursor(cluster, skipped_row_count=0, columns="*", file_limit="-1"):
    cluster.execute(f"""CREATE TABLE parcels AS SELECT id, repeat(md5(id::text), 4) AS note
                        FROM generate_series(1, {ROW_COUNT}) id""")
    reader = cluster.connect(autocommit=False)
    # PostgreSQL stores the result of a FETCH, in a file beyond work_mem.
    reader.execute(f"SET work_mem = '1GB'; SET temp_file_limit = '{file_limit}'")
    reader.execute(f"DECLARE export NO SCROLL CURSOR FOR SELECT {columns} FROM parcels")
    reader.execute(f"MOVE {skipped_row_count} IN export")
    return reader


def test_cursor_outlasts_a_rolling_restart(start_cluster):
    cluster = start_cluster(2, has_mirrors=True)
    reader = open_cursor(cluster)
    ids = []

    def fetch_ids(count):
        ids.extend(row[0] for row in reader.execute(f"FETCH {count} FROM export"))

    for index in range(RESTART_COUNT):
        fetch_ids(20_000)
        cluster.restart(cluster.data_nodes[index % 2])
        run_mppctl("rebalance", "--dir", cluster.directory)
    fetch_ids("ALL")
    assert sorted(ids) == list(range(1, ROW_COUNT + 1))


def test_stop_waits_for_a_cursor_that_was_planned_for_one_node(start_cluster):
    cluster = start_cluster(1, has_mirrors=True, max_node_count=2)
    reader = open_cursor(cluster, 1000)
    cluster.resize(2)
    arguments = ("--dir", cluster.directory, "--node=data0", "--timeout=3")
    assert "no node was stopped" in get_mppctl_error("stop", *arguments)
    assert reader.execute("MOVE ALL IN export").rowcount == ROW_COUNT - 1000


def test_stop_of_a_drained_node_waits_for_a_cursor_without_mirrors(tmp_path):
    with Hosts(tmp_path / "hosts", has_mirrors=False, node_count=2) as hosts:
        hosts.start()
        node = hosts.data_nodes[1]
        reader = open_cursor(hosts, 100_000)
        hosts.set_data_nodes(2, drained_index=1)
        hosts.run("resize", hosts.coordinator)
        assert "still reads from it" in hosts.run("stop", node, "--timeout=3", check=False).stderr
        assert reader.execute("MOVE ALL IN export").rowcount == ROW_COUNT - 100_000
        reader.close()
        hosts.run("stop", node)


def test_cursor_moves_without_a_temporary_file(start_cluster):
    cluster = start_cluster(2, has_mirrors=True)
    reader = open_cursor(cluster, file_limit="0")
    ids = [row[0] for row in reader.execute("FETCH 100000 FROM export")]
    cluster.stop(cluster.data_nodes[0])
    ids += [row[0] for row in reader.execute("FETCH ALL FROM export")]
    assert sorted(ids) == list(range(1, ROW_COUNT + 1))


def test_stop_waits_for_a_cursor_that_could_exceed_its_file_limit(start_cluster):
    cluster = start_cluster(2, has_mirrors=True)
    wait_for_balance(cluster)
    reader = open_cursor(cluster, 100_000, columns="*, sqrt(id)", file_limit="1MB")
    arguments = ("--dir", cluster.directory, "--node=data0", "--timeout=3")
    assert "no node was stopped" in get_mppctl_error("stop", *arguments)
    assert reader.execute("MOVE ALL IN export").rowcount == ROW_COUNT - 100_000


def test_cursor_near_its_row_limit_outlasts_a_restart(start_cluster):
    # This limit covers 262,144 rows.
    cluster = start_cluster(2, {"mpp.session_memory_limit": "4MB"}, has_mirrors=True)
    wait_for_balance(cluster)
    cluster.execute("CREATE TABLE parcels AS SELECT generate_series(1, 1000000) AS id")
    readers = {count: cluster.connect(autocommit=False) for count in (200_000, 230_000, 250_000)}
    for row_count, reader in readers.items():
        reader.execute(f"""SET temp_file_limit = '1GB';
            DECLARE export NO SCROLL CURSOR FOR TABLE parcels; MOVE {row_count} IN export""")
    cluster.restart(cluster.data_nodes[0])
    run_mppctl("rebalance", "--dir", cluster.directory)
    for row_count, reader in readers.items():
        assert reader.execute("MOVE ALL IN export").rowcount == 1_000_000 - row_count
