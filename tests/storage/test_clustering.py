"""Compaction keeps and restores the order of mpp.order_by, and loses no concurrent change."""

import random

import pytest

from harness import wait_until
from harness.explain import count_row_groups

CREATE_TABLE = """CREATE TABLE facts (id integer PRIMARY KEY, day integer, amount integer)
    WITH (mpp.order_by = 'day', mpp.replicated, autovacuum_enabled = off)"""
TOTALS_QUERY = "SELECT day, count(*), sum(id) FROM facts GROUP BY day ORDER BY day"
DAY_QUERY = "SELECT sum(amount) FROM facts WHERE day = 500"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    """A segment is full at about 100,000 rows, and a replicated table has one shard."""
    return start_module_cluster(1, {"mpp.write_buffer": "4MB"})


@pytest.mark.parametrize(
    "day", ["id * 7 % 1000", "CASE id % 3 WHEN 0 THEN 7 WHEN 1 THEN id % 1000 END"]
)
def test_unordered_load_is_reclustered_under_updates(cluster, connect, day):
    row_count = 500_000
    connection = connect()
    connection.execute(CREATE_TABLE)
    connection.execute(
        f"INSERT INTO facts SELECT id, {day}, 0 FROM generate_series(1, {row_count}) id"
    )
    expected_totals = connection.execute(TOTALS_QUERY).fetchall()
    generator = random.Random(1)
    updated_ids = []

    def is_reclustered_after_update():
        updated_ids.append(generator.randint(1, row_count))
        connection.execute(f"UPDATE facts SET amount = amount + 1 WHERE id = {updated_ids[-1]}")
        return len(updated_ids) > 10 and count_row_groups(connection, DAY_QUERY)[0] <= 4

    wait_until(is_reclustered_after_update)
    cluster.stop()
    cluster.start()
    assert connect().execute(TOTALS_QUERY).fetchall() == expected_totals
    rows = connect().execute("SELECT id FROM facts, generate_series(1, amount) WHERE amount > 0")
    assert sorted(number for (number,) in rows) == sorted(updated_ids)


def test_corrections_between_batches_do_not_widen_all_segments(connection):
    connection.execute(CREATE_TABLE)
    generator = random.Random(1)
    for last_id in range(5000, 2_000_001, 5000):
        ids = ", ".join(map(str, generator.sample(range(1, last_id), 50)))
        connection.execute(f"""
            INSERT INTO facts SELECT id, id / 1000, 0
                FROM generate_series({last_id - 4999}, {last_id}) id;
            UPDATE facts SET amount = amount + 1 WHERE id IN ({ids})""")
    wait_until(lambda: count_row_groups(connection, DAY_QUERY)[0] <= 7)
    totals = connection.execute("SELECT count(*), count(DISTINCT id), sum(amount) FROM facts")
    assert totals.fetchone() == (2_000_000, 2_000_000, 20_000)
