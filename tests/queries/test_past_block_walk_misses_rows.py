"""A walk up to pg_relation_size under mpp.read_as_of returns all rows of the snapshot."""

import pytest

from harness.oracle import capture_outcome

ROW_COUNT = 100_000
CHANGES = {
    "control": ["DELETE FROM events WHERE id > 1000", "VACUUM events"],
    "vacuum_full": ["DELETE FROM events WHERE id > 1000", "VACUUM FULL events"],
    "reload": ["TRUNCATE events", "INSERT INTO events VALUES (1, 'a')"],
}


@pytest.mark.parametrize("change", CHANGES)
def test_block_walk_of_a_snapshot_misses_no_row(connection, change):
    connection.execute(f"""CREATE TABLE events AS
        SELECT id, md5(id::text) AS label FROM generate_series(1, {ROW_COUNT}) id""")
    connection.execute(f"SELECT mpp.create_snapshot('walk_{change}')")
    for statement in CHANGES[change]:
        connection.execute(statement)
    connection.execute(f"SET mpp.read_as_of = 'walk_{change}'")
    (block_count,) = connection.execute("SELECT pg_relation_size('events') / 8192").fetchone()
    outcome = capture_outcome(
        connection, f"SELECT count(*) FROM events WHERE ctid < '({block_count},0)'"
    )
    connection.execute("RESET mpp.read_as_of")
    connection.execute(f"SELECT mpp.drop_snapshot('walk_{change}')")
    assert outcome.rows == [(str(ROW_COUNT),)]
