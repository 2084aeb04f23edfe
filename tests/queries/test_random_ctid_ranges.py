"""A walk over a table's blocks returns every row."""

import random

import psycopg
import pytest

ROW_COUNT = 30_000
SOURCES = [
    "(SELECT ctid AS address FROM events) rows",
    "(SELECT ctid::text::tid AS address FROM events OFFSET 0) rows",
    "(WITH copy AS MATERIALIZED (SELECT ctid FROM events) TABLE copy) rows (address)",
    "(SELECT max(ctid) AS address FROM events GROUP BY id) rows",
    "events, LATERAL (VALUES (events.ctid)) rows (address)",
    "(SELECT array_agg(ctid) AS list FROM events) lists, unnest(list) address",
]
LOWER_BOUNDS = [
    "address >= '({start},0)'",
    "'({start},0)' < address",
    "(address::text::point)[0] >= {start}",
]
UPPER_BOUNDS = [
    "address < '({end},0)'",
    "address < (SELECT format('(%s,1)', {end})::tid)",
    "address <= '({last},65535)'",
    "NOT address >= '({end},0)'",
    "address < ALL (ARRAY['({end},0)'::tid])",
    "(address, 0) < ('({end},0)', 0)",
    "(address::text::point)[0]::bigint <= {last}",
]


@pytest.mark.parametrize("seed", range(4))
def test_random_walk_over_blocks(connection, seed):
    rng = random.Random(seed)
    connection.execute(
        f"""CREATE TABLE events {"WITH (mpp.replicated)" * (seed % 2)} AS
        SELECT id, md5(id::text) AS label FROM generate_series(1, {ROW_COUNT}) id"""
    )
    (block_count,) = connection.execute("SELECT pg_relation_size('events') / 8192").fetchone()

    def count_rows(start, end):
        condition = rng.choice(LOWER_BOUNDS)
        if end is not None:
            condition += f" AND {rng.choice(UPPER_BOUNDS)}"
        condition = condition.format(start=start, end=end, last=end and end - 1)
        query = f"SELECT count(*) FROM {rng.choice(SOURCES)} WHERE {condition}"
        return connection.execute(query).fetchone()[0]

    for _ in range(5):
        starts = [0, *sorted(rng.sample(range(1, block_count), rng.randint(0, 3)))]
        assert sum(map(count_rows, starts, [*starts[1:], None])) == ROW_COUNT
        end = block_count + rng.choice([0, 1, 1000])
        assert sum(map(count_rows, starts, [*starts[1:], end])) == ROW_COUNT


CHANGES = [
    "INSERT INTO flags SELECT n % {key_count} FROM generate_series(1, {row_count}) n",
    "INSERT INTO flags VALUES (0), (1)",
    "UPDATE flags SET key = key",
    "UPDATE flags SET key = (key + 1) % {key_count}",
    "DELETE FROM flags WHERE ctid < (SELECT max(ctid) FROM flags)",
    "TRUNCATE flags",
    "ALTER TABLE flags ALTER key TYPE int USING key + 0",
]


def assert_size_covers_ctids(connection):
    (block_count,) = connection.execute("SELECT pg_relation_size('flags') / 8192").fetchone()
    ctids = connection.execute("SELECT ctid FROM flags").fetchall()
    assert len(set(ctids)) == len(ctids)
    assert all(int(ctid[1:].split(",")[0]) < block_count for (ctid,) in ctids)


@pytest.mark.parametrize(
    ("seed", "options"),
    [(0, ""), (1, "WITH (mpp.replicated)"), (2, "WITH (mpp.distributed_by = 'key')")],
)
def test_size_covers_the_ctids_after_random_changes(start_cluster, seed, options):
    """The rows take so few bytes that their ctids determine the size."""
    rng = random.Random(seed)
    cluster = start_cluster(2)
    connection = cluster.connect()
    connection.execute(f"CREATE TABLE flags (key int) {options}")
    for step in range(16):
        if step == 8:
            cluster.resize(3)
            assert_size_covers_ctids(connection)
        with connection.transaction(force_rollback=rng.random() < 0.2):
            for change in [CHANGES[0], rng.choice(CHANGES)]:
                values = {"key_count": rng.choice([1, 20]), "row_count": rng.choice([10, 5000])}
                connection.execute(change.format(**values))
                assert_size_covers_ctids(connection)
        if rng.random() < 0.5:
            connection.execute("VACUUM flags")
        assert_size_covers_ctids(connection)


def test_split_after_reading_the_size_fails_the_walk(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("CREATE TABLE flags AS SELECT true FROM generate_series(1, 20000)")
    reader = cluster.connect(autocommit=False)
    reader.execute("SELECT pg_relation_size('flags')")
    cluster.resize(2)
    reader.execute("SELECT pg_relation_size('flags'), count(*) FROM flags")
    with pytest.raises(psycopg.errors.SerializationFailure):
        reader.execute("SELECT FROM flags WHERE ctid < '(1000,0)'")
