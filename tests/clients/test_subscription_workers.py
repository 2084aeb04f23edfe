"""Replication workers and WAL senders neither stall, nor hold back or lose row versions."""

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background
from harness.subscriptions import block_event_inserts

ROW_COUNT = 1000


@pytest.fixture
def cluster(start_cluster):
    settings = {
        "wal_level": "logical",
        "max_wal_senders": 10,
        "logical_decoding_work_mem": "64kB",
        "max_prepared_transactions": 5,
    }
    cluster = start_cluster(2, settings)
    cluster.execute("CREATE DATABASE source")
    cluster.execute(
        f"CREATE TABLE accounts AS SELECT generate_series(1, {ROW_COUNT}) AS id, 0 AS amount"
    )
    return cluster


def connect_publisher(cluster):
    return cluster.connect(dbname="source", options="-c default_table_access_method=heap")


def create_subscription(cluster, options="enabled = true"):
    publisher = connect_publisher(cluster)
    publisher.execute("CREATE PUBLICATION p FOR ALL TABLES")
    publisher.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    source = cluster.get_connection_string(dbname="source", password=publisher.info.password)
    cluster.execute(
        f"CREATE SUBSCRIPTION s CONNECTION $${source}$$ PUBLICATION p"
        f" WITH (create_slot = false, {options})"
    )


def update_and_clean(cluster):
    """Replaces every row several times, and waits until at most one old version of each remains."""
    for _ in range(5):
        cluster.execute("UPDATE accounts SET amount = amount + 1")

    def is_cleaned():
        cluster.execute("VACUUM accounts")
        query = "SELECT sum(dead_row_count) FROM mpp.get_node_sizes('accounts')"
        return cluster.fetch_value(query) <= ROW_COUNT

    wait_until(is_cleaned)


def start_blocked_copy(cluster, options="enabled = true"):
    """Subscribes to `events`, whose initial copy then waits until the returned session ends."""
    connect_publisher(cluster).execute("CREATE TABLE events AS SELECT 1 AS id")
    lock_holder = block_event_inserts(cluster)
    create_subscription(cluster, options)
    wait_until(lambda: cluster.execute("SELECT 1 FROM pg_locks WHERE objid = 1 AND NOT granted"))
    return lock_holder


def test_initial_copy_blocks_cleanup(cluster):
    cluster.execute("CREATE TABLE events (id int)")
    lock_holder = start_blocked_copy(cluster)
    update_and_clean(cluster)
    lock_holder.close()
    wait_until(lambda: cluster.execute("TABLE events") == [(1,)])


def test_restarted_worker_confirms_no_commit_that_the_nodes_lack(start_cluster):
    settings = {"wal_level": "logical", "max_wal_senders": 10, "mpp.peer_timeout": "3s"}
    cluster = start_cluster(1, {**settings, "wal_retrieve_retry_interval": "100ms"})
    cluster.execute("CREATE DATABASE source")
    publisher = connect_publisher(cluster)
    publisher.execute("CREATE TABLE events (id int)")
    cluster.execute("CREATE TABLE events (id int)")
    create_subscription(cluster, "copy_data = false")
    cluster.coordinator.arm_fault("commit_after_decision", "pause")
    publisher.execute("INSERT INTO events VALUES (1)")
    cluster.coordinator.wait_for_fault("commit_after_decision")
    cluster.data_nodes[0].kill()
    wait_until(lambda: cluster.fetch_value("SELECT state FROM mpp.nodes") == "down")
    position = cluster.fetch_value("SELECT remote_lsn FROM pg_replication_origin_status")
    cluster.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_subscription")
    cluster.coordinator.disarm_fault("commit_after_decision")
    confirmation = f"SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{position}'"
    refusal = "ERROR:  a commit needs half of the data nodes"
    wait_until(lambda: refusal in cluster.coordinator.read_log() or cluster.execute(confirmation))
    assert not cluster.execute(confirmation)
    cluster.start()
    wait_until(lambda: cluster.execute(confirmation))
    assert cluster.execute("TABLE events") == [(1,)]


def test_slot_snapshot_too_old(cluster):
    exporter = cluster.connect(replication="database")
    result = exporter.pgconn.exec_(
        b"CREATE_REPLICATION_SLOT s LOGICAL pgoutput (SNAPSHOT 'export')"
    )
    update_and_clean(cluster)
    importer = cluster.connect()
    importer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    importer.execute(f"SET TRANSACTION SNAPSHOT '{result.get_value(0, 2).decode()}'")
    assert importer.execute("SELECT count(*), sum(amount) FROM accounts").fetchone() == (
        ROW_COUNT,
        0,
    )


def test_parallel_apply_deadlock_loop(cluster):
    first, second = connect_publisher(cluster), connect_publisher(cluster)
    first.execute("CREATE TABLE customers (email text)")
    cluster.execute("CREATE TABLE customers (email text) WITH (mpp.replicated)")
    cluster.execute("CREATE UNIQUE INDEX ON customers (lower(email))")
    create_subscription(cluster)
    wait_until(
        lambda: cluster.fetch_value("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel")
    )
    # The leader starts parallel workers only after it has seen that all tables are ready.
    second.execute("INSERT INTO customers VALUES ('first')")
    wait_until(lambda: cluster.execute("TABLE customers"))
    first.execute("BEGIN; INSERT INTO customers SELECT generate_series(1, 3000)")
    second.execute("INSERT INTO customers VALUES ('other')")
    first.execute("COMMIT")
    wait_until(lambda: cluster.fetch_value("SELECT count(*) FROM customers") == 3002)
    # Whether such a worker deadlocks depends on when it starts.
    assert cluster.execute("SELECT worker_type FROM pg_stat_subscription") == [("apply",)]


def test_two_phase_subscription_is_refused(cluster):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="two_phase"):
        create_subscription(cluster, "two_phase = true")
    assert cluster.execute("TABLE pg_subscription") == []


def test_older_two_phase_subscription_gets_no_distributed_table(cluster):
    cluster.execute("DROP TABLE accounts")
    publisher = connect_publisher(cluster)
    publisher.execute("CREATE TABLE notes (id int)")
    cluster.execute("CREATE TABLE notes (id int) PARTITION BY LIST (id) USING heap")
    cluster.execute("CREATE TABLE first_notes PARTITION OF notes FOR VALUES IN (1)")
    # The files of the dropped table stay until the next checkpoint.
    cluster.execute("CHECKPOINT")
    # On one server, the slot of an initial copy would wait for DDL that waits for the copy's lock.
    create_subscription(cluster, "two_phase = true, copy_data = false")
    publisher.execute("CREATE TABLE events (id int)")
    cluster.execute("CREATE TABLE events (id int)")
    for statement in (
        "ALTER SUBSCRIPTION s REFRESH PUBLICATION WITH (copy_data = false)",
        "ALTER TABLE first_notes SET ACCESS METHOD mpp",
        "ALTER TABLE notes ATTACH PARTITION events FOR VALUES IN (2)",
        "CREATE TABLE other_notes PARTITION OF notes DEFAULT USING mpp",
    ):
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="two_phase"):
            cluster.execute(statement)
    publisher.execute("BEGIN; INSERT INTO notes VALUES (1); PREPARE TRANSACTION 'x'")
    publisher.execute("COMMIT PREPARED 'x'")
    wait_until(lambda: cluster.execute("TABLE notes") == [(1,)])


def test_two_phase_subscription_gets_no_distributed_table_during_its_initial_copy(cluster):
    cluster.execute("""DROP TABLE accounts;
        CREATE TABLE events (id int) PARTITION BY LIST (id) USING heap;
        CREATE TABLE first_events PARTITION OF events FOR VALUES IN (1)""")
    cluster.execute("CHECKPOINT")
    lock_holder = start_blocked_copy(cluster, "two_phase = true")
    publisher = connect_publisher(cluster)
    publisher.execute("CREATE TABLE notes (id int)")
    cluster.execute("CREATE TABLE notes (id int)")
    assert cluster.fetch_value("SELECT subtwophasestate FROM pg_subscription") == "p"
    for statement in (
        "ALTER SUBSCRIPTION s REFRESH PUBLICATION",
        "ALTER TABLE events ATTACH PARTITION notes FOR VALUES IN (2)",
    ):
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="two_phase"):
            cluster.execute(statement)
    conversion = run_in_background(
        cluster.execute, "ALTER TABLE first_events SET ACCESS METHOD mpp"
    )
    query = "SELECT 1 FROM pg_locks WHERE relation = 'first_events'::regclass AND NOT granted"
    wait_until(lambda: cluster.execute(query))
    lock_holder.close()
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="two_phase"):
        conversion.result()
    wait_until(lambda: cluster.fetch_value("SELECT subtwophasestate FROM pg_subscription") == "e")
    publisher.execute("BEGIN; INSERT INTO events VALUES (1); PREPARE TRANSACTION 'x'")
    publisher.execute("COMMIT PREPARED 'x'")
    wait_until(lambda: cluster.execute("TABLE events") == [(1,), (1,)])


@pytest.mark.xfail(
    strict=True,
    raises=psycopg.errors.FeatureNotSupported,
    reason="a transaction that writes a distributed table cannot be prepared",
)
def test_two_phase_subscription_stalls(cluster):
    publisher = connect_publisher(cluster)
    publisher.execute("CREATE TABLE accounts (id int, amount int)")
    create_subscription(cluster, "two_phase = true")
    publisher.execute("BEGIN; INSERT INTO accounts VALUES (0, 1); PREPARE TRANSACTION 'x'")
    publisher.execute("COMMIT PREPARED 'x'")
    wait_until(lambda: cluster.fetch_value("SELECT sum(amount) FROM accounts") == 1)


def test_apply_worker_locks_a_checked_table_before_its_row(cluster):
    table = "CREATE TABLE customers (id int PRIMARY KEY, email text, tier int)"
    publisher = connect_publisher(cluster)
    publisher.execute(f"{table}; INSERT INTO customers VALUES (1, 'a', 0), (2, 'b', 0)")
    cluster.execute(f"{table} WITH (mpp.replicated)")
    cluster.execute("CREATE UNIQUE INDEX ON customers (lower(email))")
    create_subscription(cluster, "disable_on_error")
    state = "SELECT srsubstate FROM pg_subscription_rel WHERE srrelid = 'customers'::regclass"
    wait_until(lambda: cluster.fetch_value(state) == "r")

    client = cluster.connect()
    client.execute("BEGIN; UPDATE customers SET tier = 1 WHERE id = 1")
    publisher.execute("UPDATE customers SET email = 'new' WHERE id = 2")
    wait_until(lambda: cluster.execute("SELECT 1 FROM pg_locks WHERE NOT granted"))
    client.execute("UPDATE customers SET tier = 1 WHERE id = 2; COMMIT")
    wait_until(lambda: cluster.fetch_value("SELECT email FROM customers WHERE id = 2") == "new")
