"""Resizes and restarts of `Hosts` in which some data nodes stay down."""

import subprocess
from collections.abc import Sequence

from harness.accounts import run_in_background
from harness.cluster import run_mppctl
from harness.hosts import Hosts
from harness.node import Node
from harness.waiting import wait_until


def start_nodes(
    hosts: Hosts, nodes: Sequence[Node], has_config_file: bool = True
) -> list[subprocess.CompletedProcess[str]]:
    """Starts the servers concurrently. The cluster need not serve afterwards."""

    def start_node(node: Node) -> subprocess.CompletedProcess[str]:
        if not has_config_file:
            directory = node.data_directory.parent
            return run_mppctl("start", "--dir", directory, "--timeout=3", check=False)
        return hosts.run("start", node, "--timeout=3", check=False)

    return [run.result() for run in [run_in_background(start_node, node) for node in nodes]]


def add_nodes(hosts: Hosts, node_count: int) -> None:
    previous_count = len(hosts.data_nodes)
    hosts.set_data_nodes(node_count)
    start_nodes(hosts, hosts.data_nodes[previous_count:])
    hosts.run("resize", hosts.coordinator)
    hosts.wait_for_attachment()


def kill_drained_node(hosts: Hosts, node: Node) -> None:
    """Returns when the coordinator and its standby have recorded that the node is down."""
    node.kill()
    query = f"SELECT 1 FROM mpp.nodes WHERE name = '{node.name}' AND state = 'down'"
    wait_until(lambda: hosts.execute(query))
    # The record needs a later answer of the standby, which each query of a table awaits.
    hosts.execute("SELECT FROM pg_database")
    hosts.execute("SELECT mpp.refresh_shard_views()")
    hosts.wait_for_replay()


def fail_growth(hosts: Hosts, node_count: int) -> None:
    """Runs a resize whose added nodes are down. The configuration file still lists them."""
    hosts.set_data_nodes(node_count)
    result = hosts.run("resize", hosts.coordinator, "--timeout=10", check=False)
    assert "No data was moved" in result.stderr
