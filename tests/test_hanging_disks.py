"""A statement waits for a node whose disk hangs only until other replicas have taken over."""

from harness.accounts import run_in_background
from harness.shards import wait_for_balance


def test_writer_does_not_wait_for_a_replaced_leader(start_cluster):
    cluster = start_cluster(2, has_mirrors=True)
    node = cluster.data_nodes[0]
    cluster.execute("CREATE TABLE scans (id int) WITH (mpp.distributed_by = 'id')")
    cluster.execute("CREATE TABLE parcels AS SELECT generate_series(1, 1000000) AS id")
    reader = cluster.connect(autocommit=False)
    reader.execute("DECLARE export NO SCROLL CURSOR FOR SELECT id, random() FROM parcels")
    reader.execute("MOVE 50000 IN export")
    insertion = "INSERT INTO scans SELECT generate_series(1, {})"
    node.arm_fault("segment_file_written", "pause")
    load = run_in_background(cluster.execute, insertion.format(400000))
    node.wait_for_fault("segment_file_written")
    # This stops all later flushes of the node.
    node.arm_fault("vote_before_flush", "pause")
    run_in_background(cluster.execute, insertion.format(100))
    # The node is disconnected only later, which would raise 08006.
    assert "has changed during the transaction" in str(load.exception(60))
    node.disarm_all_faults()
    wait_for_balance(cluster)
    assert reader.execute("MOVE ALL IN export").rowcount == 950000
    assert cluster.fetch_value("SELECT count(*) FROM scans WHERE id > 100") == 0
