"""The memory of a merge depends on mpp.write_buffer, and not on the number of threads."""

import pytest

from harness.memory import get_peak_memory_mb

COLUMNS = ", ".join(f"i::bigint * {7919 + 2 * index} % 1000003 AS c{index}" for index in range(30))


@pytest.mark.needs_release_build
def test_write_buffer_limits_the_column_threads(start_cluster):
    cluster = start_cluster(1, {"mpp.write_buffer": "64MB", "mpp.executor_threads": 32})
    cluster.execute(f"CREATE TABLE t AS SELECT {COLUMNS} FROM generate_series(1, 1200000) AS i")
    cluster.restart()
    cluster.execute("ALTER TABLE t SET (mpp.order_by = 'c3')")
    cluster.execute("VACUUM t")
    assert get_peak_memory_mb(cluster.data_nodes[0]) < 230
