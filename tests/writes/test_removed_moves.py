"""At READ COMMITTED, a concurrently deleted row is skipped, even if another row has moved."""

import psycopg
import pytest

from harness.cleanup import wait_for_cleanup

ROW_COUNT = 300


@pytest.mark.parametrize(
    "is_other_row_moved",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True,
                raises=psycopg.errors.SerializationFailure,
                reason="cleanup remembers only that some row of the shard has moved",
            ),
        ),
    ],
)
def test_lock_skips_a_deleted_row_after_the_move_of_another_row(start_cluster, is_other_row_moved):
    cluster = start_cluster(2)
    cluster.execute(
        "CREATE TABLE items (id int PRIMARY KEY, amount int);"
        f"INSERT INTO items SELECT id, 0 FROM generate_series(1, {ROW_COUNT}) id"
    )
    reader = cluster.connect()
    reader.execute("BEGIN; DECLARE locked_items CURSOR FOR SELECT id FROM items FOR UPDATE")

    cluster.execute("DELETE FROM items WHERE id = 1")
    # The cursor's snapshot sees none of these rows.
    cluster.execute("INSERT INTO items SELECT id, 0 FROM generate_series(1001, 1200) id")
    column = "id" if is_other_row_moved else "amount"
    cluster.execute(f"UPDATE items SET {column} = {column} + 1000 WHERE id > 1000")
    wait_for_cleanup(cluster)

    rows = reader.execute("FETCH ALL FROM locked_items").fetchall()
    assert sorted(rows) == [(item_id,) for item_id in range(2, ROW_COUNT + 1)]
