"""Seeded statements of random_sql.statements, compared with heap tables."""

import os
import random

import pytest

from harness.oracle import capture_outcome
from random_sql.statements import StatementGenerator, draw_schema

FIRST_SEED = int(os.environ.get("MPP_STATEMENT_FIRST_SEED", "0"))
SEED_COUNT = int(os.environ.get("MPP_STATEMENT_SEEDS", "8"))
STATEMENT_COUNT = 50


def observe_statement(connection, statement):
    """Returns what the statement reports and stores, or None if it fails. Undoes its changes."""
    connection.execute("BEGIN; SELECT setval('numbers', 1)")
    outcome = capture_outcome(connection, statement.sql)
    observation = None
    if outcome.error is None:
        stored = capture_outcome(
            connection, "SELECT count(*) FROM sales" if statement.is_arbitrary else "TABLE sales"
        )
        observation = [
            outcome.command_tag,
            *(sorted(each.rows, key=repr) for each in (outcome, stored)),
        ]
    connection.execute("ROLLBACK")
    return observation, outcome.error


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_random_statements_match_heap(oracle, seed):
    rng = random.Random(seed)
    oracle.mpp.prepare_threshold = oracle.reference.prepare_threshold = None
    oracle.execute("SET mpp.copy_chunk_size = '1kB'; SET jit = off")
    oracle.execute(f"SET mpp.bulk_modification_rows = {rng.choice([0, 100, 100, -1])}")
    for statement in draw_schema(rng):
        oracle.execute(statement)
    generator = StatementGenerator(rng)
    differences = []
    success_count = 0
    for _ in range(STATEMENT_COUNT):
        statement = generator.draw_statement()
        expected, expected_error = observe_statement(oracle.reference, statement)
        actual, actual_error = observe_statement(oracle.mpp, statement)
        success_count += expected is not None
        # With several violations, the order of the rows decides which one is reported.
        if actual != expected:
            differences.append(
                f"{statement.sql[:600]}\n  error: {actual_error}; expected: {expected_error}"
            )
    assert not differences, "\n".join(differences)
    assert success_count > STATEMENT_COUNT / 2
