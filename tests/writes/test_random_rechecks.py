"""A generated statement that waits for a concurrent update has PostgreSQL's outcome."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.oracle import capture_outcome
from harness.waiting import wait_until
from random_sql.rechecks import TARGET_ROWS, TARGETS, generate_case, make_schema

CASE_COUNT = 100


class Sessions:
    def __init__(self, connect, target):
        self.writer, self.other = connect(), connect()
        self.other.execute(make_schema(target))
        # A superuser would bypass row security.
        self.writer.execute("SET ROLE pg_checkpoint")

    def is_writer_blocked(self):
        query = "SELECT pg_backend_pid() = ANY (pg_blocking_pids(%s))"
        return self.other.execute(query, [self.writer.info.backend_pid]).fetchone()[0]

    def run_case(self, case, statement):
        """Returns the statement's outcome, and the rows that it leaves."""
        self.other.execute(f"DELETE FROM t; {TARGET_ROWS}")
        self.other.execute(f"BEGIN; {case.concurrent_change}")
        self.writer.execute(f"BEGIN; {case.settings}")
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(capture_outcome, self.writer, statement)
            try:
                wait_until(lambda: future.done() or self.is_writer_blocked())
            finally:
                self.other.execute("COMMIT")
        outcome = future.result()
        self.writer.execute("COMMIT")
        # MERGE fails if it matches a row that the policy does not let it change.
        assert outcome.sqlstate in (None, "42501"), statement
        rows = sorted(self.other.execute("TABLE t"))
        return outcome.sqlstate, outcome.command_tag, sorted(outcome.rows, key=str), rows


@pytest.mark.parametrize("target", TARGETS)
def test_random_rechecks(connect, connect_reference, target):
    generator = random.Random(target)
    sessions, reference_sessions = Sessions(connect, target), Sessions(connect_reference, target)
    for _ in range(CASE_COUNT):
        case = generate_case(generator)
        expected = reference_sessions.run_case(case, case.reference_statement)
        assert sessions.run_case(case, case.statement) == expected, case
