"""VACUUM continues on the other replicas of a lost node."""

from harness import wait_until
from harness.accounts import create_accounts, run_in_background


def test_vacuum_needs_one_replica_of_each_shard(start_cluster):
    settings = {"mpp.failover_delay": "1h", "mpp.peer_timeout": "1min", "autovacuum": "off"}
    cluster = start_cluster(2, settings, has_mirrors=True)
    create_accounts(cluster)
    node = cluster.data_nodes[0]
    waiters = (
        "SELECT 1 FROM pg_stat_activity WHERE query ^@ 'VACUUM' AND wait_event_type = 'Extension'"
    )
    with node.pause():
        vacuum = run_in_background(cluster.execute, "VACUUM accounts")
        wait_until(lambda: vacuum.done() or cluster.execute(waiters))
        node.kill()
    vacuum.result()
    cluster.execute("VACUUM accounts")
