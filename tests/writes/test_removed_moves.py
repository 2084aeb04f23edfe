"""At READ COMMITTED, a concurrently deleted row is skipped, even if another row has moved."""

import random

import psycopg
import pytest

from harness.cleanup import wait_for_cleanup
from harness.shards import ROW_SHARD

ROW_COUNT = 300


@pytest.mark.parametrize(
    "updates", [["amount = 1"], ["id = id + 1000"], ["amount = 1", "id = id + 1000"]]
)
def test_lock_skips_a_deleted_row_after_the_move_of_another_row(start_cluster, updates):
    cluster = start_cluster(2)
    cluster.execute(
        "CREATE TABLE items (id int PRIMARY KEY, amount int);"
        f"INSERT INTO items SELECT id, 0 FROM generate_series(1, {ROW_COUNT}) id"
    )
    reader = cluster.connect()
    reader.execute("BEGIN; DECLARE locked_items CURSOR FOR SELECT id FROM items FOR UPDATE")

    cluster.execute("UPDATE items SET amount = 1 WHERE id = 2")
    cluster.execute("DELETE FROM items WHERE id <= 2")
    # The cursor's snapshot sees none of these rows.
    cluster.execute("INSERT INTO items SELECT id, 0 FROM generate_series(1001, 1200) id")
    for update in updates:
        cluster.execute(f"UPDATE items SET {update} WHERE id > 1000")
    wait_for_cleanup(cluster)

    rows = reader.execute("FETCH ALL FROM locked_items").fetchall()
    assert sorted(rows) == [(item_id,) for item_id in range(3, ROW_COUNT + 1)]


@pytest.mark.parametrize("seed", range(3))
def test_only_the_moved_rows_fail_after_cleanup(start_cluster, seed):
    cluster = start_cluster(2)
    generator = random.Random(seed)
    ids = range(1, 13)
    cluster.execute(
        "CREATE TABLE items (id int PRIMARY KEY, number int, amount int);"
        "INSERT INTO items SELECT id, id, 0 FROM generate_series(1, 12) id"
    )
    reader = cluster.connect(autocommit=False)
    for number in ids:
        reader.execute(
            f"DECLARE c{number} CURSOR FOR SELECT id FROM items WHERE number = {number} FOR UPDATE"
        )
    moved_numbers = set(generator.sample(ids, 6))
    for number in generator.sample(ids, len(ids)):
        row = f"WHERE number = {number}"
        for _ in range(generator.randrange(3)):
            cluster.execute(f"UPDATE items SET amount = amount + 1 {row}")
        old_shard = cluster.execute(f"SELECT {ROW_SHARD} FROM items {row}")
        while (
            number in moved_numbers
            and cluster.execute(f"SELECT {ROW_SHARD} FROM items {row}") == old_shard
        ):
            cluster.execute(f"UPDATE items SET id = id + 100 {row}")
        if number not in moved_numbers:
            cluster.execute(f"DELETE FROM items {row}")
    wait_for_cleanup(cluster)
    failed_numbers = set()
    for number in ids:
        try:
            with reader.transaction():
                assert reader.execute(f"FETCH ALL FROM c{number}").fetchall() == []
        except psycopg.errors.SerializationFailure:
            failed_numbers.add(number)
    assert failed_numbers == moved_numbers


def test_lock_skips_a_deleted_row_after_a_restart(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)")
    reader = cluster.connect(autocommit=False)
    reader.execute("DECLARE locked_items CURSOR FOR SELECT id FROM items FOR UPDATE")
    cluster.execute("DELETE FROM items")
    cluster.execute("INSERT INTO items SELECT generate_series(1001, 1200)")
    cluster.execute("UPDATE items SET id = id + 1000")
    wait_for_cleanup(cluster)
    # A vote makes the cleanup durable.
    cluster.execute("INSERT INTO items VALUES (0)")
    cluster.stop(cluster.data_nodes[0])
    cluster.start(cluster.data_nodes[0])
    assert reader.execute("FETCH ALL FROM locked_items").fetchall() == []
