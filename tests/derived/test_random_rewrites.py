"""Random queries give PostgreSQL's results with and without random copies and views."""

import os
import random
import re
from collections import Counter
from contextlib import suppress

import pytest
from psycopg import errors

from harness import Oracle
from harness.oracle import capture_outcome
from random_sql.derived_tables import (
    NULL_REPLACEMENTS,
    draw_copy,
    draw_definition,
    draw_row_query,
    draw_schema_change,
    draw_similar_query,
    draw_view,
    draw_write,
    make_schema,
)

SEED_COUNT = int(os.environ.get("MPP_DERIVED_SEED_COUNT", 3))
TIME_ZONES = ["UTC", "America/New_York", "Asia/Kolkata", "UTC+3"]


def check_query(oracle, query):
    """Returns whether the plan of `query` reads a derived table."""
    rows = oracle.assert_same_result(query)
    plan = "\n".join(line for (line,) in oracle.mpp.execute(f"EXPLAIN {query}".encode()))
    oracle.mpp.execute("SET mpp.enable_view_rewrite = off")
    assert Counter(capture_outcome(oracle.mpp, query).rows) == Counter(rows), query
    oracle.mpp.execute("RESET mpp.enable_view_rewrite")
    return re.search(r"^\s*Derived Tables:", plan, re.MULTILINE) is not None


def run_random_history(generator, writer, old_reader, names, draw_query):
    """Checks queries that see new commits, their own writes, or a snapshot before an advance."""
    uses = []
    for oracle in (writer, old_reader):
        oracle.mpp.execute("SET mpp.force_view_rewrite = on")
    ((is_partitioned,),) = writer.mpp.execute("SELECT to_regclass('old_facts') IS NOT NULL")
    for round_index in range(6):
        writer.mpp.execute(f"SET mpp.consolidated_node_count = {round_index % 3}")
        old_reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        writer.execute(f"BEGIN; SET TIME ZONE '{generator.choice(TIME_ZONES)}'")
        for _ in range(generator.randint(1, 4)):
            writer.execute(draw_write(generator))
        uses += [check_query(writer, draw_query()) for _ in range(4)]
        writer.execute(generator.choice(["COMMIT", "COMMIT", "COMMIT", "ROLLBACK"]))
        change, reversal = draw_schema_change(generator, is_partitioned)
        has_schema_change = round_index % 3 == 2
        if has_schema_change:
            writer.execute(change)
        for name in names:
            for function in generator.sample(["advance", "fold"], generator.randint(0, 2)):
                writer.mpp.execute(f"SELECT mpp.{function}_view('{name}')")
        if round_index % 3 == 1:
            with suppress(errors.SerializationFailure), old_reader.mpp.transaction():
                old_reader.mpp.execute(f"SELECT mpp.fold_view('{generator.choice(names)}')")
        uses += [check_query(oracle, draw_query()) for oracle in [writer, old_reader] * 3]
        old_reader.execute("COMMIT")
        if has_schema_change:
            writer.execute(reversal)
    assert sum(uses) > len(uses) / 5


@pytest.fixture
def old_reader(connect, connect_reference):
    return Oracle(connect(), connect_reference())


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_copies(oracle, old_reader, seed):
    generator = random.Random(f"copies {seed}")
    oracle.execute(make_schema(seed))
    names = [f"copy_{index}" for index in range(3)]
    for name in names:
        oracle.mpp.execute(draw_copy(generator, name))

    def draw_query():
        if generator.random() < 0.7:
            return draw_row_query(generator)
        return draw_similar_query(generator, draw_view(generator, 2))

    run_random_history(generator, oracle, old_reader, names, draw_query)


@pytest.mark.parametrize("max_join_count", [0, 3])
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_views(oracle, old_reader, seed, max_join_count):
    generator = random.Random(f"views {seed} {max_join_count}")
    oracle.execute(make_schema(seed))
    views = {f"view_{index}": draw_view(generator, max_join_count) for index in range(5)}
    for name, view in views.items():
        definition = draw_definition(generator, view)
        oracle.mpp.execute(
            f"CREATE MATERIALIZED VIEW {name} WITH (mpp.incremental) AS {definition}"
        )
        oracle.reference.execute(f"CREATE VIEW {name} AS {definition}")
    if seed % 2 == 1:
        oracle.mpp.execute(draw_copy(generator, "facts_copy"))

    def draw_query():
        name = generator.choice(list(views))
        if generator.random() < 0.15:
            return f"TABLE {name}"
        return draw_similar_query(generator, views[name])

    oracle.mpp.execute(f"SET mpp.enable_change_log = {seed % 3 != 0}")
    oracle.mpp.execute(f"SET mpp.view_grouping_node_count = {1 if seed % 3 == 1 else 16}")
    oracle.mpp.execute("SET mpp.force_view_rewrite = on")
    for replacement in NULL_REPLACEMENTS:
        oracle.execute(replacement)
        for name in views:
            oracle.mpp.execute(f"SELECT mpp.advance_view('{name}')")
            check_query(oracle, f"TABLE {name}")
    oracle.execute("UPDATE facts SET amount = NULL WHERE id % 97 = 3")
    oracle.execute("UPDATE facts SET quantity = NULL WHERE id % 9 = 8")
    run_random_history(generator, oracle, old_reader, list(views), draw_query)
