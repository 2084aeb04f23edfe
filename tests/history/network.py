"""Hosts in network namespaces of their own, joined by a router that can drop their packets."""

import ctypes
import itertools
import os
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

CLONE_NEWNET = 0x40000000
ROUTER = "10.0.0.254"

libc = ctypes.CDLL(None, use_errno=True)


def check_system_call(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def open_current_namespace() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


@contextmanager
def restore_namespace() -> Iterator[None]:
    original = open_current_namespace()
    try:
        yield
    finally:
        result = libc.setns(original, CLONE_NEWNET)
        os.close(original)
        check_system_call(result)


class Network:
    """Has no link to the machine's own network. Raises PermissionError without CAP_SYS_ADMIN.

    The namespaces have no names, so the kernel removes them when their last process has exited.
    """

    def __init__(self, host_count: int) -> None:
        self.hosts = [f"10.0.0.{index + 1}" for index in range(host_count)]
        self._descriptors: dict[str, int] = {}
        self._rule_priorities = itertools.cycle(range(1, 32766))
        for host in (ROUTER, *self.hosts):
            with restore_namespace():
                check_system_call(libc.unshare(CLONE_NEWNET))
                self._descriptors[host] = open_current_namespace()
        self._run_commands(ROUTER, ["link set lo up", f"address add {ROUTER} dev lo"])
        with self.enter_host(ROUTER), open("/proc/sys/net/ipv4/ip_forward", "w") as file:
            file.write("1")
        for index, host in enumerate(self.hosts):
            self._connect_host(host, f"host{index}")

    def close(self) -> None:
        for descriptor in self._descriptors.values():
            os.close(descriptor)

    @contextmanager
    def enter_host(self, host: str) -> Iterator[None]:
        """Moves the calling thread to `host`. New threads, processes and sockets stay there."""
        with restore_namespace():
            check_system_call(libc.setns(self._descriptors[host], CLONE_NEWNET))
            yield

    @contextmanager
    def drop_packets(self, links: Iterable[tuple[str, str]]) -> Iterator[None]:
        """Silently drops the packets of each (source, destination) until the block ends."""
        # The priority distinguishes equal rules of blocks that overlap in time.
        priority = next(self._rule_priorities)
        rules = [
            f"from {source} to {target} priority {priority} blackhole" for source, target in links
        ]
        self._run_commands(ROUTER, [f"rule add {rule}" for rule in rules])
        try:
            yield
        finally:
            self._run_commands(ROUTER, [f"rule delete {rule}" for rule in rules])

    @contextmanager
    def limit_bandwidth(self, host: str) -> Iterator[None]:
        """Delivers at most 1 Mbit/s to `host` until the block ends."""
        queue = f"dev host{self.hosts.index(host)} root"
        self._run_commands(ROUTER, [f"qdisc add {queue} tbf rate 1mbit burst 64k latency 1s"], "tc")
        try:
            yield
        finally:
            self._run_commands(ROUTER, [f"qdisc delete {queue}"], "tc")

    def _connect_host(self, host: str, device: str) -> None:
        namespace_path = f"/proc/{os.getpid()}/fd/{self._descriptors[host]}"
        router_commands = [
            f"link add {device} type veth peer name eth0 netns {namespace_path}",
            f"link set {device} up",
            f"route add {host} dev {device}",
        ]
        host_commands = [
            "link set lo up",
            f"address add {host} peer {ROUTER} dev eth0",
            "link set eth0 up",
            f"route add default via {ROUTER}",
        ]
        self._run_commands(ROUTER, router_commands)
        self._run_commands(host, host_commands)

    def _run_commands(self, host: str, commands: list[str], program: str = "ip") -> None:
        with self.enter_host(host):
            subprocess.run(
                [program, "-batch", "-"], input="\n".join(commands), text=True, check=True
            )
