"""Runs the random queries of a seed on both kinds of table."""

import random
from collections import Counter
from dataclasses import dataclass, field

import psycopg

from harness.explain import iterate_nodes
from random_sql.hazards import HazardGenerator
from random_sql.schemas import (
    DISTRIBUTED_SCHEMA,
    REFERENCE_SCHEMA,
    create_derived_tables,
    create_tables,
)

MAX_RESULT_ROW_COUNT = 300_000


@dataclass
class Outcome:
    compared_count: int = 0
    nonempty_count: int = 0
    # The queries that the engine runs as a whole.
    distributed_count: int = 0
    # The queries that read a copy or a view.
    rewritten_count: int = 0
    differences: list = field(default_factory=list)


def fetch_result(connection, schema, query):
    """Return the column types and the rows, as the server's text."""
    connection.execute(f"SET search_path = {schema}")
    result = connection.execute(query.sql).pgresult
    if result.ntuples > MAX_RESULT_ROW_COUNT:
        raise psycopg.DataError(f"the result has {result.ntuples} rows")
    columns = range(result.nfields)
    rows = [tuple(result.get_value(row, c) for c in columns) for row in range(result.ntuples)]
    return [result.ftype(c) for c in columns], rows if query.is_ordered else sorted(rows, key=repr)


def estimate_cost(connection, query):
    """Return PostgreSQL's cost for the reference tables, including the parts that it may skip."""
    connection.execute(f"SET search_path = {REFERENCE_SCHEMA}")
    ((plans,),) = connection.execute(f"EXPLAIN (FORMAT json) {query.sql}")
    return max(node["Total Cost"] for node in iterate_nodes(plans[0]["Plan"]))


def compare_random_queries(
    connection,
    seed,
    query_count,
    large_row_count=0,
    generator_class=HazardGenerator,
    has_derived_tables=False,
):
    rng = random.Random(seed)
    connection.prepare_threshold = None
    connection.execute("SET jit = off")
    # A parallel plan would change the order of the reference rows.
    connection.execute("SET max_parallel_workers_per_gather = 0")
    connection.execute(f"SET mpp.consolidated_node_count = {seed % 3}")
    connection.execute(f"SET mpp.order_sent_rows = {'on' if seed % 2 else 'off'}")
    connection.execute(f"SET mpp.relay_receiver_count = {2 if seed % 4 < 2 else 32}")
    connection.execute(f"SET mpp.force_group_join = {'on' if seed % 2 == 0 else 'off'}")
    tables = create_tables(rng, connection, large_row_count)
    if has_derived_tables:
        connection.execute("SET mpp.force_view_rewrite = on")
        for table in tables:
            if table.is_distributed:
                create_derived_tables(rng, connection, table)
    outcome = Outcome()
    while outcome.compared_count < query_count:
        query = generator_class(rng, tables).draw_query(depth=2)
        try:
            connection.execute("SET statement_timeout = '2s'")
            if large_row_count and estimate_cost(connection, query) > large_row_count:
                continue
            expected = fetch_result(connection, REFERENCE_SCHEMA, query)
        except (
            psycopg.DataError,
            psycopg.NotSupportedError,
            psycopg.ProgrammingError,
            psycopg.errors.QueryCanceled,
        ):
            continue
        finally:
            connection.execute("SET statement_timeout = '120s'")
        outcome.compared_count += 1
        outcome.nonempty_count += bool(expected[1])
        try:
            actual = fetch_result(connection, DISTRIBUTED_SCHEMA, query)
        except psycopg.Error as error:
            outcome.differences.append(f"seed {seed}: {error}\n{query.sql}")
            if connection.closed:
                break
            continue
        plan = [line.strip() for (line,) in connection.execute(f"EXPLAIN {query.sql}")]
        outcome.distributed_count += plan[0].startswith("Custom Scan (MppQuery)")
        outcome.rewritten_count += any(line.startswith("Derived Tables:") for line in plan)
        if actual != expected:
            missing = list(Counter(expected[1]) - Counter(actual[1]))
            extra = list(Counter(actual[1]) - Counter(expected[1]))
            outcome.differences.append(
                f"seed {seed}: {len(actual[1])} rows, expected {len(expected[1])};"
                f" missing {missing[:2]}, extra {extra[:2]}\n{query.sql}"
            )
    return outcome
