"""Sessions that share an exported snapshot get one REPEATABLE sample, or 40001."""

import pytest

from harness.oracle import capture_outcome

SAMPLE = "SELECT id FROM t TABLESAMPLE BERNOULLI (10) REPEATABLE (1)"


@pytest.mark.parametrize("case", ["trigger", "without_resize"])
def test_importers_get_the_same_sample(start_cluster, case):
    cluster = start_cluster(node_count=2, max_node_count=8)
    cluster.execute("CREATE TABLE t AS SELECT generate_series(1, 20000) AS id")
    exporter = cluster.connect()
    exporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    snapshot_id = exporter.execute("SELECT pg_export_snapshot()").fetchone()[0]

    def read_sample():
        importer = cluster.connect()
        importer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        importer.execute(f"SET TRANSACTION SNAPSHOT '{snapshot_id}'")
        outcome = capture_outcome(importer, SAMPLE)
        importer.close()
        return outcome

    first = read_sample()
    if case == "trigger":
        cluster.resize(8)
    second = read_sample()
    assert first.rows
    if case == "trigger":
        assert second.sqlstate == "40001"
    else:
        assert sorted(second.rows) == sorted(first.rows)
