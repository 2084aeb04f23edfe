"""ATTACH PARTITION succeeds beside a locking cursor that has rechecked an updated row.

The controls have no concurrent update, or no second table access.
"""

import pytest

from harness.oracle import Oracle

SUBQUERY_CONDITION = "amount >= (SELECT min(amount) FROM part)"
IS_REFUSED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the scans of a recheck count as other users: 55006"
)


@pytest.mark.parametrize(
    ("condition", "has_update"),
    [
        ("true", False),
        ("true", True),
        (SUBQUERY_CONDITION, False),
        pytest.param(SUBQUERY_CONDITION, True, marks=IS_REFUSED),
    ],
)
def test_attachment_after_a_recheck(connect, connect_reference, oracle, condition, has_update):
    oracle.execute("""
        CREATE TABLE whole (id int, year int, amount int, UNIQUE (id, year))
            PARTITION BY LIST (year);
        CREATE TABLE part (LIKE whole);
        INSERT INTO part SELECT generate_series(1, 3), 1, 0""")
    oracle.execute(f"""BEGIN;
        DECLARE parts CURSOR FOR SELECT * FROM part WHERE {condition} ORDER BY id FOR UPDATE""")
    if has_update:
        Oracle(connect(), connect_reference()).execute("UPDATE part SET amount = 1")
    oracle.assert_same_result("FETCH parts")
    oracle.assert_same_result("ALTER TABLE whole ATTACH PARTITION part FOR VALUES IN (1)")
    oracle.assert_same_result("FETCH ALL parts")
