"""A version that the second attempt of a bulk modification has removed is not changed again.

The controls have heap tables, no concurrent lock, or no bulk modification.
"""

import pytest

from harness.interleaving import run_interleaving

TABLES = """
    CREATE TABLE t (id int {key}, total int) {placement};
    INSERT INTO t SELECT generate_series(1, 200), 0;
    ANALYZE t;
    CREATE OR REPLACE FUNCTION correct_all() RETURNS int LANGUAGE sql AS '{change}; SELECT 1'"""
CASES = ["trigger", "heap", "without_lock", "without_bulk"]
CHANGES = ["UPDATE t SET total = total + 1", "DELETE FROM t"]


def run_beside_lock(connect, connect_reference, case, setup, before, statement, after):
    steps = [
        ("writer", f"SET mpp.bulk_modification_rows = {-1 if case == 'without_bulk' else 100}"),
        *(("writer", each) for each in before),
        (
            "other",
            f"BEGIN; SELECT FROM t WHERE id = {0 if case == 'without_lock' else 7} FOR UPDATE",
        ),
        ("writer", statement),
        # The first attempt only polls, so the writer is blocked in the second.
        ("other", "COMMIT"),
        *(("writer", each) for each in after),
    ]
    return run_interleaving(connect_reference if case == "heap" else connect, setup, steps)


@pytest.mark.parametrize("case", CASES)
@pytest.mark.parametrize("placement", ["", "WITH (mpp.replicated)"])
@pytest.mark.parametrize("change", CHANGES)
def test_enclosing_update_fails(connect, connect_reference, change, placement, case):
    setup = TABLES.format(
        key="PRIMARY KEY" if change.startswith("DELETE") else "",
        placement="" if case == "heap" else placement,
        change=change,
    )
    statement = "UPDATE t SET total = 100 * (SELECT correct_all()) WHERE id + 0 = 7"
    outcomes, rows = run_beside_lock(connect, connect_reference, case, setup, [], statement, [])
    assert ([row for row in rows if row[0] == 7], outcomes[2][2]) == ([(7, 0)], "27000")


@pytest.mark.parametrize("case", CASES)
@pytest.mark.parametrize("change", CHANGES)
def test_locking_cursor_skips_the_changed_row(connect, connect_reference, change, case):
    setup = TABLES.format(key="PRIMARY KEY", placement="", change=change)
    declaration = "BEGIN; DECLARE c CURSOR FOR SELECT * FROM t WHERE id + 0 = 7 FOR NO KEY UPDATE"
    outcomes, _ = run_beside_lock(
        connect, connect_reference, case, setup, [declaration], change, ["FETCH c", "COMMIT"]
    )
    assert outcomes[-2][4] == []
