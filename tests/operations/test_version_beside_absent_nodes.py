"""A node that is down does not keep the cluster from the protections of cluster version 7."""

import psycopg
import pytest

from harness import run_mppctl, wait_until
from harness.commands import get_mppctl_error
from harness.hosts import Hosts
from harness.shards import list_segment_files, wait_for_balance, wait_for_removal

VERSION_QUERY = "SELECT mpp.get_cluster_version()"
VERSION_SETTING = "mpp.test_max_cluster_version"
SETTINGS = {VERSION_SETTING: 6, "mpp.repair_delay": "1h", "mpp.scrub_rate": 0}
TOTALS = "SELECT count(*), sum(amount) FROM sales"
ROW_COUNT = 60000


def upgrade_node(cluster, node):
    run_mppctl("stop", "--dir", cluster.directory, "--node", node.name, "--immediate")
    offer_version_7(node)
    cluster.start(node)


def offer_version_7(node):
    with (node.data_directory / "postgresql.auto.conf").open("a") as file:
        file.write(f"{VERSION_SETTING} = 7\n")


def wait_for_version(cluster, version):
    wait_until(
        lambda: cluster.execute(VERSION_QUERY) == [(version,)], ignored_errors=(psycopg.Error,)
    )


def create_sales(cluster):
    cluster.execute(
        "CREATE TABLE sales (id int PRIMARY KEY, amount int, day int) WITH (mpp.order_by = 'day')"
    )
    for first_id in (1, 2):
        ids = f"generate_series({first_id}, {ROW_COUNT}, 2)"
        cluster.execute(f"INSERT INTO sales SELECT n, 1, n % 365 FROM {ids} n")
    return cluster


def test_version_rises_beside_a_drained_node(tmp_path):
    settings = {name: str(value) for name, value in SETTINGS.items()}
    with Hosts(tmp_path / "hosts", has_mirrors=True, node_count=3, settings=settings) as hosts:
        hosts.start()
        hosts.wait_for_attachment()
        hosts.set_data_nodes(3, drained_index=0)
        hosts.run("resize", hosts.coordinator)
        for node in (hosts.coordinator, hosts.standby, *hosts.data_nodes):
            hosts.run("stop", node)
            offer_version_7(node)
        hosts.data_nodes.pop(0)
        for node in (*hosts.data_nodes, hosts.standby, hosts.coordinator):
            hosts.run("start", node)
        wait_for_version(hosts, 7)


def test_version_rises_once_a_lost_node_is_replaced(start_cluster):
    cluster = start_cluster(3, {**SETTINGS, "mpp.repair_delay": "3s"}, has_mirrors=True)
    lost, *others = cluster.data_nodes
    for node in (*others, cluster.coordinator):
        upgrade_node(cluster, node)
        wait_for_balance(cluster)
    assert cluster.execute(VERSION_QUERY) == [(6,)]
    lost.kill()
    wait_for_version(cluster, 7)


def test_acceptance_of_a_loss_needs_version_7(start_cluster):
    cluster = create_sales(start_cluster(3, SETTINGS))
    lost, old, new = cluster.data_nodes
    for node in (new, cluster.coordinator):
        upgrade_node(cluster, node)
    cluster.execute("SELECT mpp.create_snapshot('copied')")
    lost.kill()
    command = ("recover-shard", "--dir", cluster.directory, "--accept-data-loss", "--force")
    wait_until(lambda: "finish the upgrade" in get_mppctl_error(*command, "--timeout=3"))
    assert cluster.execute(VERSION_QUERY) == [(6,)]
    upgrade_node(cluster, old)
    run_mppctl(*command)
    assert cluster.execute(VERSION_QUERY) == [(7,)]
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        cluster.execute("SELECT count(*) FROM mpp.get_changes(NULL::sales, 'copied')")


def test_recovery_verifies_the_files_beside_a_node_of_version_6(start_cluster):
    settings = {**SETTINGS, "mpp.segment_file_min_rows": 1000}
    cluster = create_sales(start_cluster(3, settings, has_mirrors=True))
    intact, damaged, _ = cluster.data_nodes
    for node in (damaged, cluster.coordinator):
        upgrade_node(cluster, node)
        wait_for_balance(cluster)
    cluster.stop(damaged)
    wait_for_removal(cluster, damaged)
    for path in list_segment_files(damaged):
        path.unlink()
    intact.kill()
    run_mppctl("start", "--dir", cluster.directory, "--node=data1", "--timeout=1", check=False)
    plans = "SELECT DISTINCT state, source FROM mpp.lost_shards WHERE shard >= 0"
    wait_until(lambda: cluster.execute(plans) == [("needs acceptance", "damaged current replica")])
    cluster.start(intact)
    wait_for_balance(cluster)
    assert cluster.execute(TOTALS) == [(ROW_COUNT, ROW_COUNT)]
    assert cluster.execute(VERSION_QUERY) == [(6,)]
