"""Foreign key checks, the inserts of row triggers and row locks are sent in batches."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from harness.explain import explain, find_nodes

FOREIGN_KEYS = """
    CREATE TABLE parent (id bigint PRIMARY KEY, code text, note text, UNIQUE (code, id)) {};
    INSERT INTO parent SELECT n, 'c' || n FROM generate_series(0, 99) n;
    CREATE TABLE child (
        n int, id int REFERENCES parent, other_id int, code text,
        FOREIGN KEY (other_id, code) REFERENCES parent (id, code) MATCH FULL) {};
    CREATE TABLE s AS SELECT n, nullif(n % 100, 7) AS id, n % 50 AS other_id, 'c' || n % 50 AS code
        FROM generate_series(1, 2000) n;
    CREATE TABLE local USING heap AS TABLE s
"""
PARTITIONS = """PARTITION BY RANGE (n); CREATE TABLE high PARTITION OF child DEFAULT;
    CREATE TABLE low PARTITION OF child FOR VALUES FROM (0) TO (900)"""


@pytest.mark.parametrize("child_options", ["", PARTITIONS])
@pytest.mark.parametrize("parent_options", ["", "WITH (mpp.replicated)", "USING heap"])
def test_foreign_keys_are_checked_in_bulk(oracle, parent_options, child_options):
    oracle.execute(FOREIGN_KEYS.format(parent_options, child_options))
    assert find_nodes(explain(oracle.mpp, "INSERT INTO child TABLE s"), "Insert")
    for source in ("s", "local"):
        insert = f"INSERT INTO child SELECT {{}} FROM {source}"
        oracle.assert_same_result(insert.format("*"))
        oracle.assert_same_result(insert.format("n, NULL, NULL, NULL"))
        for values in ("n, id + 1", "n, id, other_id, 'c1'", "n, id, other_id, nullif(code, 'c9')"):
            assert oracle.assert_same_error(insert.format(values)) == "23503"
    assert find_nodes(explain(oracle.mpp, "UPDATE child SET id = id / 2"), "Claim Rows")
    for statement in [
        "UPDATE child SET id = id / 2",
        "UPDATE child SET id = id * 3",
        "UPDATE child SET n = 2000 - n",
        "UPDATE parent SET note = code",
        "UPDATE parent SET id = id + 1000",
        "DELETE FROM parent WHERE id >= 49",
        "DELETE FROM child WHERE n % 2 = 0",
        "WITH added AS (INSERT INTO parent VALUES (-1)) INSERT INTO child SELECT n, -1 FROM s",
        "TABLE child",
    ]:
        oracle.assert_same_outcome(statement)


@pytest.mark.parametrize("source", ["s", "local"])
def test_bulk_check_locks_referenced_rows_and_respects_the_snapshot(connect, source):
    loader, other = connect(), connect()
    loader.execute(FOREIGN_KEYS.format("", ""))
    loader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO child TABLE {source}")
    unlocked = other.execute("SELECT id FROM parent FOR UPDATE SKIP LOCKED").fetchall()
    assert unlocked == []
    other.execute("INSERT INTO parent VALUES (100)")
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        loader.execute(f"INSERT INTO child SELECT n, id + 1 FROM {source}")
    loader.execute("ROLLBACK")

    other.execute("BEGIN; DELETE FROM parent WHERE id = 77")
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(loader.execute, f"INSERT INTO child TABLE {source}")
        wait_until_blocked(other, loader)
        other.execute("COMMIT")
        assert isinstance(future.exception(60), psycopg.errors.ForeignKeyViolation)


def wait_until_blocked(monitor, connection):
    query = f"SELECT pg_blocking_pids({connection.info.backend_pid})"
    wait_until(lambda: monitor.execute(query).fetchone()[0])


INSERT_AUDIT = "INSERT INTO audit VALUES (new.id, {});"


@pytest.mark.parametrize("timing", ["BEFORE", "AFTER"])
@pytest.mark.parametrize(
    "body",
    [
        INSERT_AUDIT.format(0),
        INSERT_AUDIT.format("CASE WHEN nextval('q') % 9 = 0 THEN (SELECT count(*) FROM audit) END"),
        INSERT_AUDIT.format(0) + "OPEN c FOR SELECT count(*) FROM audit;"
        "INSERT INTO audit VALUES (-new.id, 0); INSERT INTO audit VALUES (new.id + 100, 0);"
        "FETCH c INTO n; CLOSE c; INSERT INTO audit VALUES (new.id + 200, n);",
        INSERT_AUDIT.format(0) + "UPDATE audit SET seen = seen + 1 WHERE id = new.id;",
        "INSERT INTO audit VALUES (new.id % 39, 0);",
        "BEGIN INSERT INTO audit VALUES (new.id % 9 - 9, 0); EXCEPTION WHEN unique_violation THEN "
        + INSERT_AUDIT.format(1)
        + " END;",
    ],
)
def test_inserts_of_a_trigger_keep_their_visibility_and_errors(oracle, timing, body):
    oracle.execute(
        f"""CREATE TABLE t AS SELECT n AS id, 0 AS v FROM generate_series(1, 40) n;
        CREATE TABLE audit (id int PRIMARY KEY, seen bigint); CREATE SEQUENCE q;
        CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS
            $$ DECLARE c refcursor; n bigint; BEGIN {body} RETURN new; END $$;
        CREATE TRIGGER audit {timing} UPDATE ON t FOR EACH ROW EXECUTE FUNCTION record_change();
        BEGIN"""
    )
    if oracle.assert_same_outcome("UPDATE t SET v = 1").sqlstate is None:
        oracle.assert_same_result("SELECT seen FROM audit")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM t ORDER BY id FOR UPDATE",
        "SELECT count(*) FROM (SELECT id FROM t ORDER BY id LIMIT 800 FOR UPDATE)",
    ],
)
@pytest.mark.parametrize("bounds", [[], [0, 300, 700, 1000]], ids=["plain", "partitioned"])
def test_many_rows_are_locked_in_the_order_of_the_result(connect, query, bounds):
    locker, holder, monitor = connect(), connect(), connect()
    locker.execute(
        f"CREATE TABLE t (id int PRIMARY KEY) {'PARTITION BY RANGE (id)' if bounds else ''}"
    )
    for low, high in itertools.pairwise(bounds):
        locker.execute(f"CREATE TABLE t_{low} PARTITION OF t FOR VALUES FROM ({low}) TO ({high})")
    locker.execute("INSERT INTO t SELECT generate_series(1, 900)")
    unlocked = "SELECT count(*), min(id) FROM (SELECT id FROM t FOR UPDATE SKIP LOCKED)"
    holder.execute("BEGIN; SELECT FROM t WHERE id = 500 FOR UPDATE")
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(locker.execute, f"BEGIN; {query}")
        wait_until_blocked(monitor, locker)
        unlocked_rows = monitor.execute(unlocked).fetchone()
        holder.execute("COMMIT")
        future.result(60)
    assert unlocked_rows == (400, 501)
    assert monitor.execute(unlocked).fetchone() == ((100, 801) if "LIMIT" in query else (0, None))
