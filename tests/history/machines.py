"""A cluster with a standby and replicas, in which each server has a host of a `Network`."""

import shutil
import subprocess
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager
from pathlib import Path

import psycopg
from psycopg.conninfo import make_conninfo
from psycopg.rows import TupleRow

from harness import Node, wait_until
from harness.accounts import run_in_background
from harness.cluster import TEST_SETTINGS
from harness.paths import BIN_DIRECTORY
from history.network import ROUTER, Network

# Each host has its own ports.
PORT = 9000
PASSWORD = "password"


def get_host(node: Node) -> str:
    return node.data_directory.parent.name


class Machines:
    """`data_machines` has one more entry than the initial configuration, for a resize."""

    def __init__(
        self,
        directory: Path,
        network: Network,
        mirror_count: int,
        settings: Mapping[str, object],
    ) -> None:
        directory.mkdir()
        self.directory = directory
        self.network = network
        self._mirror_count = mirror_count
        self._settings = {**TEST_SETTINGS, **settings}
        names = ["coordinator", "standby", *(f"data{i}" for i in range(len(network.hosts) - 2))]
        self.nodes = [
            Node(name, PORT, directory / host / name, directory / host / "logs" / f"{name}.log")
            for name, host in zip(names, network.hosts, strict=True)
        ]
        self.coordinators, self.data_machines = self.nodes[:2], self.nodes[2:]
        self.write_configuration(len(self.data_machines) - 1)

    def write_configuration(self, node_count: int) -> None:
        self.data_nodes = self.data_machines[:node_count]
        lines = [
            f'secret = "0123456789abcdef"\npassword = "{PASSWORD}"',
            f"mirrors = {self._mirror_count}\n[settings]",
            *(f'"{name}" = "{value}"' for name, value in self._settings.items()),
        ]
        for node in (*self.coordinators, *self.data_nodes):
            header = "[[data]]" if node in self.data_nodes else f"[{node.name}]"
            lines.append(f'{header}\nhost = "{get_host(node)}"\nport = {PORT}')
        temporary_path = self.directory / "cluster.tmp"
        temporary_path.touch(0o600)
        temporary_path.write_text("\n".join(lines))
        temporary_path.rename(self.directory / "cluster.toml")

    def spawn_mppctl(self, command: str, node: Node, *arguments: object) -> subprocess.Popen[str]:
        layout = ("--dir", node.data_directory.parent, "--config", self.directory / "cluster.toml")
        words = (BIN_DIRECTORY / "mppctl", command, *layout, "--host", get_host(node), *arguments)
        with self.network.enter_host(get_host(node)):
            return subprocess.Popen(
                list(map(str, words)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
            )

    def run_mppctl(self, command: str, node: Node, *arguments: object, check: bool = True) -> bool:
        """Runs mppctl on the host of `node`, and returns whether it has succeeded."""
        process = self.spawn_mppctl(command, node, *arguments)
        output = process.communicate(timeout=300)[0]
        if process.returncode != 0:
            message = f"mppctl {command} failed on {node.name}: {output[-600:]}"
            if check:
                raise RuntimeError(message)
            print(message)
        return process.returncode == 0

    def start_servers(self) -> None:
        nodes = (*self.coordinators, *self.data_nodes)
        for start in [run_in_background(self.run_mppctl, "start", node) for node in nodes]:
            start.result()

    def get_connection_string(self) -> str:
        return make_conninfo(
            host=",".join(map(get_host, self.coordinators)),
            port=PORT,
            user="postgres",
            password=PASSWORD,
            target_session_attrs="primary",
            connect_timeout=3,
        )

    def execute(self, statement: str) -> list[TupleRow]:
        """Runs `statement` on the server that acts as the coordinator."""
        with psycopg.connect(self.get_connection_string(), autocommit=True) as connection:
            cursor = connection.execute(statement.encode())
            return cursor.fetchall() if cursor.description else []

    def find_roles(self) -> tuple[Node, Node]:
        """Returns the server that acts as the coordinator, and its partner."""
        ((host,),) = wait_until(
            lambda: self.execute("SELECT host(inet_server_addr())"), ignored_errors=(psycopg.Error,)
        )
        first, second = self.coordinators
        return (first, second) if host == get_host(first) else (second, first)


@contextmanager
def start_machines(
    directory: Path, network: Network, mirror_count: int, settings: Mapping[str, object]
) -> Iterator[Machines]:
    """The block runs on the router, which no partition separates from any server."""
    with closing(network), network.enter_host(ROUTER):
        machines = Machines(directory, network, mirror_count, settings)
        try:
            machines.start_servers()
            yield machines
        finally:
            for node in machines.nodes:
                node.destroy()
                for path in node.data_directory.parent.glob(f"{node.name}*"):
                    shutil.rmtree(path, ignore_errors=True)
