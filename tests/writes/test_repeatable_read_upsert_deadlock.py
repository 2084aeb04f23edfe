"""An upsert at REPEATABLE READ keeps the lock order after a concurrent update of a row."""

import pytest

from harness.interleaving import run_interleaving

TABLES = """
    DROP TABLE IF EXISTS staged;
    CREATE TABLE t (id int, total int, region int DEFAULT 0, PRIMARY KEY (region, id)) {};
    INSERT INTO t SELECT generate_series(1, 60), 0;
    CREATE TABLE staged (id int PRIMARY KEY, total int);
    INSERT INTO staged SELECT generate_series(1, 60), 1"""
UPSERT = "INSERT INTO t TABLE staged ON CONFLICT (region, id) DO UPDATE SET total = excluded.total"
# All rows are in one shard.
PLACEMENTS = ["WITH (mpp.distributed_by = 'region')", "WITH (mpp.replicated)"]


@pytest.mark.parametrize("case", ["trigger", "heap", "read_committed", "update"])
@pytest.mark.parametrize("placement", PLACEMENTS)
def test_upsert_does_not_deadlock_with_update(connect, connect_reference, placement, case):
    open_session = connect_reference if case == "heap" else connect
    setup = TABLES.format("" if case == "heap" else placement)
    level = "READ COMMITTED" if case == "read_committed" else "REPEATABLE READ"
    statement = "UPDATE t SET total = 1" if case == "update" else UPSERT
    steps = [
        ("first", "BEGIN; SELECT FROM t WHERE id = 1 FOR UPDATE"),
        ("second", "BEGIN; SELECT FROM t WHERE id = 2 FOR UPDATE"),
        ("loader", f"BEGIN ISOLATION LEVEL {level}; {statement}; COMMIT"),
        ("first", "UPDATE t SET total = 2 WHERE id = 1; COMMIT"),
        ("correction", "UPDATE t SET total = 3 WHERE id IN (1, 2)"),
        ("second", "ROLLBACK"),
    ]
    outcomes, _ = run_interleaving(open_session, setup, steps)
    expected = None if case == "read_committed" else "40001"
    assert [outcome[2] for outcome in outcomes] == [None, None, expected, None, None, None]
