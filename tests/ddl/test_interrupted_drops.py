"""A drop that meets a lost data node leaks no rows, and blocks no work that needs no node."""

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background

STORED_BYTES = "SELECT sum(stored_bytes) FROM mpp.node_storage"
SESSION_COUNT = "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend'"
ROWS = "SELECT md5(n::text) FROM generate_series(1, 20000) n"


def wait_for_lost_node(cluster):
    wait_until(lambda: cluster.execute("SELECT 1 FROM mpp.nodes WHERE state <> 'up'"))


def test_drop_database_leak(start_cluster):
    cluster = start_cluster(2)
    cluster.execute("CREATE DATABASE staging")
    with cluster.connect(dbname="staging") as connection:
        connection.execute(f"CREATE TABLE items AS {ROWS}")
    # DROP DATABASE deletes the comment after it has written to the nodes.
    cluster.execute("COMMENT ON DATABASE staging IS 'text'")
    lock_holder = cluster.connect(autocommit=False)
    lock_holder.execute("LOCK pg_shdescription")
    drop = run_in_background(cluster.execute, "DROP DATABASE staging")
    wait_until(lambda: cluster.execute("SELECT 1 FROM pg_locks WHERE NOT granted"))
    cluster.data_nodes[1].kill()
    wait_for_lost_node(cluster)
    lock_holder.close()
    assert isinstance(drop.exception(), psycopg.Error)
    cluster.start()
    cluster.execute("DROP DATABASE staging")
    wait_until(lambda: not cluster.fetch_value(STORED_BYTES))


def test_temporary_orphan_blocks_heap(start_cluster):
    cluster = start_cluster(2, {"max_connections": 12, "autovacuum": "off"})
    sessions = [cluster.connect() for _ in range(4)]
    for session in sessions:
        session.execute(f"CREATE TEMP TABLE scratch AS {ROWS}")
    cluster.data_nodes[1].kill()
    wait_for_lost_node(cluster)
    cluster.close_connections()
    wait_until(lambda: cluster.fetch_value(SESSION_COUNT) == 1)
    # New sessions take the process slots in turn.
    for _ in range(30):
        cluster.execute("CREATE TEMP TABLE local_rows (id int) USING heap")
    cluster.start()

    monitor = cluster.connect()

    def is_storage_freed():
        cluster.execute("CREATE TEMP TABLE scratch (id int); DROP TABLE scratch")
        return not monitor.execute(STORED_BYTES).fetchone()[0]

    wait_until(is_storage_freed)


def test_autovacuum_keeps_an_orphan_during_an_outage(start_cluster):
    cluster = start_cluster(2, {"autovacuum_naptime": "1s", "log_autovacuum_min_duration": 0})
    session = cluster.connect()
    session.execute(f"CREATE TEMP TABLE scratch AS {ROWS}")
    monitor = cluster.connect()
    cluster.data_nodes[1].kill()
    wait_until(lambda: monitor.execute("SELECT FROM mpp.nodes WHERE state <> 'up'").rowcount)
    session.close()
    wait_until(lambda: "dropping orphan temp table" in cluster.coordinator.read_log())
    cluster.start()
    wait_until(lambda: not monitor.execute(STORED_BYTES).fetchone()[0])


@pytest.mark.parametrize("preparation", ["SELECT", "VACUUM FULL pg_class, pg_seclabel"])
def test_dropped_database_frees_an_orphaned_temporary_table(start_cluster, preparation):
    cluster = start_cluster(1, {"autovacuum": "off"})
    cluster.execute("CREATE DATABASE staging")
    session = cluster.connect(dbname="staging")
    session.execute(preparation)
    session.execute(f"CREATE TEMP TABLE scratch AS {ROWS}")
    cluster.coordinator.kill()
    cluster.start()
    survivor = cluster.connect()
    survivor.execute("CREATE TEMP TABLE notes AS SELECT 1 AS id")
    cluster.execute("DROP DATABASE staging")
    assert survivor.execute("TABLE notes").fetchall() == [(1,)]
    survivor.execute("DROP TABLE notes")
    wait_until(lambda: not cluster.fetch_value(STORED_BYTES))


def test_failed_drop_keeps_the_temporary_tables_of_a_database(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("CREATE DATABASE staging")
    session = cluster.connect(dbname="staging")
    session.execute(f"CREATE TEMP TABLE scratch AS {ROWS}; TRUNCATE scratch")
    session.execute(f"INSERT INTO scratch {ROWS}")
    with pytest.raises(psycopg.errors.ObjectInUse):
        cluster.execute("DROP DATABASE staging")
    assert session.execute("SELECT count(*) FROM scratch").fetchall() == [(20000,)]
    cluster.execute("DROP DATABASE staging (FORCE)")
    wait_until(lambda: not cluster.fetch_value(STORED_BYTES))


def test_database_without_its_catalog_can_be_dropped(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("CREATE DATABASE staging STRATEGY file_copy")
    oid = cluster.fetch_value("SELECT oid FROM pg_database WHERE datname = 'staging'")
    (cluster.coordinator.data_directory / f"base/{oid}/pg_filenode.map").unlink()
    cluster.execute("DROP DATABASE staging")
    assert "could not list the temporary tables" in cluster.coordinator.read_log()
