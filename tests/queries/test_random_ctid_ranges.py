"""A walk over a table's blocks returns every row. It may fail only if its last range is closed."""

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
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="ctid range"):
            count_rows(starts[-1], block_count + rng.choice([0, 1, 1000]))
