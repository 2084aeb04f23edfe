"""No entry point of the extension runs a role's code with the privileges of another role."""

import pytest
from psycopg import errors

from harness import wait_until
from harness.derived_storage import get_storage_name
from harness.user_code import (
    EXPRESSION_PARTITIONS,
    TENANT_PASSWORD,
    create_tenant,
    list_other_callers,
)

DERIVED_TABLES = """
    CREATE INDEX events_copy ON events USING mpp_copy (store_id) INCLUDE (period, kind);
    CREATE INDEX visits_copy ON visits USING mpp_copy (kind);
    CREATE INDEX stores_copy ON stores USING mpp_copy (region)"""
SUPERUSER_VIEWS = """
    CREATE MATERIALIZED VIEW visit_counts WITH (mpp.incremental) AS
        SELECT kind, count(*) FROM tenant.visits GROUP BY 1;
    CREATE MATERIALIZED VIEW event_counts WITH (mpp.incremental) AS
        SELECT stores.region, max(id) FROM tenant.events JOIN tenant.stores USING (store_id)
        GROUP BY 1"""
RELATION_CALLS = """
    SELECT format('SELECT %s(%s::oid)', pg_proc.oid::regproc, pg_class.oid) FROM pg_proc, pg_class
    WHERE pronamespace = 'mpp'::regnamespace AND proargtypes = '2205'::oidvector
      AND (relnamespace = 'tenant'::regnamespace AND relname !~ '_2_[1-9]' OR relkind = 'm')"""


@pytest.fixture
def cluster(start_cluster):
    settings = {
        "mpp.view_advance_interval": "100ms",
        "mpp.history_retention": "1h",
        "mpp.history_interval": "1s",
    }
    cluster = start_cluster(2, settings)
    create_tenant(cluster)
    return cluster


@pytest.fixture
def tenant(cluster):
    return cluster.connect(user="tenant", password=TENANT_PASSWORD)


def wait_for_advances(cluster):
    query = """SELECT count(*) FROM mpp.incremental_views
               WHERE state = 'valid' AND pending_rows = 0"""
    wait_until(lambda: cluster.fetch_value(query) == 4)


def test_maintenance_and_monitoring_run_no_code_of_a_source(cluster, tenant):
    tenant.execute(DERIVED_TABLES)
    cluster.execute(SUPERUSER_VIEWS)
    # Each later session and worker loads the changed objects again.
    log_length = len(cluster.coordinator.read_log())
    tenant.execute(EXPRESSION_PARTITIONS)
    for statement in (
        "INSERT INTO visits SELECT id, id % 2 + 1, id % 3 FROM generate_series(1, 99) id",
        "UPDATE stores SET region = 7 WHERE store_id = 1; DELETE FROM events WHERE id > 4000",
        "TRUNCATE stores",
    ):
        tenant.execute(statement)
        wait_for_advances(cluster)
    views = "SELECT 'TABLE mpp.' || viewname FROM pg_views WHERE schemaname = 'mpp'"
    statements = [row[0] for row in cluster.execute(RELATION_CALLS) + cluster.execute(views)]
    assert len(statements) > 100
    for is_pushed_down in (True, False):
        session = cluster.connect(options=f"-c mpp.enable_query_pushdown={is_pushed_down}")
        for statement in [*statements, "REINDEX INDEX tenant.visits_copy"]:
            try:
                session.execute(statement)
            except (errors.WrongObjectType, errors.InvalidParameterValue):
                pass
            except (errors.FeatureNotSupported, errors.ObjectNotInPrerequisiteState):
                assert "visits_copy" in statement or "_view(" in statement
    assert "called by postgres" not in cluster.coordinator.read_log()[log_length:]
    assert not list_other_callers(cluster)


@pytest.mark.parametrize("is_pushed_down", [True, False])
def test_dump_runs_no_code_of_an_owner(cluster, tenant, is_pushed_down):
    tenant.execute(f"{DERIVED_TABLES}; {EXPRESSION_PARTITIONS}")
    tenant.execute("""CREATE MATERIALIZED VIEW kinds WITH (mpp.incremental) AS
                      SELECT region, sum(kind)::code FROM stores GROUP BY 1""")
    cluster.execute(f"""
        ALTER DATABASE postgres SET mpp.enable_query_pushdown = {is_pushed_down};
        ALTER DATABASE postgres SET constraint_exclusion = on; CREATE ROLE visitor""")
    assert "5000\t1\t0\t0\t[5000,5005)" in cluster.run_client("pg_dump").stdout
    assert not list_other_callers(cluster)
    with pytest.raises(errors.InsufficientPrivilege):
        cluster.execute("SET ROLE visitor; SELECT region FROM ONLY tenant.stores")


def test_analysis_of_a_copy_runs_no_code_of_a_column_type(cluster, tenant):
    tenant.execute(DERIVED_TABLES)
    storage_name = get_storage_name(cluster.connect(), "tenant.events_copy")
    cluster.execute(f"ANALYZE {storage_name}")
    query = f"SELECT attname FROM pg_stats WHERE tablename = '{storage_name.split('.')[1]}'"
    assert ("store_id",) in cluster.execute(query)
    assert not list_other_callers(cluster)


def test_advice_runs_no_code_of_an_author(cluster, tenant):
    tenant.execute(EXPRESSION_PARTITIONS)
    tenant.execute("""
        INSERT INTO visits SELECT id, 2, id % 3 FROM generate_series(1, 5000) id;
        CREATE FUNCTION check_value() RETURNS bool LANGUAGE plpgsql AS $$
        BEGIN
            IF session_user <> 'tenant' THEN RAISE serialization_failure; END IF;
            RETURN true;
        END $$;
        CREATE DOMAIN checked AS int CHECK (check_value());
        CREATE TABLE sales AS SELECT id, id % 100 AS store_id FROM generate_series(1, 50000) id;
        ANALYZE sales, stores""")
    for query in (
        "SELECT kind, count(*) FROM visits_2 GROUP BY 1",
        "SELECT count(*) FROM sales WHERE id = cardinality('{1}'::code[])",
        "SELECT count(*) FROM sales WHERE id = cardinality('{1}'::checked[])",
        "SELECT region, kind, count(*) FROM sales JOIN stores USING (store_id) GROUP BY 1, 2",
    ):
        tenant.execute(query)
    call_count = cluster.coordinator.read_log().count("called by")
    for is_pushed_down in (True, False):
        session = cluster.connect(options=f"-c mpp.enable_query_pushdown={is_pushed_down}")
        assert session.execute("SELECT FROM mpp.advise_views(1e9::bigint)").rowcount > 0
        assert session.execute("SELECT current_user").fetchall() == [("postgres",)]
    assert cluster.coordinator.read_log().count("called by") == call_count


def test_partition_statement_sends_no_value_of_another_source(cluster, tenant):
    cluster.execute("""
        CREATE TABLE accounts (id int PRIMARY KEY, number text);
        INSERT INTO accounts VALUES (2, 'hidden value');
        CREATE MATERIALIZED VIEW totals WITH (mpp.incremental) AS
            SELECT number::int, count(*) FROM tenant.visits JOIN accounts USING (id) GROUP BY 1""")
    messages = []
    tenant.add_notice_handler(lambda notice: messages.append(notice.message_primary))
    tenant.execute("CREATE TABLE visits_3 (LIKE visits); INSERT INTO visits_3 VALUES (2, 3, 1)")
    tenant.execute("SET client_min_messages = log")
    tenant.execute("ALTER TABLE visits ATTACH PARTITION visits_3 FOR VALUES IN (3)")
    assert "needs a build: invalid input syntax" in cluster.coordinator.read_log()
    assert "hidden value" not in str(messages)
