"""A block walk under mpp.read_as_of that spans a split returns all rows or raises 40001."""

import pytest

from harness.oracle import capture_outcome

ROW_COUNT = 100_000
CHANGES = {
    "truncate": ["TRUNCATE events"],
    "vacuum_full": ["DELETE FROM events WHERE id > 1000", "VACUUM FULL events"],
    "control": ["DELETE FROM events WHERE id > 1000", "VACUUM events"],
}


@pytest.mark.parametrize("change", CHANGES)
def test_walk_is_complete_or_refused(start_cluster, change):
    cluster = start_cluster(1, max_node_count=4)
    cluster.execute(f"CREATE TABLE events AS SELECT generate_series(1, {ROW_COUNT}) AS id")
    cluster.execute("SELECT mpp.create_snapshot('walk')")
    for statement in CHANGES[change]:
        cluster.execute(statement)
    with cluster.connect() as reader:
        reader.execute("SET mpp.read_as_of = 'walk'")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        (block_count,) = reader.execute("SELECT pg_relation_size('events') / 8192").fetchone()
        cluster.resize(4)
        query = f"SELECT count(*) FROM events WHERE ctid < '({block_count},0)'"
        outcome = capture_outcome(reader, query)
        reader.execute("ROLLBACK")
    assert outcome.sqlstate == "40001" or outcome.rows == [(str(ROW_COUNT),)], outcome.rows
