"""Checks a recorded history while nodes with replicas fail, stop, and are added and drained.

MPP_HISTORY_DURATION (seconds) and MPP_HISTORY_SEED select a longer or another run.
"""

import os
import random
import shutil
import time

from harness.cluster import run_mppctl
from harness.shards import wait_for_balance, wait_for_witnesses
from history.runs import check_recording, record_in_background

DURATION = float(os.environ.get("MPP_HISTORY_DURATION", "20"))
SEED = int(os.environ.get("MPP_HISTORY_SEED", "1"))
SETTINGS = {"mpp.peer_timeout": "2s", "mpp.failover_delay": "500ms", "mpp.repair_delay": "2s"}
FAULT_KINDS = (
    "destroy",
    "kill",
    "pause",
    "kill with coordinator",
    "kill pair",
    "rebalance",
    "stop",
    "resize",
)


def inject_fault(cluster, generator, kind):
    """Returns when every shard has all its replicas again."""
    pair = generator.sample(cluster.data_nodes, 2)
    server = generator.choice(pair)
    duration = generator.uniform(0, 3)
    print(f"{kind}: {server.name}, {duration:.1f} s")
    if kind == "rebalance":
        run_mppctl("rebalance", "--dir", cluster.directory)
    elif kind == "stop":
        cluster.stop(server)
    elif kind == "resize":
        cluster.resize(4 if len(cluster.data_nodes) == 3 else 3)
    elif kind == "pause":
        with server.pause():
            time.sleep(duration)
    else:
        for victim in pair if kind == "kill pair" else [server]:
            victim.kill()
        if kind == "destroy":
            shutil.rmtree(server.data_directory)
        time.sleep(duration / 3)
        if kind == "kill with coordinator":
            cluster.coordinator.kill()
    cluster.start()
    wait_for_balance(cluster)


def test_random_failovers_violate_no_guarantee(start_cluster):
    cluster = start_cluster(settings=SETTINGS, has_mirrors=True, max_node_count=4)
    generator = random.Random(SEED)
    with record_in_background(cluster, DURATION, SEED) as path:
        deadline = time.monotonic() + DURATION - 2
        # The first failover does not depend on the seed.
        cluster.data_nodes[0].kill()
        shutil.rmtree(cluster.data_nodes[0].data_directory)
        cluster.start()
        while time.monotonic() < deadline:
            time.sleep(0.5)
            inject_fault(cluster, generator, generator.choice(FAULT_KINDS))

    history, violations = check_recording(path)
    assert violations == set()
    assert sum(item.outcome == "committed" for item in history.transactions) > 100
    assert "removing the replica" in cluster.coordinator.read_log()


def test_lost_witnesses_violate_no_guarantee(start_cluster):
    cluster = start_cluster(9, SETTINGS | {"mpp.enable_witnesses": "on"}, has_mirrors=True)
    witnesses = cluster.data_nodes[:5]
    generator = random.Random(SEED)
    with record_in_background(cluster, DURATION / 2, SEED) as path:
        deadline = time.monotonic() + DURATION / 2 - 2
        while time.monotonic() < deadline:
            wait_for_witnesses(cluster, witnesses)
            time.sleep(0.5)
            for node in generator.sample(witnesses, generator.randint(2, 4)):
                node.kill()
            time.sleep(generator.uniform(0, 1))
            if generator.random() < 0.5:
                cluster.coordinator.kill()
            cluster.start()
            wait_for_balance(cluster)

    history, violations = check_recording(path)
    assert violations == set()
    assert any(item.outcome == "committed" for item in history.transactions)
