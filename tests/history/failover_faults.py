"""Seeded random faults for a cluster with mirrors and a standby coordinator."""

import random
import shutil
import time

from harness import Cluster, Node, run_mppctl
from harness.shards import wait_for_balance

FAULT_KINDS = (
    "destroy leader",
    "kill leader",
    "pause leader",
    "pause engine",
    "kill follower",
    "pause follower",
    "kill pair",
    "kill leader and coordinator",
    "replace coordinator",
    "replace leader and coordinator",
    "kill standby",
    "kill cluster",
)


class FailoverInjector:
    def __init__(self, cluster: Cluster, seed: int, max_pause: float) -> None:
        self._cluster = cluster
        self._generator = random.Random(seed)
        self._max_pause = max_pause
        self._coordinator, self._standby = cluster.coordinator, cluster.add_standby()
        self.connection_string = cluster.get_connection_string(
            host="127.0.0.1,127.0.0.1", port=f"{self._coordinator.port},{self._standby.port}"
        )

    def draw_faults(self) -> list[str]:
        """Returns every kind of fault once, in a random order."""
        return self._generator.sample(FAULT_KINDS, len(FAULT_KINDS))

    def inject_fault(self, kind: str) -> None:
        """Injects the fault, and returns when every shard has all its replicas again."""
        leader, follower = self._draw_pair()
        duration = self._generator.uniform(0, self._max_pause)
        action, _, target = kind.partition(" ")
        victims = {
            "leader": [leader],
            "engine": [leader],
            "follower": [follower],
            "pair": [leader, follower],
            "leader and coordinator": [leader, self._coordinator],
            "coordinator": [self._coordinator],
            "standby": [self._standby],
            "cluster": self._cluster.nodes,
        }[target]
        if action == "pause":
            with victims[0].pause("pg_mpp engine" if target == "engine" else None):
                time.sleep(duration)
        else:
            for victim in victims:
                victim.kill()
            if action == "destroy":
                shutil.rmtree(leader.data_directory)
            if action == "replace":
                run_mppctl("promote", "--dir", self._cluster.directory)
                self._coordinator, self._standby = self._standby, self._coordinator
            time.sleep(duration / 2)
        run_mppctl("start", "--dir", self._cluster.directory)
        if action == "replace":
            run_mppctl("attach-standby", "--dir", self._cluster.directory)
        wait_for_balance(self._cluster, self._coordinator)

    def _draw_pair(self) -> tuple[Node, Node]:
        """Returns the nodes with the leader and the follower of a random shard."""
        query = (
            "SELECT array_agg(node ORDER BY is_leader DESC) FROM mpp.shards"
            " WHERE state = 'synchronized' GROUP BY shard ORDER BY shard"
        )
        (names,) = self._generator.choice(self._cluster.execute(query, self._coordinator))
        nodes = {node.name: node for node in self._cluster.data_nodes}
        return nodes[names[0]], nodes[names[1]]
