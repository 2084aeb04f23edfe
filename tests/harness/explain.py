"""Reads the JSON form of EXPLAIN, and sets the statistics that decide a plan."""

from collections.abc import Iterator, Mapping
from typing import Any

import psycopg
from psycopg.rows import TupleRow

PlanNode = dict[str, Any]


def explain(
    connection: psycopg.Connection[TupleRow], statement: str, options: str = ""
) -> PlanNode:
    """Returns the root of the plan. `options` continues the option list, as in ", ANALYZE"."""
    row = connection.execute(f"EXPLAIN (FORMAT JSON{options}) {statement}".encode()).fetchone()
    assert row is not None
    root: PlanNode = row[0][0]["Plan"]
    return root


def iterate_nodes(node: PlanNode) -> Iterator[PlanNode]:
    """Yields PostgreSQL's plan nodes and the engine's operators, parents first."""
    yield node
    nested = [node[key] for key in ("Distributed Plan", "Plan") if key in node]
    for child in nested + node.get("Plans", []):
        yield from iterate_nodes(child)


def find_nodes(root: PlanNode, node_type: str) -> list[PlanNode]:
    return [node for node in iterate_nodes(root) if node["Node Type"] == node_type]


def count_row_groups(connection: psycopg.Connection[TupleRow], query: str) -> list[int]:
    """Runs `query`, and returns the numbers of scanned and of pruned row groups."""
    nodes = list(iterate_nodes(explain(connection, query, ", ANALYZE")))
    return [
        sum(node.get(f"Row Groups {kind}", 0) for node in nodes) for kind in ("Scanned", "Pruned")
    ]


def is_wholly_distributed(root: PlanNode) -> bool:
    """Returns whether the PostgreSQL executor runs no part of the plan."""
    return root.get("Custom Plan Provider") == "MppQuery" and not find_nodes(
        root, "PostgreSQL Scan"
    )


def set_estimated_row_counts(
    connection: psycopg.Connection[TupleRow], row_counts: Mapping[str, float]
) -> None:
    """Makes the optimizer plan small tables of the current schema as if they had `row_counts`."""
    for table, row_count in row_counts.items():
        connection.execute(
            "SELECT pg_restore_relation_stats('schemaname', current_schema::text,"
            " 'relname', %s::text, 'reltuples', %s::real)",
            [table, row_count],
        )
