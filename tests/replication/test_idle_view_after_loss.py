"""An accepted data loss starts the rebuild of a view, also if no commit follows it."""

import time

import pytest

from harness import wait_until
from harness.cluster import run_mppctl
from harness.derived_storage import is_valid

SCHEMA = """
    CREATE TABLE sales (id integer PRIMARY KEY, store integer);
    CREATE MATERIALIZED VIEW totals WITH (mpp.incremental) AS
        SELECT store, count(*) FROM sales GROUP BY 1"""


def is_idle(session):
    query = "SELECT pg_current_snapshot()::text"
    snapshot = session.execute(query).fetchall()
    time.sleep(3)
    return session.execute(query).fetchall() == snapshot


@pytest.mark.parametrize("has_later_commit", [True, False])
def test_view_is_rebuilt(start_cluster, has_later_commit):
    cluster = start_cluster(3, {"mpp.view_advance_interval": "200ms", "autovacuum": "off"})
    session = cluster.connect()
    session.execute(SCHEMA)
    session.execute("INSERT INTO sales SELECT id, id % 10 FROM generate_series(1, 1000) id")
    wait_until(lambda: is_idle(session))
    node = cluster.data_nodes[-1]
    node.kill()
    node.data_directory.rename(node.data_directory.with_suffix(".lost"))
    run_mppctl("start", "--dir", cluster.directory, check=False)
    run_mppctl("recover-shard", "--dir", cluster.directory, "--accept-data-loss")
    cluster.start()
    if has_later_commit:
        session.execute("INSERT INTO sales VALUES (0, 0)")
    wait_until(lambda: is_valid(session, "totals"))
