"""Seeded pairs of overlapping faults and operator procedures, for `Machines`."""

import itertools
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from threading import Event
from typing import Literal

import psycopg

from harness import Node, wait_until
from harness.accounts import run_in_background
from history.client import APPLICATION_NAME
from history.faults import CRASH_POINTS
from history.machines import Machines, get_host

Fault = AbstractContextManager[object]

SHARD_MAP_CRASH_POINTS = ("shard_map_before_flush", "shard_map_after_flush")
REPLICATION_FAULT_POINTS = (
    "write_set_before_apply",
    "segment_before_send",
    "replica_after_round",
    "replica_before_install",
    "replica_before_drop",
)
SIGNAL_INTERVAL = 0.05
RECOVERY_TIMEOUT = 120
HEALTH_QUERY = """
    SELECT (SELECT array_agg(name || ' is ' || state) FROM mpp.nodes WHERE state <> 'up'),
        unbalanced_shard_count, state, last_error
    FROM mpp.standby LEFT JOIN mpp.balance ON true"""


@dataclass(frozen=True)
class Backup:
    directory: Path
    start_time: float
    end_time: float


def get_disk_path(node: Node, suffix: str) -> Path:
    return node.data_directory.with_name(f"{node.name}-{suffix}")


def invert_middle_byte(descriptor: int) -> None:
    offset = os.fstat(descriptor).st_size // 2
    os.pwrite(descriptor, bytes(byte ^ 0xFF for byte in os.pread(descriptor, 1, offset)), offset)


class MachineFaultInjector:
    def __init__(self, machines: Machines, seed: str, max_duration: float) -> None:
        self.backups: list[Backup] = []
        # The periods in which a statement may fail because of a damaged file.
        self.damage_periods: list[tuple[float, float]] = []
        self._machines = machines
        self._generator = random.Random(seed)
        self._max_duration = max_duration
        self._coordinator, self._standby = machines.coordinators
        self._is_resize_pending = False
        self._starts: dict[Node, Future[None]] = {}
        self._faults: dict[str, Callable[[], Fault]] = {
            "kill node": lambda: self._kill_servers(self._draw_node()),
            "kill coordinator": lambda: self._kill_servers(self._coordinator),
            "kill standby": lambda: self._kill_servers(self._standby),
            "kill cluster": lambda: self._kill_servers(*machines.nodes),
            "restart node": self._restart_node,
            "restart engine": lambda: self._restart_worker(self._draw_node(), "engine"),
            "restart dispatcher": lambda: self._restart_worker(self._coordinator, "dispatcher"),
            "pause node": lambda: self._draw_node().pause(),
            "pause coordinator": lambda: self._coordinator.pause(),
            "pause standby": lambda: self._standby.pause(),
            "crash node": lambda: self._arm_fault(self._draw_node(), CRASH_POINTS["node"]),
            "crash commit": lambda: self._arm_fault(self._coordinator, CRASH_POINTS["coordinator"]),
            "crash map change": lambda: self._arm_fault(self._coordinator, SHARD_MAP_CRASH_POINTS),
            "crash copy": lambda: self._arm_fault(self._draw_node(), REPLICATION_FAULT_POINTS),
            "hang disk": lambda: self._arm_fault(self._draw_node(), ["vote_before_flush"], "pause"),
            "cancel statements": lambda: self._signal_sessions("pg_cancel_backend"),
            "terminate sessions": lambda: self._signal_sessions("pg_terminate_backend"),
            "slow link": lambda: machines.network.limit_bandwidth(get_host(self._draw_node())),
            "isolate node": lambda: self._isolate_servers(self._draw_node()),
            "isolate coordinator": lambda: self._isolate_servers(self._coordinator),
            "split sites": self._split_sites,
            "cut coordinators": lambda: self._cut_links([self._coordinator], [self._standby]),
            "cut dispatcher": lambda: self._cut_links([self._coordinator], [self._draw_node()]),
            "cut nodes": lambda: self._cut_links([self._draw_node()], [self._draw_node()]),
            "empty disk": lambda: self._replace_disk(is_empty=True),
            "old disk": lambda: self._replace_disk(is_empty=False),
            "damage files": self._damage_files,
            "stop cluster": self._stop_cluster,
            "stop node": lambda: self._run_procedure("stop", self._draw_node()),
            "stop coordinator": lambda: self._run_procedure("stop", self._coordinator),
            "rebalance": lambda: self._run_procedure("rebalance", self._coordinator),
            "promote": lambda: self._run_procedure("promote", self._standby),
            "detach standby": lambda: self._run_procedure("detach-standby", self._coordinator),
            "resize": self._resize_cluster,
            "backup": self._take_backup,
        }

    def draw_faults(self) -> list[str]:
        """Returns pairs in which every kind of fault is once the first and once the second."""
        kinds = self._generator.sample(list(self._faults), len(self._faults))
        return [" + ".join(pair) for pair in itertools.pairwise([*kinds, kinds[0]])]

    def inject_fault(self, kind: str) -> None:
        """Starts the faults of "A + B" in that order, ends them, and waits for full redundancy."""
        nodes = self._machines.data_nodes
        self._victims = itertools.cycle(self._generator.sample(nodes, len(nodes)))
        start_time = time.monotonic()
        *first_names, last_name = kind.split(" + ")
        with ExitStack() as faults:
            for name in first_names:
                faults.enter_context(self._faults[name]())
                time.sleep(self._max_duration / 2 * self._generator.random() ** 2)
            faults.enter_context(self._faults[last_name]())
            time.sleep(self._max_duration * self._generator.uniform(0.2, 1))
        self._recover_cluster()
        if "damage files" in kind:
            self.damage_periods.append((start_time, time.monotonic()))

    def _draw_node(self) -> Node:
        """The faults of one pair get different data nodes."""
        return next(self._victims)

    @contextmanager
    def _kill_servers(self, *nodes: Node) -> Iterator[None]:
        for node in nodes:
            node.kill()
        yield

    def _restart_node(self) -> Fault:
        node = self._draw_node()
        node.kill()
        return self._run_procedure("start", node)

    @contextmanager
    def _restart_worker(self, node: Node, worker_name: str) -> Iterator[None]:
        for pid, title in node.get_process_titles().items():
            if f"pg_mpp {worker_name}" in title:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGTERM)
        yield

    @contextmanager
    def _arm_fault(
        self, node: Node, point_names: Sequence[str], action: Literal["crash", "pause"] = "crash"
    ) -> Iterator[None]:
        point_name = self._generator.choice(point_names)
        node.arm_fault(point_name, action)
        yield
        node.disarm_fault(point_name)

    @contextmanager
    def _signal_sessions(self, function_name: str) -> Iterator[None]:
        """Keeps signaling one of the recorder's running statements, preferably a COMMIT."""
        statement = (
            f"SELECT {function_name}(pid) FROM (SELECT pid FROM pg_stat_activity"
            f" WHERE state = 'active' AND application_name = '{APPLICATION_NAME}'"
            " ORDER BY random() - (query = 'COMMIT')::integer * 0.5 LIMIT 1) victim"
        )
        is_finished = Event()

        def send_signals() -> None:
            while not is_finished.wait(SIGNAL_INTERVAL):
                with suppress(psycopg.Error):
                    self._machines.execute(statement)

        run_in_background(send_signals)
        try:
            yield
        finally:
            is_finished.set()

    @contextmanager
    def _stop_cluster(self) -> Iterator[None]:
        with ExitStack() as commands:
            for node in (*self._machines.coordinators, *self._machines.data_nodes):
                commands.enter_context(self._run_procedure("stop", node))
            yield

    def _cut_links(self, side: list[Node], other_side: list[Node]) -> Fault:
        """Drops the packets of both directions, or with equal probability those of one."""
        outbound = list(itertools.product(map(get_host, side), map(get_host, other_side)))
        inbound = [(target, source) for source, target in outbound]
        (links,) = self._generator.choices([outbound + inbound, outbound, inbound], [2, 1, 1])
        return self._machines.network.drop_packets(links)

    def _isolate_servers(self, *side: Node) -> Fault:
        return self._cut_links([*side], [node for node in self._machines.nodes if node not in side])

    def _split_sites(self) -> Fault:
        node_count = self._generator.randrange(1, len(self._machines.data_nodes))
        return self._isolate_servers(self._standby, *itertools.islice(self._victims, node_count))

    def _replace_disk(self, is_empty: bool) -> Fault:
        """Keeps the current disk, which the recovery needs if it has a shard's last replica."""
        node = self._draw_node()
        old_path, current_path = get_disk_path(node, "old"), get_disk_path(node, "current")
        if not is_empty:
            with node.pause():
                subprocess.run(["cp", "-a", node.data_directory, old_path], check=True)
            time.sleep(self._generator.random())
        node.kill()
        node.data_directory.rename(current_path)
        if not is_empty:
            old_path.rename(node.data_directory)
        return self._run_procedure("start", node)

    @contextmanager
    def _damage_files(self) -> Iterator[None]:
        """Ends by restoring the files, because the other fault can make them the last copy."""
        with ExitStack() as repairs:
            for path in self._draw_node().data_directory.glob("mpp_segments/*.segment"):
                with suppress(FileNotFoundError):
                    descriptor = repairs.enter_context(path.open("r+b")).fileno()
                    invert_middle_byte(descriptor)
                    repairs.callback(invert_middle_byte, descriptor)
            yield

    @contextmanager
    def _run_procedure(self, command: str, node: Node) -> Iterator[None]:
        """Kills mppctl if it is still running at the end. The other fault may make it fail."""
        with self._machines.spawn_mppctl(command, node) as process:
            try:
                yield
            finally:
                process.kill()

    def _resize_cluster(self) -> Fault:
        machines = self._machines
        is_growing = machines.data_nodes != machines.data_machines
        machines.write_configuration(len(machines.data_machines) - (not is_growing))
        if is_growing:
            machines.run_mppctl("start", machines.data_nodes[-1], "--timeout=10", check=False)
        self._is_resize_pending = True
        return self._run_procedure("resize", self._coordinator)

    @contextmanager
    def _take_backup(self) -> Iterator[None]:
        start_time = time.monotonic()
        directory = self._machines.directory / f"backup-{start_time:.3f}"
        with self._machines.spawn_mppctl("backup", self._coordinator, "--to", directory) as process:
            yield
            process.kill()
        if process.returncode == 0:
            self.backups.append(Backup(directory, start_time, time.monotonic()))
        else:
            shutil.rmtree(directory, ignore_errors=True)

    def _recover_cluster(self) -> None:
        machines = self._machines
        wait_until(self._repair_servers, RECOVERY_TIMEOUT, (psycopg.Error, AssertionError))
        self._coordinator, self._standby = machines.find_roles()
        if self._is_resize_pending:
            machines.run_mppctl("resize", self._coordinator)
            self._is_resize_pending = False
            if machines.data_nodes != machines.data_machines:
                machines.run_mppctl("stop", machines.data_machines[-1])
            wait_until(self._repair_servers, RECOVERY_TIMEOUT, (psycopg.Error, AssertionError))
        for node in machines.data_machines:
            shutil.rmtree(get_disk_path(node, "current"), ignore_errors=True)

    def _repair_servers(self) -> bool:
        """Does what the manual asks of an operator. Raises until the cluster is healthy."""
        machines = self._machines
        self._starts = {node: start for node, start in self._starts.items() if not start.done()}
        data_nodes = machines.data_machines if self._is_resize_pending else machines.data_nodes
        for node in (*machines.coordinators, *data_nodes):
            if node not in self._starts and not node.get_pid():
                self._starts[node] = run_in_background(self._start_server, node)
        rows = machines.execute(HEALTH_QUERY)
        assert rows, "mpp.standby is empty, because the succession worker has not started"
        ((failures, unbalanced_count, standby_state, last_error),) = rows
        for node in data_nodes:
            current_path = get_disk_path(node, "current")
            is_refused = f"{node.name} is refused" in (failures or [])
            if is_refused and current_path.exists() and node not in self._starts:
                print(f"{node.name} needs its current disk")
                node.destroy()
                shutil.rmtree(node.data_directory)
                current_path.rename(node.data_directory)
        standby = machines.find_roles()[1]
        if standby_state == "detached" and standby not in self._starts:
            machines.run_mppctl("attach-standby", standby, "--timeout=30", check=False)
        health = (failures, unbalanced_count, standby_state)
        assert health == (None, 0, "attached"), f"{health}, {last_error}"
        return not self._starts

    def _start_server(self, node: Node) -> None:
        self._machines.run_mppctl("start", node, "--timeout=20", check=False)
        # mppctl start skips a replaced coordinator.
        if node in self._machines.coordinators and not node.get_pid():
            self._machines.run_mppctl("attach-standby", node, "--timeout=30", check=False)
