"""Tables of the role `tenant` that call its function wherever PostgreSQL accepts an expression."""

import re

from harness.cluster import Cluster

TENANT_PASSWORD = "password"
# PostgreSQL calls the IMMUTABLE function whenever it simplifies an expression that contains it.
TENANT_SCHEMA = """
    CREATE FUNCTION record_call() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
    BEGIN
        RAISE LOG 'called by % in %', current_user,
            (SELECT backend_type FROM pg_stat_activity WHERE pid = pg_backend_pid());
        RETURN 0;
    END $$;
    CREATE FUNCTION subtract(high int, low int) RETURNS float8 LANGUAGE plpgsql IMMUTABLE
        AS $$ BEGIN EXECUTE 'SELECT tenant.record_call()'; RETURN high - low; END $$;
    CREATE TYPE slot AS RANGE (subtype = int, subtype_diff = subtract);
    CREATE DOMAIN code AS int CHECK (VALUE >= record_call());
    CREATE TABLE events (id int, region int, kind code, store_id int, period slot,
                         CHECK (id >= record_call()), PRIMARY KEY (id, region))
        PARTITION BY LIST (region) WITH (mpp.distributed_by = 'id');
    CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
    CREATE TABLE visits (id int, region int, kind int) PARTITION BY LIST (region)
        WITH (mpp.distributed_by = 'id');
    CREATE TABLE visits_1 PARTITION OF visits FOR VALUES IN (1);
    CREATE TABLE stores (store_id int PRIMARY KEY, region int, kind int,
                         rank int GENERATED ALWAYS AS (kind + record_call()) STORED);
    CREATE INDEX ON stores ((region + record_call())) WHERE kind > record_call();
    CREATE STATISTICS ON (kind + record_call()), region FROM stores;
    CREATE UNLOGGED TABLE staging (id serial, amount int);
    CREATE INDEX ON staging ((amount + record_call()));
    INSERT INTO staging VALUES (7, 1);
    INSERT INTO stores SELECT id, id % 3, id % 5 FROM generate_series(0, 99) id;
    INSERT INTO events SELECT id, 1, id % 5, id % 100, slot(id, id + 5)
        FROM generate_series(1, 5000) id"""
EXPRESSION_PARTITIONS = """
    CREATE TABLE visits_2 PARTITION OF visits FOR VALUES IN (2)
        PARTITION BY HASH ((id + record_call()));
""" + "".join(
    f"""CREATE TABLE visits_2_{index} PARTITION OF visits_2
        FOR VALUES WITH (MODULUS 20, REMAINDER {index});"""
    for index in range(20)
)


def create_tenant(cluster: Cluster) -> None:
    cluster.execute(f"""
        CREATE ROLE tenant LOGIN PASSWORD '{TENANT_PASSWORD}';
        CREATE SCHEMA AUTHORIZATION tenant; GRANT USAGE ON SCHEMA tenant TO PUBLIC""")
    with cluster.connect(user="tenant", password=TENANT_PASSWORD) as session:
        session.execute(TENANT_SCHEMA)


def list_other_callers(cluster: Cluster) -> set[str]:
    """Returns the roles and processes, other than `tenant`, that have called its function."""
    callers = set(re.findall(r"LOG:  called by (.*)", cluster.coordinator.read_log()))
    assert "tenant in client backend" in callers
    return {caller for caller in callers if not caller.startswith("tenant ")}
