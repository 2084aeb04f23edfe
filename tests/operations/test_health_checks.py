"""`mppctl status --check`, `mppctl metrics`, and the check of the timeouts' order."""

import re

import pytest

from harness import wait_until
from harness.cluster import run_mppctl
from harness.commands import get_mppctl_error
from harness.paths import REPOSITORY_DIRECTORY


def fetch_metrics(cluster):
    lines = run_mppctl("metrics", "--dir", cluster.directory).stdout.splitlines()
    samples = (line.split() for line in lines if not line.startswith("#"))
    return {name: float(value) for name, value in samples}


def test_check_and_metrics_follow_the_faults(start_cluster):
    cluster = start_cluster(2, has_mirrors=True)
    cluster.add_standby()
    check = ("status", "--dir", cluster.directory, "--check")
    wait_until(lambda: run_mppctl(*check, check=False).returncode == 0)
    metrics = fetch_metrics(cluster)
    assert metrics["mpp_up"] == metrics["mpp_standby_attached"] == 1
    assert (metrics["mpp_min_shard_copies"], metrics["mpp_unavailable_shards"]) == (2, 0)
    rules = (REPOSITORY_DIRECTORY / "tools/prometheus/alerts.yml").read_text()
    assert set(re.findall(r"mpp_\w+", rules)) <= {name.partition("{")[0] for name in metrics}

    cluster.stop(cluster.data_nodes[1])
    wait_until(lambda: fetch_metrics(cluster).get('mpp_node_up{node="data1"}') == 0)
    assert fetch_metrics(cluster)["mpp_min_shard_copies"] == 1
    error = get_mppctl_error(*check)
    assert 'data node "data1" is' in error
    assert "unavailable shards" not in error

    cluster.stop(cluster.data_nodes[0], is_immediate=True)
    wait_until(lambda: fetch_metrics(cluster).get("mpp_unavailable_shards") == 9)
    assert "unavailable shards: -1, 0, 1" in get_mppctl_error(*check)

    cluster.stop()
    assert fetch_metrics(cluster) == {"mpp_up": 0}
    assert "no coordinator answers" in get_mppctl_error(*check)


def test_check_names_a_down_node_whose_shards_have_moved(start_cluster):
    cluster = start_cluster(3, {"mpp.repair_delay": "1s"}, has_mirrors=True)
    cluster.data_nodes[2].kill()
    wait_until(lambda: not cluster.execute("SELECT 1 FROM mpp.shards WHERE node = 'data2'"))
    error = get_mppctl_error("status", "--dir", cluster.directory, "--check")
    assert 'data node "data2" is down' in error

    cluster.execute("ALTER ROLE postgres PASSWORD 'another'")
    assert fetch_metrics(cluster) == {"mpp_up": 0}


@pytest.mark.parametrize(
    ("setting", "expected_error"),
    [
        ("mpp.peer_timeout=800", "mpp.peer_timeout (800 ms) must exceed"),
        ("mpp.detachment_delay=1 min", "must exceed mpp.detachment_delay (60000 ms)"),
        ("mpp.promotion_delay=2.5s", "mpp.promotion_delay (2500 ms) must exceed"),
    ],
)
def test_start_refuses_timeouts_in_the_wrong_order(tmp_path, setting, expected_error):
    command = ("start", "--dir", tmp_path / "cluster", "--standby", "--set", setting)
    assert expected_error in get_mppctl_error(*command)
