"""A table can be dropped after a committed or rolled-back change of its sort order."""

import pytest

CHANGE_ORDER = "ALTER TABLE staged SET (mpp.order_by = 'amount')"


@pytest.mark.parametrize(
    "statements",
    [
        ["BEGIN", CHANGE_ORDER, "DROP TABLE staged", "COMMIT"],
        ["BEGIN", CHANGE_ORDER, "ROLLBACK", "DROP TABLE staged"],
        ["BEGIN", "SAVEPOINT a", CHANGE_ORDER, "ROLLBACK TO a", "DROP TABLE staged", "COMMIT"],
        [CHANGE_ORDER, "DROP TABLE staged"],
    ],
    ids=["same_transaction", "after_rollback", "after_savepoint", "control"],
)
def test_drop_commits_after_a_sort_order_change(connection, statements):
    connection.execute("CREATE TABLE staged (id int, amount int)")
    for statement in statements:
        connection.execute(statement)
    assert connection.execute("SELECT to_regclass('staged')").fetchone() == (None,)
