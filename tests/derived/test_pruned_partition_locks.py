"""A query that reads a copy or a view keeps the locks of the partitions that it scans."""

import pytest
from psycopg import errors

from harness import wait_until
from harness.derived_storage import list_read_derived_tables

SCHEMA = """
    CREATE TABLE t (id integer, month integer, k integer, PRIMARY KEY (id, month))
        PARTITION BY LIST (month);
    CREATE TABLE t0 PARTITION OF t FOR VALUES IN (0);
    CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1);
    CREATE TABLE t2 PARTITION OF t FOR VALUES IN (2) PARTITION BY HASH (id);
    CREATE TABLE t20 PARTITION OF t2 FOR VALUES WITH (MODULUS 1, REMAINDER 0);
    CREATE TABLE other PARTITION OF t DEFAULT;
    INSERT INTO t SELECT i, i % 4, i % 7 FROM generate_series(1, 400) AS i"""
DEFINITIONS = {
    "copy": "CREATE INDEX derived ON t USING mpp_copy (k)",
    "view": """CREATE MATERIALIZED VIEW derived WITH (mpp.incremental) AS
               SELECT month, k, count(*), sum(id) FROM t GROUP BY month, k""",
}
QUERY = "SELECT k, count(*), sum(id) FROM t WHERE month = {} GROUP BY k ORDER BY k"
IS_ATTACHMENT_FROZEN = """
    SELECT age(relfrozenxid) < age(pg_inherits.xmin) FROM pg_class, pg_inherits
    WHERE oid = 'pg_inherits'::regclass AND inhrelid = 't3'::regclass"""
LOCKED_PARTITIONS = """
    SELECT DISTINCT relname FROM pg_locks JOIN pg_class ON oid = relation
    WHERE pid = pg_backend_pid() AND relispartition AND relkind IN ('r', 'p')"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2, {"mpp.view_advance_interval": "1h"})


@pytest.fixture(params=DEFINITIONS)
def session(request, connection):
    connection.execute(SCHEMA)
    connection.execute(DEFINITIONS[request.param])
    connection.execute("SET mpp.force_view_rewrite = on")
    return connection


def list_locked_partitions(session, query):
    assert list_read_derived_tables(session, query) == ["derived"]
    with session.transaction():
        session.execute(query)
        return {name for (name,) in session.execute(LOCKED_PARTITIONS)}


@pytest.mark.xfail(strict=True, raises=errors.LockNotAvailable, reason="the query keeps that lock")
def test_no_pruned_partition_stays_locked(session, connect):
    with session.transaction():
        session.execute(QUERY.format(0))
        connect().execute("BEGIN; LOCK t1 NOWAIT; COMMIT")


def test_default_partition_stays_locked_after_its_rows_have_moved(session):
    """The stored rows of month 3 are canceled by the deletions in the pruned partition."""
    session.execute("""DELETE FROM t WHERE month = 3;
        CREATE TABLE t3 PARTITION OF t FOR VALUES IN (3); INSERT INTO t VALUES (3, 3, 3)""")
    # The catalog then no longer shows that the new partition is newer than the base.
    wait_until(
        lambda: (
            session.execute("VACUUM FREEZE pg_inherits")
            and session.execute(IS_ATTACHMENT_FROZEN).fetchone()[0]
        )
    )
    assert "other" in list_locked_partitions(session, QUERY.format(3))
    assert session.execute(QUERY.format(3)).fetchall() == [(3, 1, 3)]


def test_query_of_another_derived_table_releases_the_partitions(session):
    session.execute("""CREATE TABLE d (k integer PRIMARY KEY, id integer);
        INSERT INTO d SELECT i, i FROM generate_series(0, 6) AS i;
        CREATE INDEX by_id ON d USING mpp_copy (id) INCLUDE (k)""")
    query = "SELECT t.ctid, d.id FROM t, d WHERE month = 0 AND d.id = 3"
    assert list_read_derived_tables(session, query) == ["by_id"]
    with session.transaction():
        session.execute(query)
        assert session.execute(LOCKED_PARTITIONS).fetchall() == [("t0",)]
