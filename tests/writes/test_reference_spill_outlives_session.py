"""A session that ends with FATAL leaves no temporary file of foreign key values."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until

ROW_COUNT = 100_000


@pytest.mark.parametrize("function", ["pg_terminate_backend", "pg_cancel_backend"])
def test_interrupted_load_leaves_no_file(cluster, connect, function):
    monitor, holder, loader = connect(), connect(), connect()
    # The values exceed the 16 MB that a write keeps in memory.
    monitor.execute(f"""
        CREATE TABLE parent (name text PRIMARY KEY);
        INSERT INTO parent SELECT repeat(md5(n::text), 10) FROM generate_series(1, {ROW_COUNT}) n;
        CREATE TABLE child (name text REFERENCES parent);
        ANALYZE parent""")
    holder.execute("BEGIN; SELECT FROM parent WHERE name = repeat(md5('1'), 10) FOR UPDATE")
    pid = loader.info.backend_pid

    def is_true(condition):
        return monitor.execute(f"SELECT {condition}").fetchone()[0]

    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(loader.execute, "INSERT INTO child TABLE parent")
        wait_until(lambda: is_true(f"pg_blocking_pids({pid}) <> '{{}}'"))
        monitor.execute(f"SELECT {function}({pid})")
        with pytest.raises(psycopg.OperationalError):
            load.result(60)
    loader.close()
    holder.execute("ROLLBACK")
    wait_until(lambda: is_true(f"NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = {pid})"))
    directory = cluster.coordinator.data_directory / "base/pgsql_tmp"
    assert [path.name for path in directory.glob(f"pgsql_tmp{pid}.*")] == []
