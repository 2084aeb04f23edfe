"""Seeded random faults for a cluster of the test harness."""

import random
import signal
import time

from harness import Cluster, wait_until
from harness.node import send_signal

FAULT_KINDS = (
    "kill node",
    "kill coordinator",
    "pause node",
    "kill engine",
    "restart dispatcher",
    "kill session",
    "pause coordinator",
    "restart engine",
    "kill dispatcher",
    "terminate sessions",
    "pause dispatcher",
    "kill cluster",
    "kill during recovery",
    "kill evaluator",
    "crash coordinator",
    "crash node",
)
# Fault points that the recorder's transactions reach continually.
CRASH_POINTS = {
    "coordinator": ("commit_after_votes", "commit_after_decision", "commit_after_settle"),
    "node": ("vote_before_flush", "vote_after_flush", "vote_after_reply", "settle_before_apply"),
}


class FaultInjector:
    def __init__(self, cluster: Cluster, seed: int, max_pause: float) -> None:
        self._cluster = cluster
        self._generator = random.Random(seed)
        self._max_pause = max_pause

    def draw_faults(self) -> list[str]:
        """Returns every kind of fault once, in a random order."""
        return self._generator.sample(FAULT_KINDS, len(FAULT_KINDS))

    def inject_fault(self, kind: str) -> None:
        """Injects the fault, and returns when the cluster has recovered from it."""
        cluster, coordinator = self._cluster, self._cluster.coordinator
        node = self._generator.choice(cluster.data_nodes)
        duration = self._generator.uniform(0, self._max_pause)
        match kind.split(maxsplit=1):
            case ["kill", "node" | "coordinator" as target]:
                victim = node if target == "node" else coordinator
                victim.kill()
                time.sleep(duration / 4)
                cluster.start(victim)
            case ["crash", target]:
                victim = node if target == "node" else coordinator
                point_name = self._generator.choice(CRASH_POINTS[target])
                victim.arm_fault(point_name, "crash")
                time.sleep(0.5)
                victim.disarm_fault(point_name)
            case ["kill", "cluster"]:
                cluster.kill()
                cluster.start()
            case ["kill", "during recovery"]:
                # The second pair of kills hits while the first pair's transactions are settled.
                for _ in range(2):
                    coordinator.kill()
                    node.kill()
                    cluster.start()
            case ["kill" | "restart" as action, "engine" | "evaluator" | "dispatcher" as worker]:
                victim = coordinator if worker == "dispatcher" else node
                signal_number = signal.SIGKILL if action == "kill" else signal.SIGTERM
                victim.kill(f"pg_mpp {worker}", signal_number)
            case ["kill", "session"]:
                send_signal(self._draw_session_pids(1), signal.SIGKILL)
            case ["terminate", "sessions"]:
                send_signal(self._draw_session_pids(8), signal.SIGTERM)
            case ["pause", target]:
                victim = node if target == "node" else coordinator
                with victim.pause("pg_mpp dispatcher" if target == "dispatcher" else None):
                    time.sleep(duration)
            case _:
                raise ValueError(f"unknown fault kind {kind!r}")
        cluster.wait_until_available()

    def _draw_session_pids(self, count: int) -> list[int]:
        pids = wait_until(
            lambda: [
                pid
                for pid, title in self._cluster.coordinator.get_process_titles().items()
                if title.startswith("postgres: ") and "127.0.0.1(" in title
            ]
        )
        return self._generator.choices(pids, k=count)
