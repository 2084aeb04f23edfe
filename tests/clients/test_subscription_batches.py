"""A subscription applies batches of source transactions: exactly once, and never a part of one."""

import contextlib
import random
import re

import psycopg
import pytest

from harness import wait_until

PAYLOAD = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 150) AS n)"
COLUMNS = "id int NOT NULL, kind int NOT NULL, amount int, payload text"
# The publisher's and the subscribers' definition of each table.
TABLES = {
    "plain": (f"({COLUMNS}, PRIMARY KEY (id))",) * 2,
    "extended": (
        f"({COLUMNS}, PRIMARY KEY (id))",
        f"(note text DEFAULT 'new', {COLUMNS}, twice int GENERATED ALWAYS AS (2 * amount) STORED,"
        " PRIMARY KEY (id))",
    ),
    "partitioned": (
        f"({COLUMNS}, PRIMARY KEY (id, kind))",
        f"({COLUMNS}, PRIMARY KEY (id, kind)) PARTITION BY LIST (kind)",
    ),
    "two_keys": (f"({COLUMNS}, PRIMARY KEY (id), UNIQUE (amount))",) * 2,
    "numeric_key": ("(id numeric PRIMARY KEY, kind int, amount int, payload text)",) * 2,
    "full_identity": (f"({COLUMNS}, PRIMARY KEY (id))",) * 2,
    "keyless": (f"({COLUMNS})",) * 2,
    "local": (f"({COLUMNS}, PRIMARY KEY (id))", f"({COLUMNS}, PRIMARY KEY (id)) USING heap"),
}


@pytest.fixture
def cluster(start_cluster):
    settings = {
        "wal_level": "logical",
        "max_wal_senders": 10,
        "wal_retrieve_retry_interval": "100ms",
        "logical_decoding_work_mem": "64kB",
    }
    cluster = start_cluster(2, settings)
    cluster.execute("CREATE DATABASE source")
    return cluster


def connect_heap_database(cluster, name="source"):
    options = "-c default_table_access_method=heap -c synchronous_commit=off"
    return cluster.connect(dbname=name, options=options)


def create_subscription(cluster, subscriber, name="s", options="binary = false"):
    publisher = connect_heap_database(cluster)
    publisher.execute("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [name])
    source = cluster.get_connection_string(dbname="source", password=publisher.info.password)
    subscriber.execute(
        f"CREATE SUBSCRIPTION {name} CONNECTION $${source}$$ PUBLICATION p"
        f" WITH (create_slot = false, copy_data = false, enabled = false, {options})"
    )


def create_accounts(cluster, options="binary = false"):
    """Both sides get 100 accounts, and the subscription is disabled. Returns the publisher."""
    publisher = connect_heap_database(cluster)
    for connection in (publisher, cluster.connect()):
        connection.execute("""
            CREATE TABLE accounts (id int PRIMARY KEY, amount int);
            CREATE TABLE transfers (id int);
            INSERT INTO accounts SELECT generate_series(1, 100), 0""")
    publisher.execute("CREATE PUBLICATION p FOR ALL TABLES")
    create_subscription(cluster, cluster.connect(), options=options)
    return publisher


def commit_transfers(publisher, first_id, last_id):
    publisher.execute(f"""
        DO $$ BEGIN FOR n IN {first_id}..{last_id} LOOP
            UPDATE accounts SET amount = amount + n WHERE id = 1 + n % 7;
            INSERT INTO transfers VALUES (n);
            UPDATE accounts SET amount = amount - n WHERE id = 1 + n * 31 % 100;
            COMMIT;
        END LOOP; END $$""")


def count_transfers(cluster):
    return cluster.fetch_value("SELECT count(*) FROM transfers")


def assert_transfers_are_applied(cluster, publisher):
    expected_ids = publisher.execute("SELECT id FROM transfers ORDER BY id").fetchall()
    wait_until(lambda: count_transfers(cluster) >= len(expected_ids))
    assert cluster.execute("SELECT id FROM transfers ORDER BY id") == expected_ids
    query = "TABLE accounts ORDER BY id"
    assert cluster.execute(query) == publisher.execute(query).fetchall()


def generate_change(generator):
    table = generator.choice(list(TABLES))
    first_id, other_id = generator.randrange(40), generator.randrange(40)
    amount = generator.randrange(80)
    condition = f"id BETWEEN {first_id} AND {first_id + generator.choice([0, 0, 0, 1, 12])}"
    new_id = generator.choice([f"{other_id}", f"{other_id}.0"])
    payload = generator.choice(["NULL", "'short'", PAYLOAD])
    insertion = f"INSERT INTO {table} VALUES ({new_id}, {amount % 3}, {amount}, {payload})"
    return generator.choice(
        [
            *[insertion] * 5,
            f"UPDATE {table} SET amount = amount + {amount} WHERE {condition}",
            f"UPDATE {table} SET amount = {amount} WHERE id = {first_id}",
            f"UPDATE {table} SET payload = {payload} WHERE {condition}",
            f"UPDATE {table} SET kind = {amount % 3} WHERE {condition}",
            f"UPDATE {table} SET id = {new_id} WHERE id = {first_id}",
            f"DELETE FROM {table} WHERE id = {first_id}",
        ]
    )


@pytest.mark.parametrize(("seed", "is_binary", "max_change_count"), [(1, False, 4), (2, True, 900)])
def test_random_changes_have_the_result_of_a_heap(cluster, seed, is_binary, max_change_count):
    cluster.execute("CREATE DATABASE control")
    publisher = connect_heap_database(cluster)
    subscribers = {"s": cluster.connect(), "control": connect_heap_database(cluster, "control")}
    for name, (source_definition, definition) in TABLES.items():
        publisher.execute(f"CREATE TABLE {name} {source_definition}")
        publisher.execute(f"ALTER TABLE {name} ALTER payload SET STORAGE external")
        # The subscribers lack these rows.
        publisher.execute(f"INSERT INTO {name} SELECT n, 0, n FROM generate_series(1, 40, 9) AS n")
        subscribers["control"].execute(f"CREATE TABLE {name} {definition}")
        placement = "WITH (mpp.replicated)" if name == "two_keys" else ""
        subscribers["s"].execute(f"CREATE TABLE {name} {definition} {placement}")
    for connection in (publisher, *subscribers.values()):
        connection.execute("CREATE TABLE end_marker (id int)")
    publisher.execute("""
        ALTER TABLE full_identity REPLICA IDENTITY FULL;
        ALTER TABLE keyless REPLICA IDENTITY FULL;
        CREATE PUBLICATION p FOR ALL TABLES""")
    for name, subscriber in subscribers.items():
        subscriber.execute("""
            CREATE TABLE partition_0 PARTITION OF partitioned FOR VALUES IN (0);
            CREATE TABLE partition_1 (payload text, unused int, kind int NOT NULL, amount int,
                                      id int NOT NULL, PRIMARY KEY (id, kind));
            ALTER TABLE partition_1 DROP unused;
            ALTER TABLE partitioned ATTACH PARTITION partition_1 FOR VALUES IN (1, 2)""")
        create_subscription(cluster, subscriber, name, f"binary = {is_binary}")

    generator = random.Random(seed)
    remaining_count = 4000
    while remaining_count > 0:
        change_count = generator.randint(1, max_change_count)
        remaining_count -= change_count
        with publisher.transaction():
            for _ in range(change_count):
                with contextlib.suppress(psycopg.errors.UniqueViolation), publisher.transaction():
                    publisher.execute(generate_change(generator))
    publisher.execute("SET synchronous_commit = on; INSERT INTO end_marker VALUES (1)")
    for name, subscriber in subscribers.items():
        subscriber.execute(f"ALTER SUBSCRIPTION {name} ENABLE")
    wait_until(lambda: all(s.execute("TABLE end_marker").rowcount for s in subscribers.values()))

    for name in TABLES:
        query = f"SELECT t::text FROM {name} AS t ORDER BY 1"
        rows, expected_rows = (s.execute(query).fetchall() for s in subscribers.values())
        assert rows == expected_rows, name
    assert not re.search("smaller batches: (?!.*lock timeout)", cluster.coordinator.read_log())


def test_backlog_needs_few_commits(cluster):
    publisher = create_accounts(cluster)
    commit_transfers(publisher, 1, 5000)
    publisher.execute("SET synchronous_commit = on; UPDATE accounts SET amount = amount")
    first_xid = cluster.fetch_value("SELECT txid_current()")
    cluster.execute("ALTER SUBSCRIPTION s ENABLE")
    assert_transfers_are_applied(cluster, publisher)
    assert cluster.fetch_value("SELECT txid_current()") - first_xid < 2500


@pytest.mark.parametrize("fault", ["commit_before_decision", "commit_after_decision"])
def test_batch_is_applied_once_after_a_crash(cluster, fault):
    publisher = create_accounts(cluster)
    commit_transfers(publisher, 1, 3000)
    publisher.execute("SET synchronous_commit = on; UPDATE accounts SET amount = amount")
    cluster.execute("ALTER SUBSCRIPTION s ENABLE")
    for first_id in (3001, 4001):
        cluster.coordinator.arm_fault(fault, "pause")
        commit_transfers(connect_heap_database(cluster), first_id, first_id + 999)
        cluster.coordinator.wait_for_fault(fault)
        cluster.coordinator.kill()
        cluster.coordinator.disarm_fault(fault)
        cluster.start()
        assert cluster.fetch_value("SELECT sum(amount) FROM accounts") == 0
    assert_transfers_are_applied(cluster, connect_heap_database(cluster))


def test_readers_see_only_whole_transactions(cluster):
    publisher = create_accounts(cluster)
    cluster.execute("ALTER SUBSCRIPTION s ENABLE")
    query = """SELECT (SELECT sum(amount) FROM accounts), count(*) - coalesce(max(id), 0)
               FROM transfers"""
    for first_id in range(1, 4000, 100):
        commit_transfers(publisher, first_id, first_id + 99)
        if first_id % 1000 == 501:
            cluster.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_subscription")
        assert cluster.execute(query) == [(0, 0)]
    assert_transfers_are_applied(cluster, publisher)


@pytest.mark.parametrize(
    ("statement", "message"),
    [
        ("INSERT INTO accounts VALUES (101, 0)", "duplicate key"),
        ("INSERT INTO accounts SELECT generate_series(101, 200), 0", "duplicate key"),
        ("INSERT INTO accounts VALUES (-1, 0)", "violates check constraint"),
    ],
)
def test_error_stops_at_its_transaction_which_can_be_skipped(cluster, statement, message):
    publisher = create_accounts(cluster, "disable_on_error = true")
    cluster.execute("INSERT INTO accounts VALUES (101, 0); ALTER TABLE accounts ADD CHECK (id > 0)")
    commit_transfers(publisher, 1, 300)
    publisher.execute(f"INSERT INTO transfers VALUES (-1); {statement}")
    commit_transfers(publisher, 301, 600)
    cluster.execute("ALTER SUBSCRIPTION s ENABLE")
    wait_until(lambda: not cluster.fetch_value("SELECT subenabled FROM pg_subscription"))
    assert count_transfers(cluster) == 300
    pattern = f"ERROR:.*{message}(?s:.*?)finished at (\\w+/\\w+)"
    position = re.findall(pattern, cluster.coordinator.read_log())[0]
    cluster.execute(f"ALTER SUBSCRIPTION s SKIP (lsn = '{position}'); ALTER SUBSCRIPTION s ENABLE")
    wait_until(lambda: count_transfers(cluster) >= 600)
    assert cluster.execute("SELECT count(*), min(id) FROM transfers") == [(600, 1)]


def test_missing_column_is_reported_after_the_earlier_transactions(cluster):
    publisher = create_accounts(cluster)
    commit_transfers(publisher, 1, 50)
    cluster.execute("ALTER SUBSCRIPTION s ENABLE")
    wait_until(lambda: count_transfers(cluster) == 50)
    cluster.execute("ALTER TABLE transfers RENAME id TO other")
    commit_transfers(publisher, 51, 100)
    error = "ERROR:  logical replication target relation .* is missing replicated column"
    wait_until(lambda: re.search(error, cluster.coordinator.read_log()))
    assert "already open" not in cluster.coordinator.read_log()
    cluster.execute("ALTER TABLE transfers RENAME other TO id")
    assert_transfers_are_applied(cluster, publisher)


def test_waiting_worker_holds_no_lock_of_another_transaction(cluster):
    publisher = create_accounts(cluster)
    for account_id in range(1, 101):
        publisher.execute(f"UPDATE accounts SET amount = 1 WHERE id = {account_id}")
    session = cluster.connect(autocommit=False)
    session.execute("SELECT FROM accounts WHERE id = 50 FOR UPDATE")
    cluster.execute("ALTER SUBSCRIPTION s ENABLE")
    wait_until(lambda: cluster.fetch_value("SELECT sum(amount) FROM accounts") == 49)
    session.execute("SELECT FROM accounts FOR UPDATE")
    session.commit()
    wait_until(lambda: cluster.fetch_value("SELECT sum(amount) FROM accounts") == 100)


def test_trigger_sees_each_source_transaction(cluster):
    publisher = create_accounts(cluster)
    cluster.execute("""
        CREATE TABLE observations (xid bigint, transfer_id int, total int) USING heap;
        CREATE FUNCTION observe() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO public.observations
            SELECT txid_current(), NEW.id, sum(amount) FROM public.accounts;
            RETURN NULL;
        END $$;
        CREATE TRIGGER observe AFTER INSERT ON transfers FOR EACH ROW EXECUTE FUNCTION observe();
        ALTER TABLE transfers ENABLE REPLICA TRIGGER observe""")
    for number in range(1, 21):
        publisher.execute(f"""
            UPDATE accounts SET amount = amount + 1;
            INSERT INTO transfers VALUES ({number});
            UPDATE accounts SET amount = amount + 1""")
    cluster.execute("ALTER SUBSCRIPTION s ENABLE")
    assert_transfers_are_applied(cluster, publisher)
    query = (
        "SELECT count(DISTINCT xid), bool_and(total = 200 * transfer_id - 100) FROM observations"
    )
    assert cluster.execute(query) == [(20, True)]
