import os
import socket
import subprocess
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

import psycopg
from psycopg.conninfo import make_conninfo
from psycopg.rows import TupleRow

from harness.node import FAULT_DIRECTORY_NAME, Node
from harness.paths import BIN_DIRECTORY
from harness.ports import PortReservation
from harness.waiting import wait_until

# Many test clusters share one machine, which may have two cores.
TEST_SETTINGS = {
    "max_connections": "100",
    "shared_buffers": "16MB",
    "mpp.executor_threads": "2",
    "mpp.memory_limit": "256MB",
    "mpp.fault_directory": FAULT_DIRECTORY_NAME,
}


def run_mppctl(
    *arguments: object, check: bool = True, bin_directory: Path | None = None
) -> subprocess.CompletedProcess[str]:
    program = (bin_directory or BIN_DIRECTORY) / "mppctl"
    command = [str(argument) for argument in (program, *arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300)
    if check and result.returncode != 0:
        raise RuntimeError(f"{' '.join(command)} failed:\n{result.stderr}")
    return result


def close_connection(connection: psycopg.Connection[TupleRow]) -> None:
    """psycopg crashes if a connection is closed while another thread runs a statement on it."""
    if connection.lock.locked():
        with (
            suppress(OSError, psycopg.OperationalError),
            socket.socket(fileno=os.dup(connection.fileno())) as stream,
        ):
            stream.shutdown(socket.SHUT_RDWR)
    # A suspended generator of the same thread may hold the lock for good.
    if connection.lock.acquire(timeout=10):
        connection.lock.release()
    connection.close()


class Cluster:
    """A cluster on loopback that mppctl manages. `settings` override TEST_SETTINGS."""

    def __init__(
        self,
        directory: Path,
        node_count: int = 3,
        settings: Mapping[str, object] | None = None,
        has_mirrors: bool = False,
        max_node_count: int = 8,
    ) -> None:
        self.directory = directory
        self.settings: dict[str, object] = {**TEST_SETTINGS, **(settings or {})}
        self.has_mirrors = has_mirrors
        # One more port is for a standby.
        self._ports = PortReservation(2 + 2 * max(node_count, max_node_count))
        self._connections: list[psycopg.Connection[TupleRow]] = []
        self.port = self._ports.first_port
        self.coordinator = self._make_node("coordinator", self.port)
        # Includes the nodes that a resize has removed.
        self.nodes = [self.coordinator]
        self.data_nodes: list[Node] = []
        self.set_node_count(node_count)

    def set_node_count(self, node_count: int) -> None:
        """Makes this object describe the cluster as mppctl resize will leave it."""
        for index in range(node_count):
            if all(node.name != f"data{index}" for node in self.nodes):
                self.nodes.append(self._make_node(f"data{index}", self._find_free_port()))
        self.data_nodes = [node for node in self.nodes if node.name.startswith("data")][:node_count]

    def resize(self, node_count: int) -> None:
        self.set_node_count(node_count)
        run_mppctl("resize", "--dir", self.directory, "--nodes", node_count)

    def add_standby(self) -> Node:
        """Restarts the cluster with a standby coordinator, and returns that node."""
        self.stop()
        run_mppctl("start", "--dir", self.directory, "--standby")
        self.nodes.append(self._make_node("standby", self._find_free_port()))
        return self.nodes[-1]

    def start(self, node: Node | None = None) -> None:
        """Starts `node`, or every stopped node, and waits until the coordinator can use it.

        Changes to `self.settings` take effect if the whole cluster is stopped.
        """
        if node is not None:
            run_mppctl("start", "--dir", self.directory, "--node", node.name)
            return
        layout = ("--dir", self.directory, "--nodes", len(self.data_nodes), "--port", self.port)
        settings = [f"--set={name}={value}" for name, value in self.settings.items()]
        run_mppctl("start", *layout, *settings, *(["--mirrors"] if self.has_mirrors else []))

    def stop(self, node: Node | None = None, is_immediate: bool = False) -> None:
        selection = ["--node", node.name] if node else []
        mode = ["--immediate"] if is_immediate else []
        run_mppctl("stop", "--dir", self.directory, *selection, *mode)

    def restart(self, node: Node | None = None) -> None:
        self.stop(node)
        self.start(node)

    def kill(self) -> None:
        """Sends SIGKILL to every process of the cluster."""
        for node in self.nodes:
            node.kill()

    def close(self) -> None:
        for node in self.nodes:
            node.destroy()
        self.close_connections()
        self._ports.release()

    def close_connections(self) -> None:
        while self._connections:
            close_connection(self._connections.pop())

    def wait_until_available(self) -> None:
        """Waits until the coordinator accepts sessions and all data nodes are up."""
        wait_until(
            lambda: self.fetch_value("SELECT bool_and(state = 'up') FROM mpp.nodes"),
            ignored_errors=(psycopg.OperationalError,),
        )

    def get_connection_string(self, node: Node | None = None, **parameters: Any) -> str:
        defaults = {
            "host": "127.0.0.1",
            "port": (node or self.coordinator).port,
            "user": "postgres",
            "dbname": "postgres",
            "passfile": str(self.directory / "pgpass"),
        }
        return make_conninfo("", **{**defaults, **parameters})

    def connect(
        self, node: Node | None = None, autocommit: bool = True, **parameters: Any
    ) -> psycopg.Connection[TupleRow]:
        """Opens a session that is closed at the end of the test. `parameters` are libpq's."""
        connection = psycopg.connect(
            self.get_connection_string(node, **parameters), autocommit=autocommit
        )
        self._connections.append(connection)
        return connection

    def execute(self, statement: str, node: Node | None = None) -> list[TupleRow]:
        """Runs `statement` in a new session and returns its rows, if any."""
        with self.connect(node) as connection:
            cursor = connection.execute(statement.encode())
            return cursor.fetchall() if cursor.description else []

    def fetch_value(self, statement: str, node: Node | None = None) -> Any:
        ((value,),) = self.execute(statement, node)
        return value

    def get_client_environment(self) -> dict[str, str]:
        """Returns the environment in which client programs connect to the coordinator."""
        return {
            **os.environ,
            "PATH": f"{BIN_DIRECTORY}:{os.environ['PATH']}",
            "PGHOST": "127.0.0.1",
            "PGPORT": str(self.port),
            "PGUSER": "postgres",
            "PGDATABASE": "postgres",
            "PGPASSFILE": str(self.directory / "pgpass"),
        }

    def run_client(
        self, program: str, *arguments: object, input_text: str = "", check: bool = True
    ) -> subprocess.CompletedProcess[str]:
        """Runs a program of the bin directory, such as pg_dump, against the coordinator."""
        result = subprocess.run(
            [BIN_DIRECTORY / program, *map(str, arguments)],
            env=self.get_client_environment(),
            input=input_text,
            capture_output=True,
            text=True,
            timeout=600,
        )
        if check and result.returncode != 0:
            raise RuntimeError(f"{program} failed:\n{result.stderr}")
        return result

    def run_psql(self, script: str) -> str:
        """Returns the unaligned rows that `script` prints; raises at its first error."""
        return self.run_client("psql", "-XqAt", "-vON_ERROR_STOP=1", input_text=script).stdout

    def _find_free_port(self) -> int:
        # A data node's engine has the port after that of its server.
        return max(node.port + node.name.startswith("data") for node in self.nodes) + 1

    def _make_node(self, name: str, port: int) -> Node:
        return Node(name, port, self.directory / name, self.directory / "logs" / f"{name}.log")
