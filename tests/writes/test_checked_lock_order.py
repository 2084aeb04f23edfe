"""The lock of a table with a checked index precedes the locks of its rows."""

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background

CLAUSES = ["FOR UPDATE SKIP LOCKED", "FOR UPDATE NOWAIT", "FOR SHARE", "FOR SHARE NOWAIT"]


@pytest.fixture(autouse=True)
def create_jobs(connection):
    connection.execute(
        """CREATE TABLE jobs (id int PRIMARY KEY, name text, priority int, is_done bool)
          WITH (mpp.replicated);
        CREATE UNIQUE INDEX ON jobs (name) WHERE NOT is_done;
        INSERT INTO jobs SELECT id, id, 0, false FROM generate_series(1, 3) id"""
    )


def start_blocked_statement(observer, session, statement):
    blockers = f"SELECT pg_blocking_pids({session.info.backend_pid})"
    future = run_in_background(session.execute, statement)
    wait_until(lambda: observer.execute(blockers).fetchone()[0])
    return future


@pytest.mark.parametrize("clause", CLAUSES)
def test_update_waits_for_a_claimed_row(connection, connect, clause):
    worker = connect()
    worker.execute(f"BEGIN; SELECT FROM jobs WHERE id = 1 {clause}")
    update = start_blocked_statement(connection, connect(), "UPDATE jobs SET priority = 1")
    worker.execute("UPDATE jobs SET is_done = true WHERE id = 1; COMMIT")
    assert update.result().rowcount == 3


@pytest.mark.parametrize("clause", CLAUSES)
def test_claim_waits_for_a_writer_that_later_changes_the_row(connection, connect, clause):
    writer, worker = connect(), connect()
    writer.execute("BEGIN; UPDATE jobs SET priority = 1 WHERE id = 2")
    worker.execute("BEGIN")
    claim = start_blocked_statement(
        connection, worker, f"SELECT priority FROM jobs WHERE id = 1 {clause}"
    )
    writer.execute("UPDATE jobs SET priority = 1 WHERE id = 1; COMMIT")
    assert claim.result().fetchall() == [(1,)]
    worker.execute("UPDATE jobs SET is_done = true WHERE id = 1; COMMIT")


def test_claim_of_a_locked_row_does_not_wait(connection, connect):
    connect().execute("BEGIN; SELECT FROM jobs FOR UPDATE SKIP LOCKED")
    assert connection.execute("SELECT FROM jobs FOR UPDATE SKIP LOCKED").rowcount == 0
    with pytest.raises(psycopg.errors.LockNotAvailable):
        connection.execute("SELECT FROM jobs FOR SHARE NOWAIT")
