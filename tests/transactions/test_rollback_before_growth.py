"""A joint rollback is detected by running nodes that the old disk's layout does not list."""

import psycopg
import pytest

from harness import run_mppctl
from harness.accounts import create_accounts, make_balance_query


def test_added_nodes_detect_a_joint_rollback(start_cluster):
    cluster = start_cluster(1, max_node_count=3)
    coordinator, first_node = cluster.coordinator, cluster.data_nodes[0]
    create_accounts(cluster)
    with coordinator.pause():
        old_node_disk = first_node.copy_disk("old_data0")
        old_coordinator_disk = coordinator.copy_disk()
    cluster.resize(3)
    cluster.execute("UPDATE accounts SET balance = balance + 1")

    # data1 and data2 keep running, know the commit, and are in mpp.data_nodes.
    coordinator.kill()
    first_node.restore_disk(old_node_disk)
    coordinator.restore_disk(old_coordinator_disk)
    run_mppctl("start", "--dir", cluster.directory, "--timeout=10", check=False)
    with pytest.raises(psycopg.OperationalError, match="old copy"):
        cluster.fetch_value(make_balance_query())
