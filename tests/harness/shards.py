"""Queries of the view mpp.shards, for tests of replicas."""

import re
from pathlib import Path
from typing import Protocol

import psycopg
from psycopg.rows import TupleRow

from harness.cluster import Cluster
from harness.node import Node
from harness.waiting import wait_until

# The id of a row's shard, if that is below 8. Each 2,340 offsets interleave four such shards.
ROW_OFFSET = "((ctid::text::point)[1]::int - 32769)"
ROW_SHARD = f"({ROW_OFFSET} / 2340 * 4 + mod({ROW_OFFSET}, 4))"


class SqlTarget(Protocol):
    def execute(self, statement: str, node: Node | None = None) -> list[TupleRow]: ...


def list_shards(cluster: SqlTarget, node: Node, coordinator: Node | None = None) -> set[int]:
    """Returns the shards for which the map lists `node`; the replicated shard is -1."""
    query = (
        "SELECT shard FROM mpp.shards"
        f" WHERE node = '{node.name}' AND state IN ('synchronized', 'damaged')"
    )
    return {shard for (shard,) in cluster.execute(query, coordinator)}


def list_copy_counts(cluster: SqlTarget) -> list[int]:
    """Returns the number of synchronized replicas of each shard but the replicated one."""
    query = (
        "SELECT count(*) FILTER (WHERE state = 'synchronized')"
        " FROM mpp.shards WHERE shard >= 0 AND state <> 'obsolete' GROUP BY shard"
    )
    return [count for (count,) in cluster.execute(query)]


def keep_three_copies(cluster: Cluster) -> None:
    cluster.stop()
    path = cluster.directory / "cluster.toml"
    path.write_text(re.sub(r"mirrors = \w+", "mirrors = 2", path.read_text()))
    cluster.start()
    wait_until(lambda: set(list_copy_counts(cluster)) == {3})


def wait_for_removal(cluster: SqlTarget, node: Node) -> None:
    wait_until(lambda: not list_shards(cluster, node))


def wait_for_balance(cluster: SqlTarget, coordinator: Node | None = None) -> None:
    """Waits until every shard has its planned replicas and leader."""
    query = "SELECT unbalanced_shard_count FROM mpp.balance"
    wait_until(
        lambda: cluster.execute(query, coordinator) == [(0,)],
        ignored_errors=(psycopg.OperationalError,),
    )


def wait_for_witnesses(cluster: SqlTarget, nodes: list[Node]) -> None:
    expected_rows = [(node.name, True) for node in nodes]
    wait_until(lambda: cluster.execute("TABLE mpp.witnesses") == expected_rows)


def get_file_size(path: Path) -> int:
    """Returns 0 if a merge has removed the file since it was listed."""
    try:
        return path.stat().st_size
    except FileNotFoundError:
        return 0


def list_segment_files(node: Node) -> list[Path]:
    """Returns the largest file first."""
    paths = node.data_directory.glob("mpp_segments/*.segment")
    return sorted(paths, key=get_file_size, reverse=True)


def flip_middle_bit(path: Path) -> None:
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
