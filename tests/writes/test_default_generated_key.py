"""An upsert that assigns DEFAULT to a generated key column conflicts with FOR KEY SHARE.

The control runs the upsert on the coordinator (-1).
"""

import pytest

from harness.interleaving import run_interleaving

TABLES = """
    CREATE TABLE t (id int PRIMARY KEY, amount int, code text,
        folded_code text GENERATED ALWAYS AS (lower(code)) STORED, UNIQUE (id, folded_code));
    INSERT INTO t VALUES (1, 0, 'A')"""
UPSERT = """INSERT INTO t SELECT id FROM t
    ON CONFLICT (id) DO UPDATE SET amount = 1, folded_code = DEFAULT"""


@pytest.mark.parametrize("bulk_row_count", [-1, 0])
def test_assigned_generated_key(connect, connect_reference, bulk_row_count):
    steps = [
        ("reader", "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT"),
        ("writer", f"BEGIN; SET mpp.bulk_modification_rows = {bulk_row_count}; {UPSERT}"),
        ("prober", "TABLE t FOR KEY SHARE NOWAIT"),
        ("writer", "COMMIT"),
        ("reader", "TABLE t FOR KEY SHARE"),
        ("reader", "COMMIT"),
    ]
    actual, expected = (
        run_interleaving(open_connection, TABLES, steps)[0]
        for open_connection in (connect, connect_reference)
    )
    assert actual == expected
