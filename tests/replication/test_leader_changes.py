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
    with pytest.raises(psycopg.errors.SerializationFailure, match="has changed"):
        writer.execute("SELECT count(*) FROM rates")


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT rate FROM rates WHERE id = 0",
        "SELECT rate FROM rates WHERE id = 0 FOR UPDATE",
        "UPDATE rates SET rate = rate + 1 WHERE id = 0 RETURNING rate",
        "INSERT INTO rates VALUES (0, 0) ON CONFLICT (id) DO UPDATE SET rate = rates.rate"
        " RETURNING rate",
    ],
    ids=["read", "lock", "update", "upsert"],
)
def test_statement_reads_no_stale_row_on_a_removed_leader(start_cluster, statement):
    cluster = start_cluster(2, SETTINGS, has_mirrors=True)
    # The key 0 has the hash 0, so it is in the first shard, which the first node leads.
    leader = cluster.data_nodes[0]
    cluster.execute("CREATE TABLE rates (id integer PRIMARY KEY, rate integer)")
    cluster.execute("INSERT INTO rates VALUES (0, 0)")
    writer = cluster.connect(autocommit=False)
    writer.execute("INSERT INTO rates SELECT generate_series(1, 100), 0")
    # The node then keeps its removed replicas after its return.
    leader.arm_fault("replica_after_round", "pause")
    with leader.pause():
        wait_for_removal(cluster, leader)
    leader.wait_for_fault("replica_after_round")
    cluster.execute("UPDATE rates SET rate = 7 WHERE id = 0")
    with pytest.raises(psycopg.errors.SerializationFailure, match="has changed"):
        writer.execute(statement)
