"""An idle cursor survives more planned restarts than a read has repetitions for lost connections."""

from harness import run_mppctl

ROW_COUNT = 500_000
RESTART_COUNT = 8


def test_cursor_outlasts_a_rolling_restart(start_cluster):
    cluster = start_cluster(2, has_mirrors=True)
    cluster.execute(f"""CREATE TABLE parcels AS SELECT id, repeat(md5(id::text), 4) AS note
                        FROM generate_series(1, {ROW_COUNT}) id""")
    reader = cluster.connect(autocommit=False)
    reader.execute("DECLARE export NO SCROLL CURSOR FOR TABLE parcels")
    ids = []

    def fetch_ids(count):
        ids.extend(row[0] for row in reader.execute(f"FETCH {count} FROM export"))

    for index in range(RESTART_COUNT):
        fetch_ids(20_000)
        cluster.restart(cluster.data_nodes[index % 2])
        run_mppctl("rebalance", "--dir", cluster.directory)
    fetch_ids("ALL")
    assert sorted(ids) == list(range(1, ROW_COUNT + 1))
