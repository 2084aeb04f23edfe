"""Every kind of snapshot keeps its row versions while cleanup removes the later ones."""

import os
import signal
from functools import partial

import psycopg
import pytest

from harness import wait_until
from harness.accounts import ACCOUNT_COUNT, create_accounts, make_balance_query, run_in_background

BALANCE = make_balance_query()
DEPOSIT = "UPDATE accounts SET balance = balance + 1"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(2)
    cluster.execute(
        "CREATE FUNCTION read_balance() RETURNS bigint STABLE LANGUAGE plpgsql"
        f" AS $$ BEGIN RETURN ({BALANCE}); END $$"
    )
    return cluster


@pytest.fixture(autouse=True)
def accounts(cluster):
    create_accounts(cluster)
    yield
    cluster.close_connections()


def update_and_clean(cluster, retained_version_count, **wait_options):
    """Replaces every row several times, and waits until only that many old versions remain."""
    for _ in range(5):
        cluster.execute(DEPOSIT)

    def is_cleaned():
        cluster.execute("VACUUM accounts")
        return (
            cluster.fetch_value("SELECT sum(dead_row_count) FROM mpp.get_node_sizes('accounts')")
            <= retained_version_count * ACCOUNT_COUNT
        )

    wait_until(is_cleaned, **wait_options)


def open_transaction(cluster, statement, isolation_level="READ COMMITTED"):
    connection = cluster.connect()
    connection.execute(f"BEGIN ISOLATION LEVEL {isolation_level}")
    cursor = connection.execute(statement)
    return connection, cursor.fetchone() if cursor.description else None


def test_snapshots_that_have_not_read_a_distributed_table_yet(cluster):
    repeatable_reader, _ = open_transaction(cluster, "SELECT 1", "REPEATABLE READ")
    cluster.execute(DEPOSIT)
    cursor_holder, _ = open_transaction(cluster, "DECLARE c CURSOR FOR SELECT read_balance()")
    cluster.execute(DEPOSIT)
    exporter, (snapshot_name,) = open_transaction(cluster, "SELECT pg_export_snapshot()")
    cluster.execute(DEPOSIT)
    lock_holder, _ = open_transaction(cluster, "SELECT pg_advisory_lock(1)")
    statement = run_in_background(cluster.execute, "SELECT read_balance() FROM pg_advisory_lock(1)")
    wait_until(lambda: cluster.execute("SELECT 1 FROM pg_locks WHERE NOT granted"))
    # An idle writer needs no snapshot, and must not delay cleanup.
    open_transaction(cluster, "CREATE TABLE unrelated AS SELECT 1")

    update_and_clean(cluster, 4)
    importer, _ = open_transaction(
        cluster, f"SET TRANSACTION SNAPSHOT '{snapshot_name}'", "REPEATABLE READ"
    )
    exporter.close()
    update_and_clean(cluster, 4)

    assert cluster.fetch_value("SELECT count(DISTINCT pid) FROM mpp.live_snapshots") >= 5
    assert repeatable_reader.execute(BALANCE).fetchone() == (0,)
    assert cursor_holder.execute("FETCH c").fetchone() == (1,)
    assert importer.execute(BALANCE).fetchone() == (2,)
    lock_holder.close()
    assert statement.result() == [(3,)]
    for connection in [repeatable_reader, cursor_holder, importer]:
        connection.execute("COMMIT")
    update_and_clean(cluster, 0)


def test_snapshot_that_was_taken_at_parse_time_is_kept_without_delaying_cleanup(cluster):
    reader = cluster.connect()
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    reader.pgconn.prepare(b"unused", b"SELECT 1")
    for _ in range(2):
        update_and_clean(cluster, 1)
        assert reader.execute(BALANCE).fetchone() == (0,)


def test_session_that_waits_for_a_table_lock_while_parsing_does_not_delay_cleanup(cluster):
    cluster.execute("CREATE TABLE locked USING heap AS SELECT")
    lock_holder, _ = open_transaction(cluster, "LOCK locked")
    reader = run_in_background(open_transaction, cluster, f"{BALANCE}, locked", "REPEATABLE READ")
    wait_until(lambda: cluster.execute("SELECT 1 FROM pg_locks WHERE NOT granted"))
    update_and_clean(cluster, 1)
    lock_holder.close()
    assert reader.result()[1] == (0,)


def test_nested_statement_that_waits_for_a_table_lock_keeps_its_snapshot(cluster):
    """The volatile function takes a snapshot, which the stable one uses after its lock wait."""
    cluster.execute(
        f"""
        CREATE TABLE gate USING heap AS SELECT;
        CREATE FUNCTION read_gated_balance() RETURNS bigint STABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN ({BALANCE}, gate); END $$;
        CREATE FUNCTION read_latest_balance() RETURNS bigint VOLATILE LANGUAGE plpgsql
            AS $$ BEGIN RETURN read_gated_balance(); END $$
        """
    )
    advisory_holder, _ = open_transaction(cluster, "SELECT pg_advisory_lock(1)")
    statement = run_in_background(
        cluster.execute, "SELECT read_latest_balance() FROM pg_advisory_lock(1)"
    )
    wait_until(lambda: cluster.execute("SELECT 1 FROM pg_locks WHERE NOT granted"))
    cluster.execute(DEPOSIT)
    table_holder, _ = open_transaction(cluster, "LOCK gate")
    advisory_holder.close()
    wait_until(lambda: cluster.execute("SELECT 1 FROM pg_locks WHERE relation > 0 AND NOT granted"))
    update_and_clean(cluster, 2)
    table_holder.close()
    assert statement.result() == [(1,)]


def test_more_cursors_than_fit_in_shared_memory(cluster):
    holder = cluster.connect(autocommit=False)
    writer = cluster.connect()
    writer.execute("SET synchronous_commit = off")
    for index in range(800):
        holder.execute(f"DECLARE c{index} CURSOR FOR SELECT read_balance()")
        writer.execute("SELECT txid_current()" if index % 100 else DEPOSIT)
    cluster.execute(DEPOSIT)
    with pytest.raises(TimeoutError):
        wait_until(lambda: cluster.execute("VACUUM accounts"), timeout=3)
    for index, expected_balance in [(0, 0), (350, 4), (799, 8)]:
        assert holder.execute(f"FETCH c{index}").fetchone() == (expected_balance,)


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE accounts SET balance = 100 WHERE id = 1",
        "INSERT INTO accounts VALUES (1, 100) ON CONFLICT (id) DO UPDATE SET balance = 100",
    ],
)
def test_snapshot_after_a_failed_transaction_block(cluster, statement):
    session = cluster.connect()
    with pytest.raises(psycopg.errors.DivisionByZero), session.transaction():
        session.execute("SELECT 1 / 0")
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    assert session.execute(BALANCE).fetchone() == (0,)
    update_and_clean(cluster, 1)
    assert session.execute(BALANCE).fetchone() == (0,)
    with pytest.raises(psycopg.errors.SerializationFailure):
        session.execute(statement)


def test_session_in_a_failed_savepoint_does_not_delay_cleanup(cluster):
    session, _ = open_transaction(cluster, "SAVEPOINT s", "REPEATABLE READ")
    with pytest.raises(psycopg.errors.UndefinedTable):
        session.execute("TABLE misspelled")
    update_and_clean(cluster, 1)
    session.execute("ROLLBACK TO s")
    assert session.execute(BALANCE).fetchone() == (0,)


def test_snapshot_of_an_expression_below_a_volatile_query_is_kept(cluster):
    """No statement starts with the snapshot of the RETURN expression until the lock is granted."""
    cluster.execute(
        """
        CREATE FUNCTION wait_for_lock(key integer) RETURNS integer VOLATILE LANGUAGE plpgsql
            AS $$ BEGIN PERFORM pg_advisory_lock(key); RETURN 0; END $$;
        CREATE FUNCTION wait_twice() RETURNS integer VOLATILE LANGUAGE plpgsql
            AS $$ BEGIN PERFORM wait_for_lock(2); RETURN wait_for_lock(3); END $$;
        CREATE FUNCTION read_after_waits() RETURNS bigint VOLATILE LANGUAGE plpgsql
            AS $$ BEGIN PERFORM wait_for_lock(1); RETURN wait_twice() + read_balance(); END $$
        """
    )
    holder, _ = open_transaction(cluster, "SELECT pg_advisory_lock(generate_series(1, 3))")
    statement = run_in_background(cluster.execute, "SELECT read_after_waits()")
    for key in [1, 2, 3]:
        query = f"SELECT 1 FROM pg_locks WHERE objid = {key} AND NOT granted"
        wait_until(partial(cluster.execute, query))
        update_and_clean(cluster, 3) if key == 3 else cluster.execute(DEPOSIT)
        holder.execute("SELECT pg_advisory_unlock(%s)", [key])
    assert statement.result() == [(1,)]


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT count(*) FROM (SELECT generate_series(1, 1e15::bigint))",
        "DO $$ BEGIN LOOP END LOOP; END $$",
    ],
)
def test_statement_that_never_waits_does_not_delay_cleanup(cluster, statement):
    session = cluster.connect()
    result = run_in_background(session.execute, statement)
    query = f"SELECT backend_xmin FROM pg_stat_activity WHERE pid = {session.info.backend_pid}"
    wait_until(lambda: cluster.fetch_value(query))
    try:
        update_and_clean(cluster, 1)
    finally:
        session.cancel_safe()
    assert isinstance(result.exception(), psycopg.errors.QueryCanceled)


def test_open_cursors_stop_cleanup(cluster):
    """More cursors than a session's list has room for, with one snapshot."""
    reader, _ = open_transaction(cluster, BALANCE, "REPEATABLE READ")
    reader.execute("".join(f"DECLARE c{index} CURSOR FOR SELECT 1;" for index in range(4000)))
    update_and_clean(cluster, 1)
    assert reader.execute(BALANCE).fetchone() == (0,)


def test_known_x9_paused_session_stops_cleanup(cluster):
    reader, _ = open_transaction(cluster, BALANCE, "REPEATABLE READ")
    os.kill(reader.info.backend_pid, signal.SIGSTOP)
    try:
        update_and_clean(cluster, 1)
    finally:
        os.kill(reader.info.backend_pid, signal.SIGCONT)
    assert reader.execute(BALANCE).fetchone() == (0,)


@pytest.mark.parametrize(
    "statement",
    [
        "COPY unread FROM PROGRAM 'while echo 1; do sleep 0.1; done'",
        "DO $$ DECLARE x float8; BEGIN COMMIT; LOOP x := random(); END LOOP; END $$",
    ],
    ids=["copy", "procedure"],
)
def test_running_statement_stops_cleanup(cluster, statement):
    cluster.execute("CREATE TABLE IF NOT EXISTS unread (id int)")
    session = cluster.connect()
    future = run_in_background(session.execute, statement)
    activity = f"SELECT backend_xmin FROM pg_stat_activity WHERE pid = {session.info.backend_pid}"
    wait_until(lambda: cluster.fetch_value(activity))
    try:
        update_and_clean(cluster, 1)
        assert not future.done()
    finally:
        os.kill(session.info.backend_pid, signal.SIGTERM)


def test_truncated_list_drops_old_snapshot(cluster):
    holder, writer = cluster.connect(autocommit=False), cluster.connect()
    writer.execute("SET synchronous_commit = off")
    for index in range(3):
        holder.execute(f"DECLARE old{index} CURSOR FOR SELECT read_balance()")
        cluster.execute(DEPOSIT)
    update_and_clean(cluster, 3)
    for index in range(800):
        holder.execute(f"DECLARE new{index} CURSOR FOR SELECT 1")
        writer.execute("SELECT txid_current()")
    with pytest.raises(TimeoutError):
        wait_until(lambda: cluster.execute("VACUUM accounts"), timeout=3)
    assert [holder.execute(f"FETCH old{index}").fetchone() for index in range(3)] == [
        (0,),
        (1,),
        (2,),
    ]


@pytest.mark.parametrize(
    "statement",
    [
        "DO 'DECLARE x int; BEGIN x := pg_temp.compute(); END'",
        "INSERT INTO deferred VALUES (1)",
        "SELECT pg_temp.compute_constant()",
    ],
    ids=["assignment", "deferred_trigger", "folded_constant"],
)
def test_nested_computation_stops_cleanup(cluster, statement):
    session = cluster.connect()
    body = "'DECLARE x int; BEGIN RAISE NOTICE $$started$$; LOOP x := 1; END LOOP; END'"
    session.execute(f"""
        CREATE FUNCTION pg_temp.compute() RETURNS int LANGUAGE plpgsql AS {body};
        CREATE FUNCTION pg_temp.compute_constant() RETURNS int IMMUTABLE LANGUAGE plpgsql AS {body};
        CREATE FUNCTION pg_temp.check_row() RETURNS trigger LANGUAGE plpgsql AS {body};
        CREATE TEMP TABLE deferred (id int) USING heap;
        CREATE CONSTRAINT TRIGGER check_row AFTER INSERT ON deferred INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION pg_temp.check_row()""")
    pid = session.info.backend_pid
    notices = []
    session.add_notice_handler(notices.append)
    future = run_in_background(session.execute, statement)
    try:
        wait_until(lambda: notices)
        update_and_clean(cluster, 1)
        assert not future.done()
    finally:
        os.kill(pid, signal.SIGTERM)
