"""A statement waits for a node whose disk hangs only until other replicas have taken over."""

from harness import wait_until
from harness.accounts import run_in_background
from harness.shards import wait_for_balance


def test_writer_does_not_wait_for_a_replaced_leader(start_cluster):
    cluster = start_cluster(2, has_mirrors=True)
    node = cluster.data_nodes[0]
    cluster.execute("CREATE TABLE scans (id int) WITH (mpp.distributed_by = 'id')")
    insertion = "INSERT INTO scans SELECT generate_series(1, {})"
    node.arm_fault("segment_file_written", "pause")
    load = run_in_background(cluster.execute, insertion.format(400000))
    node.wait_for_fault("segment_file_written")
    # This stops all later flushes of the node.
    node.arm_fault("vote_before_flush", "pause")
    run_in_background(cluster.execute, insertion.format(100))
    # The message has six times mpp.peer_timeout if the node is disconnected only as a last resort.
    message = f'"{node.name}" is down: its engine did not flush its disk within 5000 ms'
    wait_until(lambda: message in cluster.coordinator.read_log())
    assert load.exception(60).sqlstate in ("08006", "40001")
    node.disarm_all_faults()
    wait_for_balance(cluster)
    assert cluster.fetch_value("SELECT count(*) FROM scans WHERE id > 100") == 0
