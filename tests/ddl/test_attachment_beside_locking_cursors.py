"""A locking cursor goes on after ATTACH PARTITION has rewritten its table for a new key."""

import random

import psycopg
import pytest

from harness.oracle import Oracle

ROW_COUNT = 12
TABLES = """
    CREATE TABLE whole (id int, year int, code int, amount int, UNIQUE (id, year))
        PARTITION BY LIST (year);
    CREATE TABLE other (LIKE whole, UNIQUE (id, year, code)) PARTITION BY LIST (year);
    CREATE TABLE part (id int {key}, year int, code int, amount int) {options};
    CREATE TABLE labels AS SELECT generate_series(1, {row_count}) AS label;
    INSERT INTO part SELECT label, 1, 0, 0 FROM labels"""
ATTACHMENT = "ALTER TABLE whole ATTACH PARTITION part FOR VALUES IN (1)"
SECOND_ATTACHMENT = """
    ALTER TABLE whole DETACH PARTITION part;
    ALTER TABLE other ATTACH PARTITION part FOR VALUES IN (1)"""
PLACEMENTS = [("", ""), ("UNIQUE", ""), ("UNIQUE", "WITH (mpp.replicated)")]
QUERIES = [
    "SELECT * FROM part WHERE id = {item_id} FOR {mode}",
    "SELECT * FROM part WHERE id >= {item_id} AND amount < 2 ORDER BY id FOR {mode}",
    "SELECT * FROM part JOIN labels ON label = id WHERE id >= {item_id} ORDER BY id FOR {mode}",
    "SELECT * FROM part JOIN labels ON label = id ORDER BY id FOR {mode} OF labels",
]


def change_rows(generator, session, column):
    for _ in range(generator.randrange(4)):
        change = generator.choice(
            [f"UPDATE part SET {column} = {column} + 1"] * 3 + ["DELETE FROM part"]
        )
        session.execute(f"{change} WHERE id = {generator.randint(1, ROW_COUNT)}")


@pytest.mark.parametrize("seed", range(6))
def test_random_history(connect, connect_reference, oracle, seed):
    generator = random.Random(seed)
    key, options = PLACEMENTS[seed % len(PLACEMENTS)]
    oracle.execute(TABLES.format(key=key, options=options, row_count=ROW_COUNT))
    oracle.mpp.execute(f"SET mpp.enable_query_pushdown = {generator.choice(['on', 'off'])}")
    oracle.execute("BEGIN")
    cursor_count = 8
    for index in range(cursor_count):
        query = generator.choice(QUERIES).format(
            item_id=generator.randint(1, ROW_COUNT),
            mode=generator.choice(["UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"]),
        )
        oracle.execute(f"DECLARE c{index} CURSOR FOR {query}")
    writer = Oracle(connect(), connect_reference())
    for _ in range(3):
        change_rows(generator, writer, "amount")
    writer.execute("UPDATE labels SET label = label WHERE label % 3 = 0")

    def fetch_and_change():
        for index in generator.sample(range(cursor_count), 3):
            oracle.assert_same_result(f"FETCH {generator.randint(1, 3)} c{index}", is_ordered=True)
        change_rows(generator, oracle, "code")

    fetch_and_change()
    if generator.random() < 0.5:
        oracle.execute(f"SAVEPOINT attaching; {ATTACHMENT}")
        fetch_and_change()
        oracle.execute("ROLLBACK TO attaching; INSERT INTO part VALUES (100, 1, 0, 0)")
        fetch_and_change()
    oracle.execute(ATTACHMENT)
    fetch_and_change()
    if generator.random() < 0.5:
        oracle.execute(SECOND_ATTACHMENT)
        fetch_and_change()
    for index in range(cursor_count):
        oracle.assert_same_result(f"FETCH ALL c{index}", is_ordered=True)
    oracle.execute("COMMIT")
    oracle.assert_same_result("TABLE part")


@pytest.mark.parametrize(("key", "options"), PLACEMENTS)
def test_current_row_follows_the_rewrites(oracle, key, options):
    oracle.execute(TABLES.format(key=key, options=options, row_count=ROW_COUNT))
    oracle.execute("BEGIN; DECLARE parts CURSOR FOR TABLE part ORDER BY id FOR UPDATE")
    for statement in [
        "SELECT",
        f"SAVEPOINT attaching; {ATTACHMENT}",
        "ROLLBACK TO attaching; INSERT INTO part SELECT generate_series(101, 300), 1",
        ATTACHMENT,
        "SELECT",
        SECOND_ATTACHMENT,
        "SELECT",
    ]:
        oracle.assert_same_result("FETCH parts")
        oracle.execute(statement)
        oracle.assert_same_result("UPDATE part SET amount = 1 WHERE CURRENT OF parts RETURNING *")
    oracle.assert_same_result("FETCH parts")
    oracle.assert_same_result("DELETE FROM part WHERE CURRENT OF parts RETURNING *")
    oracle.execute("COMMIT")
    oracle.assert_same_result("TABLE part")


@pytest.mark.parametrize("source", ["part", "part_view"])
def test_cursor_that_returns_ctids_prevents_the_rewrite(connection, source):
    connection.execute(TABLES.format(key="", options="", row_count=ROW_COUNT))
    connection.execute(f"""BEGIN;
        CREATE VIEW part_view AS SELECT ctid AS item_pointer FROM part;
        DECLARE parts CURSOR FOR
            SELECT {"ctid" if source == "part" else "item_pointer"} FROM {source} FOR UPDATE""")
    with pytest.raises(psycopg.errors.ObjectInUse):
        connection.execute(ATTACHMENT)
