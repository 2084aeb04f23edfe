"""A session that waits for a row goes on when the holder rolls the lock back, as in PostgreSQL."""

import pytest

from harness import wait_until
from harness.accounts import run_in_background

INCREMENT = "UPDATE counters SET count = count + {} WHERE id = 1 RETURNING count"


@pytest.mark.parametrize("connect_fixture", ["connect", "connect_reference"])
@pytest.mark.parametrize(
    "steps",
    [
        [],
        ["SAVEPOINT inner_point", INCREMENT.format(10), "RELEASE inner_point"],
        ["SAVEPOINT inner_point", INCREMENT.format(10), "ROLLBACK TO inner_point"],
    ],
)
def test_rollback_to_savepoint_wakes_the_waiter(request, connect_fixture, steps):
    connect = request.getfixturevalue(connect_fixture)
    holder, waiter, monitor = connect(), connect(), connect()
    holder.execute("CREATE TABLE counters AS SELECT 1 AS id, 0 AS count")
    holder.execute(f"BEGIN; SAVEPOINT outer_point; {INCREMENT.format(1)}")
    is_blocked_query = f"SELECT pg_blocking_pids({waiter.info.backend_pid}) <> '{{}}'"

    def wait_until_blocked():
        wait_until(lambda: monitor.execute(is_blocked_query).fetchone()[0])

    for step in steps[:2]:
        holder.execute(step)
    update = run_in_background(waiter.execute, INCREMENT.format(100))
    wait_until_blocked()
    for step in steps[2:]:
        holder.execute(step)
        wait_until_blocked()
    holder.execute("ROLLBACK TO outer_point")
    assert update.result(60).fetchone() == (100,)
