"""A terminated write leaves no spill file of its source's operators on the coordinator."""

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background

# LIMIT makes the coordinator aggregate, and the groups exceed mpp.session_memory_limit.
SOURCE = "SELECT name, count(*) FROM (SELECT name FROM source LIMIT 490000) part GROUP BY name"


def test_terminated_write_leaves_no_file(cluster, connect):
    monitor, holder, writer = connect(), connect(), connect()
    monitor.execute("""
        CREATE TABLE source AS
            SELECT n AS id, repeat(md5(n::text), 10) AS name FROM generate_series(1, 500000) n;
        CREATE TABLE target (name text PRIMARY KEY, total bigint);
        INSERT INTO target SELECT name, 0 FROM source WHERE id <= 1000; ANALYZE source""")
    # The statement cannot end before its termination.
    holder.execute("BEGIN; UPDATE target SET total = 1")
    pid = writer.info.backend_pid
    directory = cluster.coordinator.data_directory / "base/pgsql_tmp"

    def list_files():
        return list(directory.glob(f"pgsql_tmp{pid}.mpp*"))

    def is_waiting():
        return monitor.execute(f"SELECT pg_blocking_pids({pid}) <> '{{}}'").fetchone()[0]

    update = f"UPDATE target SET total = count FROM ({SOURCE}) q WHERE q.name = target.name"
    result = run_in_background(writer.execute, update)
    wait_until(lambda: list_files() or is_waiting())
    monitor.execute(f"SELECT pg_terminate_backend({pid})")
    with pytest.raises(psycopg.OperationalError):
        result.result(60)
    wait_until(lambda: not list_files())
