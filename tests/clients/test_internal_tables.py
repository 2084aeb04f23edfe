"""No role but a superuser can read, write or imitate the extension's internal tables."""

import pytest
from psycopg import errors

from harness import wait_until
from harness.derived_storage import get_storage_name
from harness.privileges import PRIVILEGES_QUERY

PASSWORD = "password"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    settings = {
        "wal_level": "logical",
        "mpp.history_retention": "1h",
        "mpp.history_interval": "1s",
        "mpp.enable_view_maintenance": "off",
    }
    cluster = start_module_cluster(2, settings)
    cluster.execute(f"""
        CREATE ROLE loader LOGIN PASSWORD '{PASSWORD}'
            IN ROLE pg_write_all_data, pg_read_all_data, pg_create_subscription;
        CREATE TABLE sales AS SELECT generate_series(1, 1000) AS id;
        CREATE TABLE payroll AS SELECT 1 AS id""")
    cluster.execute("""
        CREATE MATERIALIZED VIEW totals WITH (mpp.incremental) AS SELECT count(*) FROM sales;
        GRANT ALL ON ALL TABLES IN SCHEMA mpp, pg_mpp_derived TO loader;
        GRANT CREATE ON DATABASE postgres TO loader""")
    cluster.execute("SELECT mpp.create_snapshot('close')")
    cluster.execute("DROP TABLE payroll")
    return cluster


def list_internal_tables(cluster):
    storage_name = get_storage_name(cluster.connect(), "totals")
    return ["mpp.derived_table_states", "mpp.retired_storages", storage_name]


def test_no_privilege_allows_a_read_or_a_write(cluster):
    loader = cluster.connect(user="loader", password=PASSWORD)
    for name in list_internal_tables(cluster):
        assert cluster.execute(f"TABLE {name}")
        assert loader.execute(f"TABLE {name}").fetchall() == []
        for statement in ("DELETE FROM {}", "INSERT INTO {} DEFAULT VALUES", "TRUNCATE {}"):
            with pytest.raises(errors.InsufficientPrivilege):
                loader.execute(statement.format(name))
    assert cluster.execute("TABLE totals") == [(1000,)]


@pytest.mark.parametrize("table_index", range(3))
@pytest.mark.parametrize("attribute", ["NOBYPASSRLS", "BYPASSRLS"])
def test_subscription_cannot_write(cluster, table_index, attribute):
    name = list_internal_tables(cluster)[table_index]
    database = f"source_{table_index}_{attribute.lower()}"
    column, column_type = cluster.execute(f"""
        SELECT attname, atttypid::regtype FROM pg_attribute
        WHERE attrelid = '{name}'::regclass AND attnum = 1""")[0]
    cluster.execute(f"CREATE DATABASE {database} TEMPLATE template0")
    publisher = cluster.connect(dbname=database)
    publisher.execute(f"""
        SET allow_system_table_mods = on; CREATE SCHEMA {name.split(".")[0]};
        CREATE TABLE {name} ({column} {column_type}) USING heap;
        CREATE PUBLICATION feed FOR TABLE {name}""")
    publisher.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    source = cluster.get_connection_string(dbname=database, password=publisher.info.password)
    cluster.execute(f"ALTER ROLE loader {attribute}")
    rows = cluster.execute(f"TABLE {name}")
    log_length = len(cluster.coordinator.read_log())
    cluster.connect(user="loader", password=PASSWORD).execute(f"""
        CREATE SUBSCRIPTION feed CONNECTION $${source}$$ PUBLICATION feed
        WITH (create_slot = false, copy_data = false, run_as_owner, disable_on_error)""")
    try:
        publisher.execute(f"INSERT INTO {name} VALUES (1)")
        wait_until(
            lambda: (
                not cluster.fetch_value("SELECT subenabled FROM pg_subscription")
                or cluster.execute(f"TABLE {name}") != rows
            )
        )
        assert cluster.execute(f"TABLE {name}") == rows
        log = cluster.coordinator.read_log()[log_length:]
        assert "permission denied" in log or "row-level security" in log
    finally:
        cluster.execute("ALTER ROLE loader NOBYPASSRLS")
        cluster.execute("DROP SUBSCRIPTION feed")


def test_schema_of_a_user_is_not_taken_for_that_of_the_extension(cluster):
    cluster.execute("CREATE DATABASE sandbox TEMPLATE template0 OWNER loader")
    owner = cluster.connect(user="loader", password=PASSWORD, dbname="sandbox")
    owner.execute("""
        CREATE SCHEMA mpp; CREATE TABLE notes (id int) USING heap;
        CREATE VIEW mpp.derived_table_states AS SELECT 1 AS id;
        CREATE VIEW mpp.retired_storages AS SELECT 1 AS id""")
    owner.execute("TRUNCATE notes; CREATE TABLE mpp.notes (id int) USING heap")
    owner.execute("INSERT INTO mpp.notes VALUES (1); TRUNCATE mpp.notes")
    # The history workers of all databases start together.
    query = "SELECT count(*) FROM mpp.automatic_snapshots"
    snapshot_count = cluster.fetch_value(query)
    wait_until(lambda: cluster.fetch_value(query) >= snapshot_count + 2)
    assert owner.execute("TABLE mpp.retired_storages").fetchall() == [(1,)]


def test_default_privileges_do_not_apply_to_the_extension(cluster):
    cluster.execute("CREATE DATABASE defaults TEMPLATE template0")
    session = cluster.connect(dbname="defaults")
    for kind in ("TABLES", "FUNCTIONS", "SCHEMAS"):
        session.execute(f"ALTER DEFAULT PRIVILEGES GRANT ALL ON {kind} TO loader WITH GRANT OPTION")
    session.execute("""
        ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC;
        ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
        CREATE EXTENSION pg_mpp""")
    with cluster.connect(dbname="template1") as template:
        expected_rows = template.execute(PRIVILEGES_QUERY).fetchall()
    assert session.execute(PRIVILEGES_QUERY).fetchall() == expected_rows
    assert "mpp." not in cluster.run_client("pg_dump", "defaults").stdout
