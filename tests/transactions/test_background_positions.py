"""A data node that has flushed no commit's position learns of the commit in the background."""

import psycopg
import pytest

from harness import run_mppctl, wait_until


def test_other_node_detects_a_rollback_of_the_coordinator_and_half_of_the_nodes(start_cluster):
    cluster = start_cluster(2)
    coordinator, (first_node, second_node) = cluster.coordinator, cluster.data_nodes
    cluster.execute("CREATE TABLE notes (id int) USING heap")
    with coordinator.pause():
        old_disks = [server.copy_disk(f"old_{server.name}") for server in (coordinator, first_node)]
    second_node.kill()
    wait_until(lambda: cluster.execute("SELECT 1 FROM mpp.nodes WHERE state = 'down'"))
    cluster.execute("INSERT INTO notes VALUES (1)")
    coordinator.arm_fault("resolver_before_round", "pause")
    coordinator.wait_for_fault("resolver_before_round")
    coordinator.disarm_fault("resolver_before_round")
    # The dispatcher answers after it has completed that round.
    cluster.execute("SELECT mpp.refresh_shard_views()")
    cluster.start(second_node)
    cluster.kill()
    for server, old_disk in zip((coordinator, first_node), old_disks, strict=True):
        server.restore_disk(old_disk)
    run_mppctl("start", "--dir", cluster.directory, check=False)
    with pytest.raises(psycopg.OperationalError, match="disk is an old copy"):
        cluster.execute("TABLE notes")
