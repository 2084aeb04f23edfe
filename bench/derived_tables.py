"""Creates the copies and incremental views of a workload."""

import time
from typing import Any

import psycopg

from bench.database import connect_server
from bench.workload import BENCH_DIRECTORY

LEVEL_FILES = {"none": [], "copies": ["copies.sql"], "views": ["copies.sql", "views.sql"]}
OBJECT_TYPES = {"copy": "INDEX", "view": "MATERIALIZED VIEW"}


def has_derived_tables(connection: psycopg.Connection[tuple[Any, ...]]) -> bool:
    """Also accepts a connection to a peer system."""
    queries = [
        "SELECT to_regclass('mpp.incremental_views') IS NOT NULL",
        "SELECT EXISTS (TABLE mpp.incremental_views)",
    ]
    return all(connection.execute(query).fetchone() == (True,) for query in queries)


def replace_derived_tables(target: str, level: str, workload: str = "jarrow") -> None:
    """Replaces the copies and incremental views in the current schema."""
    with connect_server(target) as connection:
        query = """
            SELECT name::text, kind, stored_bytes
            FROM mpp.incremental_views JOIN pg_class ON oid = name
            WHERE relnamespace = to_regnamespace(quote_ident(current_schema)) ORDER BY kind, 1"""
        for quoted_name, kind, _ in connection.execute(query).fetchall():
            connection.execute(f"DROP {OBJECT_TYPES[kind]} {quoted_name}")
        for file_name in LEVEL_FILES[level]:
            start_time = time.perf_counter()
            connection.execute((BENCH_DIRECTORY / workload / file_name).read_text())
            print(f"ran {file_name} in {time.perf_counter() - start_time:.1f} s")
        for quoted_name, kind, byte_count in connection.execute(query):
            print(f"  {kind} {quoted_name:28} {byte_count / 1e6:9.1f} MB")
