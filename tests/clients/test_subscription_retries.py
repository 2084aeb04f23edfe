"""A subscription applies a transaction again if its first attempt fails in a deferred trigger."""

import pytest

from harness import wait_until

# PostgreSQL's heap is the control.
pytestmark = pytest.mark.parametrize("access_method", ["mpp", "heap"])


@pytest.fixture
def cluster(start_cluster, access_method):
    settings = {
        "wal_level": "logical",
        "max_wal_senders": 10,
        "wal_retrieve_retry_interval": "100ms",
    }
    cluster = start_cluster(2, settings)
    cluster.execute("CREATE DATABASE source")
    publisher = connect_publisher(cluster)
    publisher.execute("CREATE TABLE events (id int PRIMARY KEY)")
    publisher.execute("CREATE PUBLICATION p FOR ALL TABLES")
    publisher.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    cluster.execute(f"""
        CREATE TABLE events (id int PRIMARY KEY) USING {access_method};
        CREATE TABLE totals (id int PRIMARY KEY, amount int) USING {access_method};
        INSERT INTO totals SELECT generate_series(1, 500), 0;
        ANALYZE totals;
        CREATE FUNCTION update_totals() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN UPDATE public.totals SET amount = amount + 1; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER update_totals AFTER INSERT ON events INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION update_totals();
        ALTER TABLE events ENABLE ALWAYS TRIGGER update_totals""")
    source = cluster.get_connection_string(dbname="source", password=publisher.info.password)
    cluster.execute(
        f"CREATE SUBSCRIPTION s CONNECTION $${source}$$ PUBLICATION p"
        " WITH (create_slot = false, copy_data = false)"
    )
    return cluster


def connect_publisher(cluster):
    return cluster.connect(dbname="source", options="-c default_table_access_method=heap")


def assert_first_event_is_applied(cluster):
    connect_publisher(cluster).execute("INSERT INTO events VALUES (2)")
    wait_until(lambda: cluster.execute("SELECT 1 FROM events WHERE id = 2"))
    assert cluster.execute("SELECT id FROM events ORDER BY id") == [(1,), (2,)]
    assert cluster.execute("SELECT DISTINCT amount FROM totals") == [(2,)]


def test_transaction_is_applied_after_an_error_of_a_deferred_trigger(cluster):
    cluster.execute("ALTER TABLE totals ADD CONSTRAINT is_zero CHECK (amount = 0)")
    connect_publisher(cluster).execute("INSERT INTO events VALUES (1)")
    wait_until(lambda: "violates check constraint" in cluster.coordinator.read_log())
    cluster.execute("ALTER TABLE totals DROP CONSTRAINT is_zero")
    assert_first_event_is_applied(cluster)


def test_transaction_is_applied_after_a_restart_during_a_lock_wait(cluster):
    cluster.connect(autocommit=False).execute("UPDATE totals SET amount = amount WHERE id = 2")
    connect_publisher(cluster).execute("INSERT INTO events VALUES (1)")
    waiting_worker = (
        "SELECT 1 FROM pg_stat_subscription JOIN pg_stat_activity USING (pid)"
        " WHERE wait_event = 'transactionid'"
    )
    wait_until(lambda: cluster.execute(waiting_worker))
    cluster.restart()
    assert_first_event_is_applied(cluster)
