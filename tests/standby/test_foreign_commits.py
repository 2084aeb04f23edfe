"""A COMMIT that waits for a foreign server can be cancelled, also beside a standby."""

from concurrent.futures import wait

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background


@pytest.mark.parametrize("has_standby", [True, False], ids=["standby", "control"])
def test_cancel_ends_the_wait_for_a_foreign_commit(start_cluster, has_standby):
    cluster = start_cluster(3)
    if has_standby:
        cluster.add_standby()
        wait_until(lambda: cluster.fetch_value("SELECT state FROM mpp.standby") == "attached")
    cluster.execute("CREATE DATABASE remote")
    remote = cluster.connect(dbname="remote", options="-c default_table_access_method=heap")
    remote.execute("CREATE TABLE queue (id int UNIQUE DEFERRABLE INITIALLY DEFERRED)")
    writer = cluster.connect()
    writer.execute(f"""
        CREATE EXTENSION postgres_fdw;
        CREATE SERVER remote FOREIGN DATA WRAPPER postgres_fdw
            OPTIONS (host '127.0.0.1', port '{cluster.port}', dbname 'remote');
        CREATE USER MAPPING FOR postgres SERVER remote OPTIONS (password '{writer.info.password}');
        CREATE FOREIGN TABLE queue (id int) SERVER remote;
        CREATE TABLE orders AS SELECT generate_series(1, 100) AS id""")

    # The remote COMMIT waits for this transaction in its deferred uniqueness check.
    remote.execute("BEGIN; INSERT INTO queue VALUES (1)")
    writer.execute("BEGIN; DELETE FROM orders; INSERT INTO queue VALUES (1)")
    commit = run_in_background(writer.execute, "COMMIT")
    wait_until(lambda: cluster.execute("SELECT 1 FROM pg_locks WHERE NOT granted"))
    writer.cancel()
    wait([commit], timeout=30)
    remote.execute("ROLLBACK")
    with pytest.raises(psycopg.errors.QueryCanceled):
        commit.result()
    assert cluster.fetch_value("SELECT count(*) FROM orders") == 100
