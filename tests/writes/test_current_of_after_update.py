"""WHERE CURRENT OF changes the row of a FOR KEY SHARE cursor after another session's update.

The controls have no concurrent update, or FOR UPDATE.
"""

import random

import pytest

from harness.cleanup import wait_for_cleanup
from harness.interleaving import run_interleaving
from harness.oracle import Oracle


@pytest.mark.parametrize("change", ["UPDATE items SET amount = amount + 100", "DELETE FROM items"])
@pytest.mark.parametrize(
    ("mode", "update_time"),
    [
        ("KEY SHARE", "before_fetch"),
        ("KEY SHARE", "after_fetch"),
        ("KEY SHARE", "never"),
        ("UPDATE", "before_fetch"),
    ],
)
def test_current_row_is_changed(connect, connect_reference, oracle, mode, update_time, change):
    oracle.execute("CREATE TABLE items (id int PRIMARY KEY, amount int)")
    oracle.execute("INSERT INTO items VALUES (1, 0)")
    writer = Oracle(connect(), connect_reference())
    oracle.execute(f"BEGIN; DECLARE locked_items CURSOR FOR TABLE items FOR {mode}")
    if update_time == "before_fetch":
        writer.execute("UPDATE items SET amount = amount + 1")
    oracle.assert_same_result("FETCH locked_items")
    if update_time == "after_fetch":
        writer.execute("UPDATE items SET amount = amount + 1")
    oracle.assert_same_result(f"{change} WHERE CURRENT OF locked_items RETURNING *")
    oracle.execute("COMMIT")
    oracle.assert_same_result("TABLE items")


@pytest.mark.parametrize("isolation", ["READ COMMITTED", "REPEATABLE READ"])
@pytest.mark.parametrize("seed", range(4))
def test_random_updates_beside_a_cursor(connect, connect_reference, isolation, seed):
    generator = random.Random(seed)
    tables = """CREATE TABLE t (id int PRIMARY KEY, amount int);
        INSERT INTO t SELECT generate_series(1, 6), 0"""
    query = "SELECT * FROM t ORDER BY id FOR KEY SHARE"
    steps = [("reader", f"BEGIN ISOLATION LEVEL {isolation}; DECLARE c CURSOR FOR {query}")]
    for key in range(1, 7):
        update = ("writer", f"UPDATE t SET amount = amount + 1 WHERE id = {key}")
        change = generator.choice(["UPDATE t SET amount = amount + 100", "DELETE FROM t"])
        steps += [update] * generator.randrange(3)
        steps += [("reader", "FETCH c"), ("reader", "SAVEPOINT change")]
        steps += [update] * generator.randrange(3)
        steps.append(("reader", f"{change} WHERE CURRENT OF c RETURNING *"))
        if isolation == "REPEATABLE READ" or generator.random() < 0.3:
            steps.append(("reader", "ROLLBACK TO change"))
    steps += [("reader", "COMMIT"), ("reader", "TABLE t ORDER BY id")]
    actual, expected = (
        run_interleaving(open_connection, tables, steps)[0]
        for open_connection in (connect, connect_reference)
    )
    assert actual == expected


@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
def test_change_waits_for_a_second_update(connect, connect_reference, ending):
    tables = "CREATE TABLE t (id int PRIMARY KEY, amount int); INSERT INTO t VALUES (1, 0)"
    steps = [
        ("reader", "BEGIN; DECLARE c CURSOR FOR TABLE t FOR KEY SHARE"),
        ("reader", "FETCH c"),
        ("writer", "UPDATE t SET amount = amount + 1"),
        ("writer", "BEGIN; UPDATE t SET amount = amount + 10"),
        ("reader", "UPDATE t SET amount = amount + 100 WHERE CURRENT OF c RETURNING *"),
        ("writer", ending),
        ("reader", "COMMIT"),
        ("reader", "TABLE t"),
    ]
    actual, expected = (
        run_interleaving(open_connection, tables, steps)[0]
        for open_connection in (connect, connect_reference)
    )
    assert actual == expected


@pytest.mark.parametrize("placement", ["", "WITH (mpp.replicated = true)"])
def test_change_after_cleanup_of_the_fetched_version(start_cluster, connect_reference, placement):
    cluster = start_cluster(1)
    reader, writer = (Oracle(cluster.connect(), connect_reference()) for _ in range(2))
    writer.execute(f"""
        CREATE TABLE t (id int PRIMARY KEY, code int, amount int, UNIQUE (id, code)) {placement};
        INSERT INTO t SELECT generate_series(1, 4), 0, 0""")
    modes = dict(enumerate(["KEY SHARE", "UPDATE"] * 2, start=1))
    reader.execute("BEGIN")
    for key, mode in modes.items():
        reader.execute(f"DECLARE c{key} CURSOR FOR SELECT * FROM t WHERE id = {key} FOR {mode}")
    writer.execute("UPDATE t SET code = 1")
    reader.execute("FETCH c1; SAVEPOINT locks; FETCH c2; FETCH c3; FETCH c4; ROLLBACK TO locks")
    writer.execute("UPDATE t SET amount = amount + 1; DELETE FROM t WHERE id > 2")
    wait_for_cleanup(cluster)
    for key in modes:
        reader.assert_same_result(
            f"UPDATE t SET amount = amount + 100 WHERE CURRENT OF c{key} RETURNING *"
        )
