"""Copies and views cause no deadlock between statements, and need a bounded number of locks."""

import pytest

from harness import wait_until
from harness.accounts import run_in_background
from harness.derived_storage import (
    check_stored_rows,
    get_storage_name,
    is_valid,
    list_read_derived_tables,
)

COPY_ROWS = "SELECT k, id, month FROM t"


def create_table(session, name, partition_count=3):
    session.execute(f"""CREATE TABLE {name} (id integer, month integer, k integer,
        PRIMARY KEY (id, month)) PARTITION BY LIST (month)""")
    session.execute(
        ";".join(
            f"CREATE TABLE {name}{month} PARTITION OF {name} FOR VALUES IN ({month})"
            for month in range(partition_count)
        )
    )
    session.execute(f"INSERT INTO {name} SELECT i, i % 3, i % 7 FROM generate_series(1, 100) AS i")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(
        2, {"mpp.view_advance_interval": "1h", "max_locks_per_transaction": 10}
    )


@pytest.fixture
def session(connection):
    create_table(connection, "t")
    connection.execute("CREATE INDEX c ON t USING mpp_copy (k)")
    return connection


def start_waiting_statement(cluster, session, statement):
    query = f"SELECT cardinality(pg_blocking_pids({session.info.backend_pid}))"
    result = run_in_background(session.execute, statement)
    wait_until(lambda: cluster.fetch_value(query))
    return result


@pytest.mark.parametrize("removal", ["ALTER TABLE t DETACH PARTITION t1", "DROP TABLE t1"])
@pytest.mark.parametrize("task", ["SELECT mpp.advance_view('c')", "REINDEX INDEX c"])
def test_task_waits_for_a_removal(cluster, session, connect, removal, task):
    # The removal recomputes this view's groups, and reaches the fault point with all its locks.
    session.execute("CREATE MATERIALIZED VIEW v WITH (mpp.incremental) AS SELECT min(id) FROM t")
    cluster.coordinator.arm_fault("derived_after_delete", "pause")
    try:
        results = [run_in_background(connect().execute, removal)]
        cluster.coordinator.wait_for_fault("derived_after_delete")
        results.append(start_waiting_statement(cluster, connect(), task))
    finally:
        cluster.coordinator.disarm_all_faults()
    for result in results:
        result.result()
    check_stored_rows(session, "c", COPY_ROWS)


def test_truncations_of_two_locked_partitions(cluster, session, connect):
    first, second = connect(), connect()
    first.execute("BEGIN; LOCK t0")
    second.execute("BEGIN; LOCK t1")
    truncation = start_waiting_statement(cluster, first, "TRUNCATE t0; COMMIT")
    second.execute("TRUNCATE t1; COMMIT")
    truncation.result()
    check_stored_rows(session, "c", COPY_ROWS)


def test_attachment_while_a_build_waits_for_a_partition(cluster, session, connect):
    session.execute("CREATE TABLE t3 (LIKE t, PRIMARY KEY (id, month)); BEGIN; LOCK t0")
    build = start_waiting_statement(cluster, connect(), "REINDEX INDEX c")
    session.execute("INSERT INTO t3 VALUES (1, 3, 1)")
    session.execute("ALTER TABLE t ATTACH PARTITION t3 FOR VALUES IN (3); COMMIT")
    build.result()
    check_stored_rows(session, "c", COPY_ROWS)


def test_concurrent_truncations_need_no_build(cluster, session, connect):
    storage = get_storage_name(session, "c")
    oid = cluster.fetch_value(f"SELECT '{storage}'::regclass::oid")
    session.execute("BEGIN; TRUNCATE t0")
    connect().execute("BEGIN; SET LOCAL lock_timeout = '60s'; LOCK t1; COMMIT")
    truncation = start_waiting_statement(cluster, connect(), "TRUNCATE t1")
    session.execute("COMMIT")
    truncation.result()
    check_stored_rows(session, "c", COPY_ROWS)
    assert cluster.fetch_value(f"SELECT '{get_storage_name(session, 'c')}'::regclass::oid") == oid


@pytest.mark.parametrize("statement", ["TRUNCATE", "DROP TABLE"])
def test_one_statement_removes_partitions_of_two_sources(session, statement):
    create_table(session, "u")
    join = "FROM t JOIN u USING (k) GROUP BY k"
    queries = {
        "sums": f"SELECT k, count(*), sum(t.id + u.id) {join}",
        "extremes": f"SELECT k, min(t.id), max(u.id) {join}",
    }
    for name, query in queries.items():
        session.execute(f"CREATE MATERIALIZED VIEW {name} WITH (mpp.incremental) AS {query}")
    session.execute(f"BEGIN; {statement} t1, u1, u0; SET mpp.force_view_rewrite = on")
    for name, query in queries.items():
        assert is_valid(session, name)
        assert name in list_read_derived_tables(session, query)
        rows = sorted(session.execute(query))
        session.execute("SET mpp.enable_view_rewrite = off")
        assert rows == sorted(session.execute(query))
        session.execute("RESET mpp.enable_view_rewrite")
    session.execute("COMMIT")


def test_query_does_not_lock_many_pruned_partitions(connection):
    create_table(connection, "t", 30)
    query = "SELECT month, count(*) FROM t {} GROUP BY month"
    connection.execute(f"CREATE MATERIALIZED VIEW v WITH (mpp.incremental) AS {query.format('')}")
    connection.execute("SET mpp.force_view_rewrite = on")
    assert list_read_derived_tables(connection, query.format("WHERE month < 15")) == ["v"]
    with connection.transaction():
        assert connection.execute(query.format("WHERE month = 1")).fetchall() == [(1, 34)]
        locked_partitions = connection.execute("""
            SELECT relation::regclass::text FROM pg_locks JOIN pg_inherits ON inhrelid = relation
            WHERE pid = pg_backend_pid() AND inhparent = 't'::regclass""")
        assert locked_partitions.fetchall() == [("t1",)]
