"""Runs the statements of several sessions in an explicit order."""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import psycopg

from harness.oracle import capture_outcome
from harness.waiting import wait_until


def run_interleaving(
    connect: Callable[[], psycopg.Connection[Any]], setup: str, steps: list[tuple[str, str]]
) -> tuple[list[Any], list[Any]]:
    """Runs (session, statement) steps. Returns whether each one waited, and its outcome."""
    monitor = connect()
    monitor.execute(f"DROP TABLE IF EXISTS t, child; {setup}")
    sessions = {name: (connect(), ThreadPoolExecutor(1)) for name, _ in steps}
    last_futures: dict[str, Future[Any]] = {}
    history = []
    pids = {name: connection.info.backend_pid for name, (connection, _) in sessions.items()}

    def is_settled(name: str) -> bool:
        # A wait for another process, such as autovacuum, ends by itself.
        query = f"SELECT pg_blocking_pids({pids[name]}) && ARRAY{list(pids.values())}"
        return last_futures[name].done() or monitor.execute(query).fetchone() == (True,)

    for name, statement in steps:
        connection, executor = sessions[name]
        last_futures[name] = executor.submit(capture_outcome, connection, statement)
        wait_until(lambda: all(map(is_settled, last_futures)))
        history.append((statement, not last_futures[name].done(), last_futures[name]))
    outcomes = []
    for statement, has_waited, future in history:
        outcome = future.result(60)
        outcomes.append(
            (statement, has_waited, outcome.sqlstate, outcome.command_tag, sorted(outcome.rows))
        )
    for connection, executor in sessions.values():
        connection.close()
        executor.shutdown()
    with monitor:
        return outcomes, sorted(monitor.execute("TABLE t"))
