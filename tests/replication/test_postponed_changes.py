"""A change of leaders that waits for an open transaction does not stall the other writers."""

import re

import pytest

from harness import wait_until
from harness.shards import wait_for_balance

INSERTION = "INSERT INTO scans SELECT generate_series(1, 1000)"


def test_writers_pass_the_attempts_that_an_open_transaction_outlasts(start_cluster):
    # The attempts to replace a slow leader hold back writers in any case.
    settings = {"mpp.slow_flush_latency": 0, "mpp.peer_timeout": "60s"}
    cluster = start_cluster(2, settings, has_mirrors=True)
    node = cluster.data_nodes[0]
    cluster.execute("CREATE TABLE scans (id int) WITH (mpp.distributed_by = 'id')")
    cluster.stop(node)
    idle, writer = cluster.connect(autocommit=False), cluster.connect()
    idle.execute(INSERTION)
    cluster.start(node)

    def count_postponed_shards():
        pattern = rf'transfer of shard (\d+) to data node "{node.name}" will be retried'
        return len(set(re.findall(pattern, cluster.coordinator.read_log())))

    wait_until(lambda: count_postponed_shards() == 4)
    # The controller logs a failed attempt before it ends the attempt.
    writer.execute(INSERTION)
    cluster.coordinator.arm_fault("shard_lock_before_wait", "error")
    # This period covers several attempts, in which an insert would raise the armed error.
    with pytest.raises(TimeoutError):
        wait_until(lambda: writer.execute(INSERTION).rowcount == 0, timeout=6)
    cluster.coordinator.disarm_fault("shard_lock_before_wait")
    idle.commit()
    wait_for_balance(cluster)
