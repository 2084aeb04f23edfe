"""A checked index is enforced after a failed cursor has released the table's object lock."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.oracle import capture_outcome


@pytest.mark.parametrize("divisor", ["id - 1", "id"], ids=["failed_fetch", "control"])
def test_unique_index_holds_after_a_fetch_in_a_savepoint(cluster, connect, divisor):
    first, second = connect(), connect()
    first.execute(
        """CREATE TABLE users (id int PRIMARY KEY, name text) WITH (mpp.replicated);
           CREATE UNIQUE INDEX ON users (lower(name));
           INSERT INTO users VALUES (1, 'ann')"""
    )
    first.execute("BEGIN")
    first.execute(f"DECLARE c CURSOR FOR SELECT 1 / ({divisor}) FROM users FOR UPDATE")
    first.execute("SAVEPOINT s")
    capture_outcome(first, "FETCH c")
    first.execute("ROLLBACK TO s")
    first.execute("INSERT INTO users VALUES (2, 'bob')")
    blockers = f"SELECT pg_blocking_pids({second.info.backend_pid})"
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(capture_outcome, second, "INSERT INTO users VALUES (3, 'BOB')")
        wait_until(lambda: result.done() or cluster.fetch_value(blockers))
        first.execute("COMMIT")
    assert first.execute("SELECT name FROM users WHERE id > 1").fetchall() == [("bob",)]
    assert result.result().sqlstate == "23505"
