"""Seeded random faults for a cluster with mirrors and a standby coordinator."""

import random
import shutil
import time

import psycopg

from harness import Cluster, Node, run_mppctl, wait_until

FAULT_KINDS = (
    "destroy primary",
    "kill primary",
    "pause primary",
    "pause engine",
    "kill mirror",
    "pause mirror",
    "kill pair",
    "kill primary and coordinator",
    "replace coordinator",
    "replace primary and coordinator",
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
        """Injects the fault, and returns when every server has a synchronized copy again."""
        primary, mirror = self._draw_pair()
        duration = self._generator.uniform(0, self._max_pause)
        action, _, target = kind.partition(" ")
        victims = {
            "primary": [primary],
            "engine": [primary],
            "mirror": [mirror],
            "pair": [primary, mirror],
            "primary and coordinator": [primary, self._coordinator],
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
                shutil.rmtree(primary.data_directory)
            if action == "replace":
                run_mppctl("promote", "--dir", self._cluster.directory)
                self._coordinator, self._standby = self._standby, self._coordinator
            time.sleep(duration / 2)
        run_mppctl("start", "--dir", self._cluster.directory)
        if action == "replace":
            run_mppctl("attach-standby", "--dir", self._cluster.directory)
        wait_until(self._are_pairs_synchronized, ignored_errors=(psycopg.OperationalError,))

    def _are_pairs_synchronized(self) -> bool:
        query = "SELECT bool_and(state = 'up' AND mirror_state = 'synchronized') FROM mpp.nodes"
        return bool(self._cluster.fetch_value(query, self._coordinator))

    def _draw_pair(self) -> tuple[Node, Node]:
        """Returns the current primary and mirror of a random data node."""
        index = self._generator.randrange(len(self._cluster.data_nodes))
        first, second = self._cluster.data_nodes[index], self._cluster.mirrors[index]
        query = f"SELECT primary_name FROM mpp.nodes WHERE node_index = {index}"
        is_first_primary = self._cluster.fetch_value(query, self._coordinator) == first.name
        return (first, second) if is_first_primary else (second, first)
