"""A commit that fails while it waits for a data node does not advance a replication origin."""

import psycopg
import pytest

from harness import wait_until

SETTINGS = {
    "wal_level": "logical",
    "max_wal_senders": 10,
    "wal_retrieve_retry_interval": "100ms",
    "mpp.peer_timeout": "5min",
}


def test_failed_commit_keeps_the_progress_of_a_client_origin(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("CREATE TABLE events (id int); SELECT pg_replication_origin_create('loader')")
    loader = cluster.connect()
    loader.execute("SELECT pg_replication_origin_session_setup('loader')")
    loader.execute("BEGIN; INSERT INTO events VALUES (1)")
    loader.execute("SELECT pg_replication_origin_xact_setup('0/100', now()); COMMIT")
    loader.execute("BEGIN; INSERT INTO events VALUES (2)")
    cluster.data_nodes[0].kill()
    cluster.start()
    with pytest.raises(psycopg.OperationalError):
        loader.execute("SELECT pg_replication_origin_xact_setup('0/200', now()); COMMIT")
    assert cluster.execute("TABLE events") == [(1,)]
    progress = "SELECT pg_replication_origin_progress('loader', true)::text"
    assert cluster.fetch_value(progress) == "0/100"


# Without the temporary table, PostgreSQL's exit handler resets the origin before the abort.
@pytest.mark.parametrize(
    "trigger_statement",
    ["CREATE TEMP TABLE IF NOT EXISTS scratch (id int) USING heap", "NULL"],
    ids=["temporary_table", "control"],
)
def test_terminated_commit_of_a_subscription_is_repeated(start_cluster, trigger_statement):
    cluster = start_cluster(1, SETTINGS)
    cluster.execute("CREATE DATABASE source")
    publisher = cluster.connect(dbname="source", options="-c default_table_access_method=heap")
    publisher.execute("CREATE TABLE events (id int PRIMARY KEY)")
    publisher.execute("CREATE PUBLICATION p FOR ALL TABLES")
    publisher.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    cluster.execute(f"""
        CREATE TABLE events (id int PRIMARY KEY);
        CREATE FUNCTION prepare_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            {trigger_statement}; PERFORM pg_advisory_xact_lock(NEW.id); RETURN NEW; END $$;
        CREATE TRIGGER prepare_row BEFORE INSERT ON events
            FOR EACH ROW EXECUTE FUNCTION prepare_row();
        ALTER TABLE events ENABLE ALWAYS TRIGGER prepare_row""")
    source = cluster.get_connection_string(dbname="source", password=publisher.info.password)
    cluster.execute(
        f"CREATE SUBSCRIPTION s CONNECTION $${source}$$ PUBLICATION p"
        " WITH (create_slot = false, copy_data = false)"
    )
    publisher.execute("INSERT INTO events VALUES (1)")
    wait_until(lambda: cluster.execute("TABLE events"))
    observer = cluster.connect()
    observer.execute("SELECT pg_advisory_lock(2)")
    publisher.execute("INSERT INTO events VALUES (2)")
    worker = "SELECT pid FROM pg_stat_subscription JOIN pg_stat_activity USING (pid)"
    ((worker_pid,),) = wait_until(
        lambda: observer.execute(f"{worker} WHERE wait_event = 'advisory'").fetchall()
    )
    with cluster.data_nodes[0].pause():
        observer.execute("SELECT pg_advisory_unlock(2)")
        wait_until(
            lambda: observer.execute(f"{worker} WHERE wait_event_type = 'Extension'").fetchall()
        )
        observer.execute(f"SELECT pg_terminate_backend({worker_pid}, 60000)")
    publisher.execute("INSERT INTO events VALUES (3)")
    wait_until(lambda: cluster.execute("SELECT 1 FROM events WHERE id = 3"))
    assert cluster.execute("SELECT id FROM events ORDER BY id") == [(1,), (2,), (3,)]
