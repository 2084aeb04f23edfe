"""A view whose expression runs without end retains no versions, and blocks no other view."""

import pytest

from harness import wait_until

# The search takes many minutes for SLOW_ROWS.
SLOW_VIEW = """
    CREATE TABLE slow (id integer PRIMARY KEY, size integer, body text);
    INSERT INTO slow SELECT i, 0, '' FROM generate_series(1, 300) AS i;
    CREATE MATERIALIZED VIEW slow_matches WITH (mpp.incremental) AS SELECT count(*) FROM slow
        WHERE repeat(body, size) ~ 'a[ab]{250}[ab]{250}[ab]{250}[ab]{200}c'"""
SLOW_ROWS = """
    INSERT INTO slow SELECT -i, 20 + i % 40, i || body FROM generate_series(1, 1000) AS i,
        (SELECT translate(string_agg(md5(n::text), ''), '0123456789abcdef', 'aaaaaaaabbbbbbbb')
         FROM generate_series(1, 2000) AS n) AS letters (body)"""
BUSY_BUILDER_COUNT = """SELECT count(*) FROM pg_stat_activity
    WHERE backend_type = 'pg_mpp view builder' AND query ~ '^advance' AND state = 'active'
        AND xact_start < now() - interval '1 s'"""
SCHEDULER_COUNT = """SELECT count(*) FROM pg_stat_activity
    WHERE backend_type = 'pg_mpp view scheduler' AND datname = current_database()"""
# The builders of a whole cluster are blocked by this many tasks with max_worker_processes = 7.
WORKER_SLOT_COUNT = 2
SETTINGS = {"mpp.view_advance_interval": "100ms"}
# One limit is 100 times the duration of the previous advance.
TIMEOUT_SECONDS = 400


def create_slow_view(session):
    for statement in SLOW_VIEW.split(";"):
        session.execute(statement)


@pytest.mark.parametrize("is_changed_before", [False, True])
def test_endless_advance_obeys_the_retention_limit(start_cluster, is_changed_before):
    cluster = start_cluster(1, SETTINGS | {"mpp.view_retention_limit": "100kB"})
    session = cluster.connect()
    create_slow_view(session)
    rows = "SELECT i, md5(i::text) FROM generate_series(1, 50000) AS i"
    session.execute(f"CREATE TABLE other AS {rows}")
    session.execute("SELECT mpp.advance_view('slow_matches')")
    with session.transaction():
        session.execute(SLOW_ROWS)
        if is_changed_before:
            session.execute("DELETE FROM other")
    wait_until(lambda: cluster.fetch_value(BUSY_BUILDER_COUNT))
    session.execute("DELETE FROM other")
    last_error = "SELECT last_error FROM mpp.incremental_views WHERE state = 'invalid'"
    assert "view_retention_limit" in wait_until(
        lambda: cluster.fetch_value(f"SELECT ({last_error})"), TIMEOUT_SECONDS
    )


def test_endless_tasks_release_worker_slots(start_cluster):
    cluster = start_cluster(1, SETTINGS | {"max_worker_processes": 7})
    for index in range(WORKER_SLOT_COUNT):
        cluster.execute(f"CREATE DATABASE tenant{index}")
        tenant = cluster.connect(dbname=f"tenant{index}")
        create_slow_view(tenant)
        tenant.execute(SLOW_ROWS)
    wait_until(
        lambda: cluster.fetch_value(BUSY_BUILDER_COUNT) == WORKER_SLOT_COUNT, TIMEOUT_SECONDS
    )
    session = cluster.connect()
    session.execute("CREATE TABLE t (k integer)")
    session.execute("CREATE MATERIALIZED VIEW v WITH (mpp.incremental) AS SELECT count(*) FROM t")
    wait_until(lambda: cluster.fetch_value(SCHEDULER_COUNT), TIMEOUT_SECONDS)
