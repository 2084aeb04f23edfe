"""A statement that addresses rows by ctid has PostgreSQL's result, or fails."""

import psycopg
import pytest

from harness.cleanup import wait_for_cleanup

ROW_COUNT = 20_000
NEWEST_ROW = """SELECT id, amount FROM items
    WHERE ctid = (SELECT currtid2('items', row_address) FROM keyset)"""
KEYSET = """CREATE TABLE items (id int PRIMARY KEY, amount int);
    INSERT INTO items VALUES (1, 10), (2, 20);
    CREATE TABLE keyset USING heap AS SELECT ctid AS row_address FROM items WHERE id = 1"""
UPDATE = "UPDATE items SET amount = amount + 1 WHERE id = 1"


@pytest.mark.parametrize(
    "changes",
    [
        [UPDATE],
        [UPDATE, UPDATE],
        ["BEGIN", UPDATE],
        [UPDATE, "BEGIN", UPDATE, UPDATE],
        ["BEGIN", UPDATE, "ROLLBACK"],
        [UPDATE, "DELETE FROM items WHERE id = 1"],
        ["BEGIN", "DELETE FROM items WHERE id = 1"],
        ["UPDATE items SET amount = 0 WHERE id = 2"],
    ],
)
def test_currtid2_follows_updates(oracle, connect, changes):
    oracle.execute(KEYSET)
    # The snapshot keeps cleanup from removing the first version.
    connect().execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE items")
    for statement in changes:
        oracle.execute(statement)
    oracle.assert_same_result(NEWEST_ROW)


def test_currtid2_ignores_an_uncommitted_update(connection, connect):
    connection.execute(KEYSET)
    connect().execute(f"BEGIN; {UPDATE}")
    assert connection.execute(NEWEST_ROW).fetchall() == [(1, 10)]


def test_currtid2_does_not_miss_a_row_whose_old_version_is_removed(start_cluster):
    cluster = start_cluster(1)
    cluster.execute(KEYSET)
    cluster.execute("UPDATE items SET amount = amount + 1")
    wait_for_cleanup(cluster)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="newest version"):
        cluster.execute(NEWEST_ROW)


@pytest.fixture
def events(connection):
    connection.execute(
        f"""CREATE TABLE events AS
          SELECT id, md5(id::text) AS label FROM generate_series(1, {ROW_COUNT}) id"""
    )
    return connection


def count_blocks(connection):
    return connection.execute("SELECT pg_relation_size('events') / 8192").fetchone()[0]


@pytest.mark.parametrize(
    "condition",
    [
        "ctid >= '(0,0)' AND ctid < '({},0)'",
        "ctid BETWEEN '(0,0)' AND '({},65535)'",
        "'({},1)' > ctid AND id > 0",
        "ctid < (SELECT format('(%s,0)', {})::tid)",
    ],
)
@pytest.mark.parametrize("command", ["SELECT count(*) FROM events", "UPDATE events SET id = 0"])
def test_block_range_that_ends_at_the_size_is_refused(events, command, condition):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="ctid range"):
        events.execute(f"{command} WHERE {condition.format(count_blocks(events) + 1)}")


def test_each_block_range_of_a_correlated_subquery_is_checked(events):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="ctid range"):
        events.execute(
            f"""SELECT (SELECT count(*) FROM events WHERE ctid < format('(%s,0)', block)::tid)
            FROM unnest(ARRAY[1, {count_blocks(events) + 1}]) block"""
        )


@pytest.mark.parametrize("last_bound", ["", "AND ctid < '(4294967295,0)'"])
def test_block_ranges_with_an_open_end_have_all_rows(events, last_bound):
    conditions = ["ctid < '(2,0)'", f"ctid >= '(2,0)' {last_bound}"]
    counts = [events.execute(f"SELECT FROM events WHERE {each}").rowcount for each in conditions]
    assert sum(counts) == ROW_COUNT


def test_range_may_end_at_the_ctid_of_a_row(events):
    query = "SELECT FROM events WHERE ctid <= (SELECT max(ctid) FROM events)"
    assert events.execute(query).rowcount == ROW_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a scan's filters are checked")
def test_block_ranges_in_a_join_miss_no_row(events):
    try:
        rows = events.execute(
            f"""SELECT FROM events JOIN generate_series(0, {count_blocks(events)}, 100) block
            ON ctid >= format('(%s,0)', block)::tid AND ctid < format('(%s,0)', block + 100)::tid"""
        )
    except psycopg.errors.FeatureNotSupported:
        return
    assert rows.rowcount == ROW_COUNT
