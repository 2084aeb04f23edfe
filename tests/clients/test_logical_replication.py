"""Subscriptions apply every change to distributed tables, and nothing decodes them as empty."""

import itertools
import random

import psycopg
import pytest

from harness import wait_until

database_numbers = itertools.count()

COLUMNS = "(id int NOT NULL, code text, amount numeric)"
FULL = "ALTER TABLE {0} REPLICA IDENTITY FULL"
# The statements that follow each table's CREATE TABLE, on both sides.
IDENTITIES = {
    "by_key": "ALTER TABLE {0} ADD PRIMARY KEY (id)",
    "by_index": "CREATE UNIQUE INDEX k ON {0} (id); ALTER TABLE {0} REPLICA IDENTITY USING INDEX k",
    "full_without_index": FULL,
    "full_with_key": FULL + "; ALTER TABLE {0} ADD PRIMARY KEY (id)",
    "full_with_btree": FULL + "; CREATE INDEX ON {0} (code, (id + 1), amount)",
    "full_with_hash": FULL + "; CREATE INDEX ON {0} USING hash (id)",
    "full_with_nullable_key": FULL + "; CREATE UNIQUE INDEX ON {0} (id, code)",
}
KEYLESS_TABLES = ["full_without_index", "full_with_btree", "full_with_hash"]
PARTITIONED = f"""
    CREATE TABLE parted {COLUMNS} PARTITION BY RANGE (id); ALTER TABLE parted ADD PRIMARY KEY (id);
    CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (100);
    CREATE TABLE high PARTITION OF parted DEFAULT"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(
        settings={"wal_level": "logical", "max_wal_senders": 10, "wal_retrieve_retry_interval": 50}
    )


@pytest.fixture
def create_database(cluster):
    def create_database():
        name = f"replication_{next(database_numbers)}"
        cluster.execute(f"CREATE DATABASE {name}")
        return cluster.connect(dbname=name)

    return create_database


def make_changes(generator, table):
    new_ids = itertools.count(100)
    for _ in range(25):
        condition = f"id % 11 = {generator.randrange(11)}"
        yield generator.choice(
            [
                f"UPDATE {table} SET amount = amount + 0.5 WHERE {condition}",
                f"UPDATE {table} SET code = nullif('x', code) WHERE {condition}",
                f"UPDATE {table} SET id = {next(new_ids)} WHERE id = {generator.randrange(40)}",
                f"DELETE FROM {table} WHERE ctid = (SELECT max(ctid) FROM {table})",
                f"INSERT INTO {table} VALUES ({next(new_ids)}, NULL, 1)",
            ]
        )


def test_subscription_applies_changes_with_every_replica_identity(cluster, create_database):
    publisher, subscriber = create_database(), create_database()
    publisher.execute("SET default_table_access_method = heap")
    for connection in (publisher, subscriber):
        for table, identity in IDENTITIES.items():
            connection.execute(f"CREATE TABLE {table} {COLUMNS}; {identity.format(table)}")
        connection.execute(f"{PARTITIONED}; CREATE TABLE marker (id int) USING heap")
    subscriber.execute(
        """ALTER TABLE full_with_key SET (mpp.replicated);
        ALTER TABLE by_index SET (mpp.replicated);
        CREATE UNIQUE INDEX ON by_index (abs(id));
        ALTER TABLE by_index ADD EXCLUDE USING gist (int4range(id, id + 1) WITH &&)"""
    )
    tables = [*IDENTITIES, "parted"]
    rows = "SELECT n, nullif(n % 3, 0)::text, n % 2 FROM generate_series(1, 40) n"
    for table in tables + KEYLESS_TABLES:
        publisher.execute(f"INSERT INTO {table} {rows}")
    publisher.execute("CREATE PUBLICATION p FOR ALL TABLES WITH (publish_via_partition_root)")
    publisher.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    source = cluster.get_connection_string(
        dbname=publisher.info.dbname, password=publisher.info.password
    )
    subscriber.execute(
        f"CREATE SUBSCRIPTION s CONNECTION $${source}$$ PUBLICATION p WITH (create_slot = false)"
    )
    errors = "SELECT FROM pg_stat_subscription_stats WHERE apply_error_count + sync_error_count > 0"

    def wait_for_subscriber(condition):
        query = f"SELECT ({condition}) OR EXISTS ({errors})"
        wait_until(lambda: subscriber.execute(query).fetchone()[0])
        assert subscriber.execute(errors).rowcount == 0

    wait_for_subscriber("SELECT bool_and(srsubstate IN ('r', 's')) FROM pg_subscription_rel")
    generator = random.Random(1)
    for table in tables:
        changes = make_changes(generator, table)
        while transaction := "; ".join(itertools.islice(changes, 5)):
            publisher.execute(transaction)
    publisher.execute("TRUNCATE by_index; INSERT INTO by_index TABLE by_key")
    publisher.execute("UPDATE by_index SET id = -id; INSERT INTO marker VALUES (1)")
    wait_for_subscriber("EXISTS (TABLE marker)")
    subscriber.execute("DROP SUBSCRIPTION s")
    for table in tables:
        query = f"TABLE {table} ORDER BY 1, 2, 3"
        assert subscriber.execute(query).fetchall() == publisher.execute(query).fetchall(), table


@pytest.mark.parametrize(
    ("published", "statement"),
    [
        ("TABLE notes", "CREATE PUBLICATION q FOR TABLE facts"),
        ("TABLE notes", "CREATE PUBLICATION q FOR ALL TABLES"),
        ("TABLE notes", "CREATE PUBLICATION q FOR TABLES IN SCHEMA public"),
        ("TABLE notes", "ALTER PUBLICATION p ADD TABLE facts"),
        ("TABLE notes", "ALTER PUBLICATION p SET TABLES IN SCHEMA public"),
        ("TABLE notes", "ALTER TABLE notes SET ACCESS METHOD mpp"),
        (
            "TABLE notes",
            "ALTER TABLE parent ATTACH PARTITION facts DEFAULT;"
            "ALTER PUBLICATION p ADD TABLE parent",
        ),
        ("TABLE parent", "CREATE TABLE child PARTITION OF parent DEFAULT"),
        ("TABLE parent", "ALTER TABLE parent ATTACH PARTITION facts DEFAULT"),
        ("TABLES IN SCHEMA other", "ALTER TABLE facts SET SCHEMA other"),
        ("TABLES IN SCHEMA other", "CREATE TABLE other.t AS SELECT 1 AS id"),
        (
            "TABLES IN SCHEMA other",
            "CREATE UNLOGGED TABLE other.t (id int); ALTER TABLE other.t SET LOGGED",
        ),
    ],
)
def test_publishing_a_distributed_table_is_refused(cluster, published, statement):
    with cluster.connect(autocommit=False) as connection:
        connection.execute(
            f"""CREATE SCHEMA other; CREATE TABLE facts (id int PRIMARY KEY);
            CREATE TABLE notes (id int) USING heap;
            CREATE TABLE parent (id int) PARTITION BY LIST (id);
            CREATE PUBLICATION p FOR {published}"""
        )
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="publication") as error:
            connection.execute(statement)
        assert "heap" in error.value.diag.message_hint
        connection.rollback()


def test_table_that_concurrent_statements_have_published_refuses_changes(cluster, create_database):
    connection = create_database()
    connection.execute("BEGIN; CREATE TABLE facts AS SELECT generate_series(1, 500) AS id")
    connection.execute(FULL.format("facts"))
    cluster.connect(dbname=connection.info.dbname).execute("CREATE PUBLICATION p FOR ALL TABLES")
    connection.execute("COMMIT")
    for statement in (
        "INSERT INTO facts VALUES (1)",
        "INSERT INTO facts TABLE facts",
        "DELETE FROM facts",
    ):
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="a publication includes"):
            connection.execute(statement)
    connection.execute("DROP PUBLICATION p")
    assert connection.execute("DELETE FROM facts").rowcount == 500


def test_plugin_without_publications_fails_at_distributed_changes(create_database):
    connection = create_database()
    connection.execute("CREATE TABLE facts (id int); CREATE TABLE notes (id int) USING heap")
    connection.execute("SELECT pg_create_logical_replication_slot('d', 'test_decoding')")
    changes = "SELECT data FROM pg_logical_slot_get_changes('d', NULL, NULL) WHERE data ~ '^table'"
    connection.execute("BEGIN; INSERT INTO facts VALUES (1); ROLLBACK")
    connection.execute("INSERT INTO notes VALUES (1)")
    assert connection.execute(changes).fetchall() == [
        ("table public.notes: INSERT: id[integer]:1",)
    ]
    connection.execute("INSERT INTO facts VALUES (1)")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="changed distributed tables"):
        connection.execute(changes)
    connection.execute("SELECT pg_drop_replication_slot('d')")


def test_amcheck_does_not_confirm_an_index_without_entries(create_database):
    connection = create_database()
    connection.execute("CREATE EXTENSION amcheck; CREATE TABLE facts (id int PRIMARY KEY)")
    connection.execute("INSERT INTO facts VALUES (1)")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="has no entries"):
        connection.execute("SELECT bt_index_check('facts_pkey', heapallindexed => true)")


def test_subscription_searches_an_index_on_a_domain_over_an_enum(cluster, create_database):
    publisher, subscriber = create_database(), create_database()
    publisher.execute("SET default_table_access_method = heap")
    for connection in (publisher, subscriber):
        connection.execute(f"""
            CREATE TYPE color AS ENUM ('red', 'blue');
            CREATE DOMAIN paint AS color;
            CREATE TABLE walls (paint paint);
            CREATE INDEX ON walls (paint);
            INSERT INTO walls VALUES ('red');
            {FULL.format("walls")}""")
    publisher.execute("CREATE PUBLICATION p FOR TABLE walls")
    publisher.execute("SELECT pg_create_logical_replication_slot('walls', 'pgoutput')")
    publisher.execute("UPDATE walls SET paint = 'blue'")
    source = cluster.get_connection_string(
        dbname=publisher.info.dbname, password=publisher.info.password
    )
    subscriber.execute(f"""
        CREATE SUBSCRIPTION walls CONNECTION $${source}$$ PUBLICATION p
        WITH (create_slot = false, copy_data = false, disable_on_error)""")
    is_applied = "SELECT paint::text = 'blue' FROM walls"
    query = f"SELECT ({is_applied}) OR NOT subenabled FROM pg_subscription WHERE subname = 'walls'"
    wait_until(lambda: subscriber.execute(query).fetchone()[0])
    subscriber.execute("DROP SUBSCRIPTION walls")
    assert subscriber.execute(is_applied).fetchone() == (True,)


def test_subscription_of_a_role_that_may_not_read_has_its_keys_checked(cluster, create_database):
    publisher, subscriber = create_database(), create_database()
    publisher.execute("""
        CREATE TABLE users (email text) USING heap; INSERT INTO users VALUES ('copied');
        CREATE PUBLICATION p FOR TABLE users""")
    publisher.execute("SELECT pg_create_logical_replication_slot('hidden', 'pgoutput')")
    source = cluster.get_connection_string(
        dbname=publisher.info.dbname, password=publisher.info.password
    )
    subscriber.execute(f"""
        CREATE FUNCTION make_key(input text) RETURNS text IMMUTABLE RETURN lower(input);
        CREATE TABLE users (email text) WITH (mpp.replicated);
        CREATE UNIQUE INDEX ON users (make_key(email));
        CREATE ROLE applier LOGIN IN ROLE pg_create_subscription; GRANT INSERT ON users TO applier;
        GRANT CREATE ON DATABASE {subscriber.info.dbname} TO applier; SET ROLE applier""")
    subscriber.execute(f"""
        CREATE SUBSCRIPTION hidden CONNECTION $${source}$$ PUBLICATION p
            WITH (create_slot = false, run_as_owner, disable_on_error)""")
    subscriber.execute("RESET ROLE")
    row_count = "SELECT count(*) FROM users"
    wait_until(lambda: subscriber.execute(row_count).fetchone() == (1,))
    publisher.execute("INSERT INTO users SELECT generate_series(1, 1000)")
    wait_until(lambda: subscriber.execute(row_count).fetchone() == (1001,))
    publisher.execute("INSERT INTO users VALUES ('a'), ('b'), ('c'), ('COPIED')")
    is_disabled = "SELECT NOT subenabled FROM pg_subscription WHERE subname = 'hidden'"
    wait_until(lambda: subscriber.execute(is_disabled).fetchone()[0])
    assert subscriber.execute(row_count).fetchone() == (1001,)
    subscriber.execute("DROP SUBSCRIPTION hidden")
