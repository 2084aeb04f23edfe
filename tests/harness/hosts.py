"""A cluster with a standby coordinator on several loopback addresses, which stand for machines.

Each host has its own cluster directory, so mppctl cannot signal the servers of another one.
"""

import shutil
import subprocess
from pathlib import Path

import psycopg
from psycopg.rows import TupleRow

from harness.accounts import make_balance_query, run_in_background
from harness.cluster import TEST_SETTINGS, run_mppctl
from harness.node import Node
from harness.paths import BIN_DIRECTORY
from harness.ports import PortReservation
from harness.waiting import wait_until


class Hosts:
    """`coordinator` and `standby` are the servers that act in these roles."""

    def __init__(
        self,
        directory: Path,
        has_mirrors: bool = False,
        node_count: int = 2,
        settings: dict[str, str] | None = None,
    ) -> None:
        directory.mkdir()
        self._directory = directory
        self._ports = PortReservation(2 + 4 * max(node_count, 4))
        self._config_path = directory / "cluster.toml"
        settings = {**TEST_SETTINGS, "mpp.peer_timeout": "3s", **(settings or {})}
        self._lines = [
            'secret = "0123456789abcdef"\npassword = "password"',
            f"mirrors = {str(has_mirrors).lower()}\n[settings]",
            *(f'"{name}" = "{value}"' for name, value in settings.items()),
        ]
        self.password = "password"
        self.nodes: list[Node] = []
        self.coordinator = self._add_node("[coordinator]", "coordinator", 1, 0)
        self.standby = self._add_node("[standby]", "standby", 2, 1)
        self.bin_directory = BIN_DIRECTORY
        self._first_data_line_index = len(self._lines)
        self.data_nodes: list[Node] = []
        self.set_data_nodes(node_count)
        self._config_path.chmod(0o600)

    def __enter__(self) -> "Hosts":
        return self

    def __exit__(self, *_: object) -> None:
        for node in self.nodes:
            node.destroy()
            shutil.rmtree(node.data_directory, ignore_errors=True)
        self._ports.release()
        for node in self.nodes:
            assert "PANIC" not in node.read_log()
            assert "Segmentation fault" not in node.read_log()

    def set_data_nodes(self, node_count: int, drained_index: int | None = None) -> None:
        """Rewrites the [[data]] entries of the configuration file."""
        del self._lines[self._first_data_line_index :]
        self.data_nodes.clear()
        for index in range(node_count):
            header = "[[data]]" + ("\ndrained = true" if index == drained_index else "")
            self.data_nodes.append(self._add_node(header, f"data{index}", 3 + index, 2 + 2 * index))
        self._config_path.write_text("\n".join(self._lines))

    def add_drained_node(self, neighbor: Node) -> Node:
        """Appends a drained [[data]] entry on the host of `neighbor`."""
        index = len(self._lines) - self._first_data_line_index
        host_number = int(neighbor.data_directory.parent.name.rpartition(".")[2])
        header = "[[data]]\ndrained = true"
        node = self._add_node(header, f"data{index}", host_number, 2 + 2 * index)
        self._config_path.write_text("\n".join(self._lines))
        return node

    def edit_config(self, old_text: str, new_text: str) -> None:
        self._lines = [line.replace(old_text, new_text) for line in self._lines]
        self._config_path.write_text("\n".join(self._lines))

    def start(self, command: str = "start", *arguments: object) -> None:
        """Runs the command on all hosts at once."""
        nodes = [self.coordinator, self.standby, *self.data_nodes]
        runs = [run_in_background(self.run, command, node, *arguments) for node in nodes]
        errors = [str(error) for run in runs if (error := run.exception())]
        assert not errors
        if self.bin_directory == BIN_DIRECTORY:
            self.wait_for_attachment()

    def run(
        self, command: str, node: Node, *arguments: object, check: bool = True
    ) -> subprocess.CompletedProcess[str]:
        """Runs mppctl on the host of `node`."""
        arguments = (*self.get_layout(node), *arguments)
        return run_mppctl(command, *arguments, check=check, bin_directory=self.bin_directory)

    def get_layout(self, node: Node) -> tuple[object, ...]:
        """Returns the options of mppctl for the host of `node`."""
        directory = node.data_directory.parent
        return ("--dir", directory, "--config", self._config_path, "--host", directory.name)

    def wait_for_attachment(self) -> None:
        """Waits until the standby has an election record with the current data nodes."""
        wait_until(
            lambda: self.execute("SELECT state FROM mpp.standby") == [("attached",)],
            ignored_errors=(psycopg.Error,),
        )

    def wait_for_replay(self) -> None:
        """Until the standby has replayed a change of the catalog, a query there can raise 40001."""
        ((position,),) = self.execute("SELECT pg_current_wal_flush_lsn()")
        query = f"SELECT 1 WHERE pg_last_wal_replay_lsn() >= '{position}'"
        wait_until(lambda: self.execute(query, self.standby))

    def replace_stopped_standby(self) -> None:
        if not self.standby.get_pid():
            self.run("attach-standby", self.standby)

    def move_standby(self, host: str) -> Node:
        """Configures the standby on the empty machine `host`, and returns the previous standby."""
        previous = self.standby
        text = self._config_path.read_text()
        self._config_path.write_text(text.replace(previous.data_directory.parent.name, host))
        directory, name = self._directory / host, previous.name
        self.standby = Node(name, previous.port, directory / name, directory / f"logs/{name}.log")
        self.nodes.append(self.standby)
        return previous

    def promote(self, *arguments: str) -> None:
        self.run("promote", self.standby, *arguments)
        self.coordinator, self.standby = self.standby, self.coordinator

    def connect(
        self, node: Node | None = None, autocommit: bool = True
    ) -> psycopg.Connection[TupleRow]:
        node = node or self.coordinator
        host = node.data_directory.parent.name
        return psycopg.connect(
            host=host,
            port=node.port,
            user="postgres",
            password=self.password,
            autocommit=autocommit,
        )

    def execute(self, statement: str, node: Node | None = None) -> list[TupleRow]:
        with self.connect(node) as connection:
            cursor = connection.execute(statement.encode())
            return cursor.fetchall() if cursor.description else []

    def fetch_balance(self) -> object:
        """Returns the balance of the accounts as soon as the cluster answers."""
        query = make_balance_query()
        return wait_until(lambda: self.execute(query), ignored_errors=(psycopg.Error,))[0][0]

    def count_prepared(self) -> int:
        query = "SELECT * FROM mpp.prepared_transactions"
        return sum(len(self.execute(query, node)) for node in self.data_nodes)

    def _add_node(self, header: str, name: str, host_number: int, port_offset: int) -> Node:
        host = f"127.0.0.{host_number}"
        port = self._ports.first_port + port_offset
        self._lines.append(f'{header}\nhost = "{host}"\nport = {port}')
        directory = self._directory / host
        self.nodes.append(Node(name, port, directory / name, directory / "logs" / f"{name}.log"))
        return self.nodes[-1]
