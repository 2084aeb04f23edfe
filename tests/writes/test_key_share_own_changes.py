"""FOR KEY SHARE returns a row whose concurrent update its own transaction has updated again."""

import pytest


@pytest.mark.parametrize("assignment", [None, "amount = 1", "code = -code"])
@pytest.mark.parametrize(
    "change", ["UPDATE items SET amount = 10", "UPDATE items SET id = 9", "DELETE FROM items"]
)
def test_key_share_after_an_own_change(connect, connect_reference, change, assignment):
    results = []
    for open_connection in (connect_reference, connect):
        reader = open_connection()
        reader.execute(
            "CREATE TABLE items (id int PRIMARY KEY, amount int, code int, UNIQUE (id, code));"
            "INSERT INTO items SELECT id, 0, id FROM generate_series(1, 3) id"
        )
        reader.execute("BEGIN; DECLARE locked_items CURSOR FOR TABLE items FOR KEY SHARE")
        if assignment:
            open_connection().execute(f"UPDATE items SET {assignment} WHERE id = 2")
        reader.execute(f"{change} WHERE id = 2")
        results.append(sorted(reader.execute("FETCH ALL FROM locked_items").fetchall()))
        reader.execute("ROLLBACK")
    expected, actual = results
    assert actual == expected


@pytest.mark.parametrize("restoration", ["amount = 1", "amount = 1, code = 2"])
def test_key_share_after_two_concurrent_updates(connect, connect_reference, restoration):
    results = []
    for open_connection in (connect_reference, connect):
        reader = open_connection()
        reader.execute(
            "CREATE TABLE items (id int PRIMARY KEY, amount int, code int, UNIQUE (id, code));"
            "INSERT INTO items VALUES (2, 0, 2)"
        )
        reader.execute("BEGIN; DECLARE locked_items CURSOR FOR TABLE items FOR KEY SHARE")
        open_connection().execute(f"UPDATE items SET code = -2; UPDATE items SET {restoration}")
        results.append(reader.execute("FETCH ALL FROM locked_items").fetchall())
        reader.execute("ROLLBACK")
    expected, actual = results
    assert actual == expected
