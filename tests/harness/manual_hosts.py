"""`Hosts` on which only mppctl promotes or detaches the standby, unless a test sets a delay."""

from pathlib import Path

import psycopg

from harness.cluster import run_mppctl
from harness.hosts import Hosts
from harness.node import Node
from harness.waiting import wait_until


class ManualHosts(Hosts):
    def __init__(
        self,
        directory: Path,
        node_count: int = 2,
        settings: dict[str, str] | None = None,
        has_mirrors: bool = False,
    ) -> None:
        delays = {"mpp.promotion_delay": "0", "mpp.detachment_delay": "0"}
        super().__init__(
            directory,
            node_count=node_count,
            has_mirrors=has_mirrors,
            settings=delays | (settings or {}),
        )

    def wait_for_state(self, state: str, node: Node | None = None) -> None:
        wait_until(
            lambda: self.execute("SELECT state FROM mpp.standby", node) == [(state,)],
            ignored_errors=(psycopg.Error,),
        )

    def set_setting(self, name: str, value: str) -> None:
        """Runs ALTER SYSTEM and a reload on each running server of the coordinator's pair."""
        for node in (self.coordinator, self.standby):
            if node.get_pid():
                self.execute(f"ALTER SYSTEM SET {name} = '{value}'", node)
                self.execute("SELECT pg_reload_conf()", node)

    def start_foreign_coordinator(self, host: str) -> Node:
        """Starts an empty coordinator on `host`, with this cluster's secret and data nodes."""
        directory = self._directory / host
        entry = f'[coordinator]\nhost = "{host}"\nport = {self.coordinator.port}'
        lines = [entry if line.startswith("[coordinator]") else line for line in self._lines]
        path = self._directory / "foreign.toml"
        path.touch(0o600)
        path.write_text("\n".join(line for line in lines if not line.startswith("[standby]")))
        name = "coordinator"
        log_path = directory / f"logs/{name}.log"
        self.nodes.append(Node(name, self.coordinator.port, directory / name, log_path))
        layout = ("--dir", directory, "--config", path, "--host", host)
        run_mppctl("start", *layout, "--timeout=5", check=False)
        return self.nodes[-1]
