"""Waits for the data nodes' cleanup of row versions."""

from harness.shards import SqlTarget
from harness.waiting import wait_until


def wait_for_cleanup(cluster: SqlTarget) -> None:
    """Waits until cleanup has run with a floor that sees all earlier commits."""
    cluster.execute("DROP TABLE IF EXISTS marker")
    cluster.execute("CREATE TABLE marker (id integer PRIMARY KEY)")
    # No snapshot sees these rows, but only cleanup finds that out.
    cluster.execute("INSERT INTO marker SELECT generate_series(1, 200); DELETE FROM marker")
    query = "SELECT sum(segment_count) FROM mpp.get_node_sizes('marker')"
    wait_until(lambda: cluster.execute(query) == [(0,)])
