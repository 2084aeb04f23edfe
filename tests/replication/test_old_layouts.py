"""A coordinator's disk that lacks only a change of the shard map is refused."""

import psycopg
import pytest

from harness import run_mppctl, wait_until
from harness.accounts import create_accounts, make_balance_query
from harness.shards import list_copy_counts

BALANCE = make_balance_query()


def test_disk_from_within_a_repair_is_refused(start_cluster):
    # Autovacuum would assign a transaction id, by which the nodes detect the disk anyway.
    settings = {"mpp.failover_delay": "100ms", "mpp.repair_delay": "3s", "autovacuum": "off"}
    cluster = start_cluster(3, settings, has_mirrors=True)
    coordinator, (*nodes, lost_node) = cluster.coordinator, cluster.data_nodes
    create_accounts(cluster)
    for node in nodes:
        node.arm_fault("replica_before_install", "pause")
    lost_node.kill()
    nodes[0].wait_for_fault("replica_before_install")
    old_disk = coordinator.copy_disk()
    for node in nodes:
        node.disarm_all_faults()
    wait_until(lambda: set(list_copy_counts(cluster)) == {2})
    coordinator.kill()
    current_disk = coordinator.copy_disk("current_disk")

    coordinator.restore_disk(old_disk)
    run_mppctl("start", "--dir", cluster.directory, "--node=coordinator", check=False)
    with pytest.raises(psycopg.OperationalError, match="disk is an old copy"):
        cluster.execute(BALANCE)
    coordinator.restore_disk(current_disk)
    cluster.start(coordinator)
    assert cluster.fetch_value(BALANCE) == 0
