"""A fault that fails a transaction after its last write does not advance its replication origin."""

from contextlib import nullcontext, suppress

import psycopg
import pytest

from harness import wait_until


def start_second_transaction(cluster, constraint=""):
    loader = cluster.connect()
    loader.execute(f"""
        CREATE TABLE kinds (id int PRIMARY KEY); INSERT INTO kinds VALUES (1), (2);
        CREATE TABLE events (id int {constraint});
        SELECT pg_replication_origin_create('loader')""")
    loader.execute("SELECT pg_replication_origin_session_setup('loader')")
    loader.execute("BEGIN; INSERT INTO events VALUES (1)")
    commit_at_position(loader, "0/100")
    loader.execute("BEGIN; INSERT INTO events VALUES (2)")
    return loader


def commit_at_position(loader, position):
    with suppress(psycopg.OperationalError):
        loader.execute(f"SELECT pg_replication_origin_xact_setup('{position}', now())")
    with suppress(psycopg.OperationalError):
        loader.execute("COMMIT")


def assert_progress_matches_rows(cluster):
    progress = cluster.fetch_value("SELECT pg_replication_origin_progress('loader', true)::text")
    row_count = cluster.fetch_value("SELECT count(*) FROM events")
    assert (progress, row_count) in [("0/100", 1), ("0/200", 2)]


@pytest.mark.parametrize("is_paused", [True, False], ids=["paused", "control"])
def test_silent_standby_keeps_the_progress(start_cluster, is_paused):
    # With one data node, a silent standby cannot be detached.
    cluster = start_cluster(1)
    standby = cluster.add_standby()
    wait_until(lambda: cluster.fetch_value("SELECT state FROM mpp.standby") == "attached")
    loader = start_second_transaction(cluster)
    with standby.pause() if is_paused else nullcontext(), suppress(psycopg.OperationalError):
        loader.execute("SELECT pg_replication_origin_xact_setup('0/200', now())")
    loader.execute("COMMIT")
    assert_progress_matches_rows(cluster)


@pytest.mark.parametrize("mode", ["DEFERRED", "IMMEDIATE"], ids=["deferred", "control"])
def test_node_restart_before_a_deferred_foreign_key_keeps_the_progress(start_cluster, mode):
    cluster = start_cluster(1)
    loader = start_second_transaction(cluster, f"REFERENCES kinds DEFERRABLE INITIALLY {mode}")
    cluster.data_nodes[0].kill()
    cluster.start()
    commit_at_position(loader, "0/200")
    assert_progress_matches_rows(cluster)
