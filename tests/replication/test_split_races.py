"""Statements and transactions that overlap a split give the right result, or SQLSTATE 40001."""

import signal

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background
from harness.node import send_signal, stop_processes
from harness.shards import ROW_SHARD

SerializationFailure = psycopg.errors.SerializationFailure
LOCK_WAITERS = "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
WAIT = "(SELECT pg_advisory_xact_lock_shared(1)::text) = ''"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=2, settings={"autovacuum": "off"}, max_node_count=3)


def start_blocked_statement(cluster, statement):
    """Runs `statement` until it evaluates WAIT. Returns its future, and the blocking session."""
    blocker = cluster.connect()
    blocker.execute("SELECT pg_advisory_lock(1)")
    future = run_in_background(cluster.connect().execute, statement)
    wait_until(lambda: cluster.execute(LOCK_WAITERS))
    return future, blocker


@pytest.mark.parametrize("has_later_rows", [False, True])
def test_vacuum_of_only_some_replicas_loses_no_row(start_cluster, has_later_rows):
    cluster = start_cluster(3, {"autovacuum": "off"}, has_mirrors=True, max_node_count=4)
    cluster.execute("CREATE TABLE events (id int PRIMARY KEY, number int)")
    cluster.execute("INSERT INTO events SELECT n, n FROM generate_series(1, 60000) n")
    cluster.execute("ALTER TABLE events DROP COLUMN id")
    row_count = 70000 if has_later_rows else 60000
    cluster.execute(f"INSERT INTO events SELECT generate_series(60001, {row_count})")
    delayed = cluster.data_nodes[1]
    delayed.arm_fault("compaction_before_merge", "pause")
    session = cluster.connect()
    vacuum = run_in_background(session.execute, "VACUUM events")
    delayed.wait_for_fault("compaction_before_merge")
    cluster.resize(4)
    delayed.disarm_fault("compaction_before_merge")
    vacuum.result(60)
    query = "SELECT count(*), count(DISTINCT number) FROM events"
    assert cluster.execute(query) == [(row_count, row_count)]
    for node in cluster.data_nodes[:2]:
        with node.pause():
            assert cluster.execute(query) == [(row_count, row_count)]


@pytest.mark.parametrize("is_key_dropped", [False, True])
def test_update_does_not_take_an_updated_row_for_deleted(cluster, is_key_dropped):
    cluster.execute("CREATE TABLE stock (depot int, units int) WITH (mpp.distributed_by = 'depot')")
    cluster.execute("INSERT INTO stock SELECT generate_series(1, 1000), 0")
    cluster.execute(f"DELETE FROM stock WHERE {ROW_SHARD} > 0")
    first_update = "UPDATE stock SET units = units + 1"
    if is_key_dropped:
        cluster.execute("ALTER TABLE stock DROP COLUMN depot")
    else:
        first_update += ", depot = (SELECT min(depot) FROM stock)"
    update, blocker = start_blocked_statement(
        cluster, f"UPDATE stock SET units = units + 10 WHERE {WAIT}"
    )
    cluster.execute(first_update)
    cluster.resize(3)
    blocker.close()
    error = update.exception(60)
    assert error is None or isinstance(error, SerializationFailure)
    assert cluster.execute("SELECT DISTINCT units FROM stock") == [(1 if error else 11,)]


def test_transaction_sees_one_ctid_for_each_row(cluster):
    for table in ("scans", "parcels"):
        cluster.execute(f"CREATE TABLE {table} AS SELECT generate_series(1, 1000) AS code")
    sessions = {}
    for isolation in ("READ COMMITTED", "REPEATABLE READ"):
        for pushdown in ("on", "off"):
            session = cluster.connect()
            session.execute(f"SET mpp.enable_query_pushdown = {pushdown}")
            session.execute(f"BEGIN ISOLATION LEVEL {isolation}")
            sessions[session] = session.execute(
                "SELECT array_agg(ctid)::text FROM scans"
            ).fetchone()
    cluster.resize(3)
    for session, ctids in sessions.items():
        assert session.execute("SELECT count(*) FROM scans").fetchall() == [(1000,)]
        assert session.execute("SELECT count(ctid) FROM parcels").fetchall() == [(1000,)]
        with pytest.raises(SerializationFailure, match="split"):
            session.execute("DELETE FROM scans WHERE ctid <> ALL (%s::tid[])", ctids)
        session.execute("ROLLBACK")
        assert session.execute("SELECT count(DISTINCT ctid) FROM scans").fetchall() == [(1000,)]


def test_key_lookup_finds_no_row_under_a_second_ctid(cluster):
    cluster.execute("CREATE TABLE parcels (id int PRIMARY KEY, weight int)")
    cluster.execute("INSERT INTO parcels SELECT generate_series(1, 20000), 0; ANALYZE parcels")
    statements = {
        "SELECT ctid FROM parcels WHERE id = 5 FOR UPDATE": cluster.connect(autocommit=False),
        "DELETE FROM parcels WHERE id = 5 RETURNING ctid": cluster.connect(autocommit=False),
    }
    for session in statements.values():
        session.execute("SELECT ctid FROM parcels WHERE id = 5")
    cluster.resize(3)
    for statement, session in statements.items():
        with pytest.raises(SerializationFailure, match="split"):
            session.execute(statement)


def test_partition_has_the_ctids_that_were_read_through_its_parent(cluster):
    cluster.execute("""
        CREATE TABLE scans (day int, code int) PARTITION BY LIST (day);
        CREATE TABLE scans_1 PARTITION OF scans FOR VALUES IN (1);
        CREATE TABLE scans_2 PARTITION OF scans FOR VALUES IN (2);
        INSERT INTO scans SELECT 1 + code % 2, code FROM generate_series(1, 1000) code""")
    session = cluster.connect(autocommit=False)
    ctids = [ctid for (ctid,) in session.execute("SELECT min(ctid) FROM scans GROUP BY day, code")]
    cluster.resize(3)
    with pytest.raises(SerializationFailure, match="split"):
        session.execute("DELETE FROM scans_2 WHERE ctid <> ALL (%s::tid[])", [ctids])


def test_statement_sees_one_ctid_for_each_row(cluster):
    cluster.execute("CREATE TABLE scans AS SELECT generate_series(1, 1000) AS code")
    statement = f"""
        WITH kept AS MATERIALIZED (SELECT min(ctid) AS kept_ctid FROM scans GROUP BY code)
        SELECT (SELECT count(*) FROM kept), {WAIT},
               (SELECT count(*) FROM scans WHERE ctid NOT IN (SELECT kept_ctid FROM kept))"""
    query, blocker = start_blocked_statement(cluster, statement)
    cluster.resize(3)
    blocker.close()
    if not isinstance(query.exception(60), SerializationFailure):
        assert query.result().fetchall() == [(1000, True, 0)]


@pytest.mark.parametrize(
    "statement",
    ["UPDATE shipments SET amount = 1", "DELETE FROM shipments"],
    ids=["update", "delete"],
)
def test_bulk_modification_across_a_split_skips_no_row(cluster, statement):
    cluster.execute("""
        CREATE TABLE shipments (day int, id int, status text, amount int) PARTITION BY LIST (day)
            WITH (mpp.distributed_by = 'id');
        CREATE TABLE shipments_1 PARTITION OF shipments FOR VALUES IN (1);
        CREATE TABLE shipments_2 PARTITION OF shipments FOR VALUES IN (2);
        INSERT INTO shipments SELECT day, id, 'closed', 0
            FROM generate_series(1, 2) day, generate_series(10001, 11000) id;
        ANALYZE shipments;
        INSERT INTO shipments SELECT 1, generate_series(1, 100), 'new', 0;
        INSERT INTO shipments SELECT 2, generate_series(1, 2000), 'new', 0""")
    modifier = cluster.connect()
    pid = modifier.info.backend_pid
    activity = f"SELECT 1 FROM pg_stat_activity WHERE pid = {pid} AND wait_event_type = 'Extension'"
    # The statement has its snapshot, reads its first rows, and has locked no shard yet.
    with cluster.data_nodes[1].pause():
        modification = run_in_background(modifier.execute, f"{statement} WHERE status = 'new'")
        wait_until(lambda: cluster.execute(activity))
        stop_processes([pid])
    try:
        cluster.execute("UPDATE shipments SET amount = amount WHERE day = 1 AND id <= 50")
        cluster.resize(3)
    finally:
        send_signal([pid], signal.SIGCONT)
    error = modification.exception(60)
    assert error is None or isinstance(error, SerializationFailure)
    remaining = "SELECT count(*) FROM shipments WHERE status = 'new' AND amount = 0"
    assert cluster.fetch_value(remaining) == (2100 if error else 0)
