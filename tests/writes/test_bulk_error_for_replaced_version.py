"""A bulk modification raises no error for a version that a concurrent transaction replaces.

PostgreSQL evaluates RETURNING, and the SET and WHERE clauses of an upsert, only for the version
that it has locked. The controls have heap tables, or leave the statement to the coordinator.
"""

import pytest

from harness.interleaving import run_interleaving

TABLES = """
    DROP TABLE IF EXISTS withdrawals;
    CREATE TABLE t (id int PRIMARY KEY, balance int, share int);
    INSERT INTO t SELECT n, CASE n WHEN 7 THEN 0 ELSE 100 END FROM generate_series(1, 200) n;
    CREATE TABLE withdrawals (id int PRIMARY KEY, amount int);
    INSERT INTO withdrawals SELECT generate_series(1, 200), 10;
    ANALYZE t, withdrawals"""
UPSERT = "INSERT INTO t TABLE withdrawals ON CONFLICT (id) DO UPDATE"
STATEMENTS = {
    "upsert_set": f"{UPSERT} SET share = excluded.balance / t.balance",
    "upsert_where": f"{UPSERT} SET share = 1 WHERE excluded.balance / t.balance = 0",
    "update_returning": "UPDATE t SET share = 1 RETURNING 1000 / balance",
    "delete_returning": "DELETE FROM t RETURNING 1000 / balance",
}


@pytest.mark.parametrize("case", ["trigger", "heap", "without_bulk"])
@pytest.mark.parametrize("name", STATEMENTS)
def test_statement_waits_for_the_new_version(connect, connect_reference, name, case):
    steps = [
        ("writer", f"SET mpp.bulk_modification_rows = {-1 if case == 'without_bulk' else 100}"),
        ("other", "BEGIN; UPDATE t SET balance = 50 WHERE id = 7"),
        ("writer", STATEMENTS[name]),
        ("other", "COMMIT"),
    ]
    outcomes, _ = run_interleaving(connect_reference if case == "heap" else connect, TABLES, steps)
    _, has_waited, sqlstate, command_tag, _ = outcomes[2]
    assert (has_waited, sqlstate) == (True, None)
    assert command_tag.endswith(" 200")
