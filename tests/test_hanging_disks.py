"""A statement waits for a node whose disk hangs only until other replicas have taken over."""

from harness.accounts import run_in_background
from harness.shards import list_segment_files, wait_for_balance

# The key 0 has the hash 0, so it is in the first shard, which the first node leads.
INSERTION = "INSERT INTO {} SELECT 0, generate_series(1, 20000)"


def test_writer_does_not_wait_for_a_replaced_leader(start_cluster):
    cluster = start_cluster(2, {"mpp.scrub_pause": "1s"}, has_mirrors=True)
    node = cluster.data_nodes[0]
    for table in ("parcels", "scans"):
        cluster.execute(
            f"CREATE TABLE {table} (depot int, id int) WITH (mpp.distributed_by = 'depot')"
        )
    cluster.execute(INSERTION.format("parcels"))
    (path,) = list_segment_files(node)
    node.arm_fault("segment_file_written", "pause")
    load = run_in_background(cluster.execute, INSERTION.format("scans"))
    node.wait_for_fault("segment_file_written")
    # Damage replaces the leader as a hanging flush does, but no timeout then disconnects the node.
    path.unlink()
    assert "has changed during the transaction" in str(load.exception(60))
    node.disarm_fault("segment_file_written")
    wait_for_balance(cluster)
    assert cluster.fetch_value("SELECT count(*) FROM scans") == 0
