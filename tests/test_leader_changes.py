"""Transactions that are open while the leader of a shard changes."""

import psycopg
import pytest

from harness.shards import wait_for_removal

SETTINGS = {"mpp.peer_timeout": "2s"}


@pytest.mark.parametrize("placement", ["mpp.replicated", "mpp.distributed_by = 'id'"])
def test_read_does_not_miss_own_writes_on_a_readded_replica(start_cluster, placement):
    cluster = start_cluster(2, SETTINGS, has_mirrors=True)
    leader = cluster.data_nodes[0]
    cluster.execute(f"CREATE TABLE rates (id integer) WITH ({placement})")
    writer = cluster.connect(autocommit=False)
    writer.execute("INSERT INTO rates SELECT generate_series(1, 100)")
    with leader.pause():
        wait_for_removal(cluster, leader)
    cluster.start(leader)
    with pytest.raises(psycopg.errors.SerializationFailure, match="has been removed"):
        writer.execute("SELECT count(*) FROM rates")
