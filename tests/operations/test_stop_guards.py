"""`mppctl stop --node` stops nothing unless the coordinator has shown that it can do without."""

import re
from contextlib import suppress

import psycopg
import pytest

from harness import run_mppctl
from harness.commands import get_mppctl_error
from harness.shards import wait_for_removal

COUNT = "SELECT count(*) FROM facts"


@pytest.fixture(params=["mirrors", "outdated configuration"])
def cluster(start_cluster, request):
    """The second node has the last replicas."""
    cluster = start_cluster(2, {"max_connections": 20}, has_mirrors=True)
    cluster.stop(cluster.data_nodes[0])
    wait_for_removal(cluster, cluster.data_nodes[0])
    cluster.execute("CREATE TABLE facts AS SELECT generate_series(1, 1000) AS id")
    if request.param != "mirrors":
        path = cluster.directory / "cluster.toml"
        path.write_text(re.sub(r"mirrors = \w+", "mirrors = false", path.read_text()))
    return cluster


def check_refusal(cluster, session, expected_cause):
    error = get_mppctl_error("stop", "--dir", cluster.directory, "--node=data1", "--timeout=1")
    assert "no node was stopped" in error.lower()
    assert expected_cause in error
    assert session.execute(COUNT).fetchall() == [(1000,)]


def test_check_that_cannot_run_refuses_the_stop(cluster):
    session = cluster.connect()
    with cluster.coordinator.pause("postmaster"):
        check_refusal(cluster, session, "timeout expired")

    session.execute("ALTER VIEW mpp.shards RENAME TO renamed")
    check_refusal(cluster, session, "does not exist")
    session.execute("ALTER VIEW mpp.renamed RENAME TO shards")

    session.execute("ALTER ROLE postgres PASSWORD 'another'")
    check_refusal(cluster, session, "password")
    cluster.stop(cluster.coordinator)
    cluster.stop(cluster.data_nodes[1])


def test_coordinator_without_a_free_connection_refuses_the_stop(cluster):
    session = cluster.connect()
    with suppress(psycopg.OperationalError):
        while True:
            cluster.connect()
    error = get_mppctl_error("stop", "--dir", cluster.directory, "--node=data1", "--timeout=1")
    assert "no node was stopped" in error
    assert session.execute(COUNT).fetchall() == [(1000,)]
    run_mppctl("stop", "--dir", cluster.directory, "--node=data1", "--immediate")
