"""Connections to a target: a libpq connection string, or a path that ends in ".duckdb"."""

import math
import os
from typing import Any

import duckdb
import psycopg

Rows = list[tuple[Any, ...]]


def is_duckdb(target: str) -> bool:
    return target.endswith(".duckdb")


def connect_server(target: str) -> psycopg.Connection[tuple[Any, ...]]:
    return psycopg.connect(target, autocommit=True, prepare_threshold=None)


def open_connection(target: str) -> Any:
    if not is_duckdb(target):
        return connect_server(target)
    connection = duckdb.connect(target, config={"threads": len(os.sched_getaffinity(0))})
    connection.execute("SET enable_progress_bar = false")
    return connection


def are_values_equal(actual: Any, expected: Any) -> bool:
    # DuckDB computes avg() as a double, so a rounded average can differ in its last digit.
    if isinstance(expected, float) and actual is not None:
        return math.isclose(float(actual), expected, abs_tol=0.0101)
    return bool(actual == expected)


def are_results_equal(actual: Rows, expected: Rows) -> bool:
    return len(actual) == len(expected) and all(
        len(actual_row) == len(expected_row)
        and all(map(are_values_equal, actual_row, expected_row))
        for actual_row, expected_row in zip(actual, expected, strict=True)
    )


def get_percentile(values: list[float], percent: int) -> float:
    """Returns the nearest-rank percentile, or NaN if there are no values."""
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1] if values else math.nan
