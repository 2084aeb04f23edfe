"""The snapshots and retired storages of release 0.3.0 keep their rows through the upgrade."""

import pytest
from psycopg import errors
from test_upgrade import (
    run_previous_mppctl,
    start_previous_release,
    upgraded,  # noqa: F401
)

pytestmark = pytest.mark.previous_release

# The view's base records the partitions first, so the snapshots' entries depend on it.
STATEMENTS = [
    """CREATE TABLE ledger (month int, amount int) PARTITION BY LIST (month);
       CREATE TABLE ledger_1 PARTITION OF ledger FOR VALUES IN (1);
       CREATE TABLE unused (LIKE ledger) PARTITION BY LIST (month);
       CREATE TABLE draft AS SELECT 7 AS id; INSERT INTO ledger VALUES (1, 10)""",
    """CREATE MATERIALIZED VIEW totals WITH (mpp.incremental)
       AS SELECT month, sum(amount) FROM ledger GROUP BY 1""",
    "SELECT mpp.create_snapshot('first')",
    "CREATE TABLE ledger_2 PARTITION OF ledger FOR VALUES IN (2)",
    "INSERT INTO ledger VALUES (2, 20)",
    "REFRESH MATERIALIZED VIEW totals",
    "VACUUM FULL draft",
    "SELECT mpp.create_snapshot('second')",
    "UPDATE ledger SET amount = amount + 1; ALTER TABLE draft RENAME TO notes",
    "DROP TABLE notes",
]


def test_history_of_the_previous_release_is_complete(upgraded):  # noqa: F811
    start_previous_release(upgraded, release="0.3.0")
    for statement in STATEMENTS:
        upgraded.execute(statement)
    run_previous_mppctl(upgraded, "stop", release="0.3.0")
    upgraded.start()
    session = upgraded.connect()
    session.execute("SELECT mpp.create_snapshot('third')")
    for name, total in (("first", 10), ("second", 30), ("third", 32)):
        query = f"SELECT sum(sign * (data).amount) FROM mpp.get_changes(NULL::ledger, '{name}')"
        assert (session.execute(query).fetchone()[0] or 0) == 32 - total
        session.execute(f"SET mpp.read_as_of = '{name}'")
        assert session.execute("SELECT sum(amount) FROM ledger").fetchone() == (total,)
        session.execute("RESET mpp.read_as_of")
    session.execute("SELECT mpp.clone_table('notes', 'restored', 'first')")
    assert session.execute("TABLE restored").fetchall() == [(7,)]
    assert session.execute("SELECT FROM mpp.get_changes(NULL::unused, 'second')").fetchall() == []
    # The earlier function passed on this text, which selected the named snapshot.
    time = "2026-01-01 00:00:00.000000+00"
    session.execute("SELECT mpp.create_snapshot(%s)", [time])
    with pytest.raises(errors.UndefinedObject, match="no automatic snapshot"):
        session.execute("SELECT mpp.clone_table('restored', 'copy', %s::timestamptz)", [time])
