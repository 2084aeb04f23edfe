"""The query queue: its order, its limits, and the holders that must not count."""

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background
from harness.explain import set_estimated_row_counts

LARGE_ROW_COUNT = 600_000
MEDIUM_ROW_COUNT = 30_000
LARGE_QUERY = "SELECT count(*) FROM large"
MEDIUM_QUERY = "SELECT count(*) FROM medium"
ENDLESS_JOIN = "SELECT count(*) FROM large a, large b WHERE a.md5 || b.md5 = ''"


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    # The queue is filled with queries that are estimated to be large, but take microseconds.
    settings = {"mpp.max_running_queries": 1, "mpp.enable_measured_costs": "off"}
    cluster = start_module_cluster(1, settings | {"mpp.peer_timeout": "60s"})
    cluster.execute(
        f"""
        CREATE TABLE large AS
            SELECT id, md5(id::text) FROM generate_series(1, {LARGE_ROW_COUNT}) id;
        CREATE TABLE medium AS SELECT generate_series(1, {MEDIUM_ROW_COUNT}) AS id;
        CREATE TABLE counters AS SELECT 1 AS id, 0 AS count;
        CREATE ROLE analyst LOGIN PASSWORD 'password';
        GRANT SELECT ON large, medium TO analyst;
        ANALYZE large, medium, counters
        """
    )
    return cluster


@pytest.fixture
def cluster(module_cluster):
    yield module_cluster
    module_cluster.close_connections()


def wait_for_state(cluster, connection, state):
    query = f"SELECT state FROM mpp.queries WHERE pid = {connection.info.backend_pid}"
    wait_until(lambda: cluster.execute(query) == [(state,)])


def start_query(cluster, statement, expected_state, **parameters):
    connection = cluster.connect(**parameters)
    future = run_in_background(lambda: connection.execute(statement).fetchone())
    wait_for_state(cluster, connection, expected_state)
    return connection, future


def test_idle_cursors_and_stalled_clients_hold_no_capacity(cluster):
    for _ in range(5):
        cursor_holder = cluster.connect(autocommit=False)
        cursor_holder.execute("DECLARE rows NO SCROLL CURSOR FOR TABLE large; FETCH 1 FROM rows")
        stalled_client = cluster.connect()
        stalled_client.pgconn.send_query(b"TABLE large")
        wait_for_state(cluster, stalled_client, "suspended")
    assert cluster.fetch_value(LARGE_QUERY) == LARGE_ROW_COUNT
    assert cursor_holder.execute("MOVE ALL FROM rows").rowcount == LARGE_ROW_COUNT - 1


def test_lock_waiter_does_not_block_the_lock_holder(cluster):
    holder = cluster.connect(autocommit=False)
    holder.execute("UPDATE counters SET count = count + 1")
    waiter = cluster.connect(autocommit=False)
    waiter.execute("DECLARE rows NO SCROLL CURSOR FOR TABLE large; FETCH 1 FROM rows")
    update = run_in_background(
        waiter.execute, "UPDATE counters SET count = 2 * count RETURNING count"
    )
    wait_until(lambda: cluster.execute("SELECT 1 FROM pg_locks WHERE NOT granted"))
    wait_for_state(cluster, waiter, "suspended")
    assert holder.execute(LARGE_QUERY).fetchone() == (LARGE_ROW_COUNT,)
    holder.commit()
    assert update.result().fetchone() == (2,)


def test_nested_query_uses_the_grant_of_its_session(cluster):
    cluster.execute(
        "DO $$ DECLARE entry record; BEGIN FOR entry IN TABLE large LOOP"
        f" ASSERT ({LARGE_QUERY}) = {LARGE_ROW_COUNT}; EXIT; END LOOP; END $$"
    )


def test_queue_order_overtaking_and_cancellation(cluster):
    with cluster.data_nodes[0].pause():
        # Each query that turns out to be long lets one more start, up to four times the limit.
        futures = [start_query(cluster, LARGE_QUERY, "running")[1] for _ in range(4)]
        first, first_future = start_query(cluster, LARGE_QUERY, "queued")
        canceled, canceled_future = start_query(cluster, LARGE_QUERY, "queued")
        terminated, _ = start_query(cluster, LARGE_QUERY, "queued")
        # One much cheaper query may run beside the long one, but not two.
        _, cheap_future = start_query(cluster, MEDIUM_QUERY, "running")
        urgent, urgent_future = start_query(
            cluster, LARGE_QUERY, "queued", options="-c mpp.priority=9"
        )
        canceled.cancel_safe()
        assert isinstance(canceled_future.exception(), psycopg.errors.QueryCanceled)
        cluster.execute(f"SELECT pg_terminate_backend({terminated.info.backend_pid}, 60000)")
        assert cluster.execute(
            "SELECT pid FROM mpp.queries WHERE state = 'queued' ORDER BY position"
        ) == [
            (urgent.info.backend_pid,),
            (first.info.backend_pid,),
        ]
    assert cheap_future.result() == (MEDIUM_ROW_COUNT,)
    for future in [*futures, first_future, urgent_future]:
        assert future.result() == (LARGE_ROW_COUNT,)
    assert cluster.execute("TABLE mpp.queries") == []


def test_load_does_not_wait_behind_queries(cluster):
    cluster.execute("CREATE TABLE loaded (body text)")
    # Each query that turns out to be long lets one more start, up to four times the limit.
    sessions = [start_query(cluster, ENDLESS_JOIN, "running") for _ in range(3)]
    assert cluster.fetch_value(LARGE_QUERY) == LARGE_ROW_COUNT
    sessions.append(start_query(cluster, ENDLESS_JOIN, "running"))
    # This one takes the grant for overtaking.
    sessions.append(start_query(cluster, ENDLESS_JOIN, "running", options="-c mpp.priority=1"))
    sessions.append(start_query(cluster, ENDLESS_JOIN, "queued"))
    with cluster.connect().cursor().copy("COPY loaded FROM STDIN") as copy:
        copy.write(("x" * 1000 + "\n") * 3000)
    assert cluster.fetch_value("SELECT count(*) FROM loaded") == 3000
    wait_for_state(cluster, sessions[-1][0], "queued")
    for connection, future in sessions:
        connection.cancel_safe()
        assert isinstance(future.exception(), psycopg.errors.QueryCanceled)


def test_series_of_bulk_changes_does_not_overtake_the_queue(cluster):
    cluster.execute(
        "CREATE TABLE corrected AS SELECT id, 0 AS count FROM medium; ANALYZE corrected"
    )
    sessions = [start_query(cluster, ENDLESS_JOIN, "running") for _ in range(4)]
    sessions.append(start_query(cluster, ENDLESS_JOIN, "queued"))
    correction = "UPDATE corrected SET count = count + 1 WHERE id % 2 = 0"
    writer = cluster.connect()
    with writer.transaction():
        writer.execute(correction)
        writer.execute(correction)
    writer.execute("UPDATE counters SET count = count")
    update = run_in_background(writer.execute, correction)
    wait_for_state(cluster, writer, "queued")
    for connection, future in sessions:
        connection.cancel_safe()
        assert isinstance(future.exception(), psycopg.errors.QueryCanceled)
    assert update.result().rowcount == MEDIUM_ROW_COUNT // 2
    assert cluster.fetch_value("SELECT max(count) FROM corrected") == 3


def test_bulk_change_requests_its_memory_after_its_turn(cluster):
    cluster.execute("""CREATE TABLE revised AS TABLE large;
        CREATE TABLE corrections AS SELECT id, 0 AS count FROM medium;
        ANALYZE revised, corrections""")
    sessions = [start_query(cluster, ENDLESS_JOIN, "running") for _ in range(4)]
    sessions.append(start_query(cluster, ENDLESS_JOIN, "queued"))
    writer, node = cluster.connect(), cluster.data_nodes[0]
    writer.execute("UPDATE corrections SET count = count + 1 WHERE id % 2 = 0")
    # The open cursor keeps the session in the queue after the turn.
    writer.execute("BEGIN; DECLARE rows NO SCROLL CURSOR FOR TABLE counters; FETCH 1 FROM rows")
    revision = "UPDATE revised SET id = large.id FROM large WHERE large.md5 = revised.md5"
    node.arm_fault("write_before_apply", "pause")
    try:
        update = run_in_background(writer.execute, revision)
        wait_for_state(cluster, writer, "queued")
        for connection, future in sessions:
            connection.cancel_safe()
            assert isinstance(future.exception(), psycopg.errors.QueryCanceled)
        node.wait_for_fault("write_before_apply")
        query = "SELECT estimated_memory_bytes FROM mpp.queries WHERE pid = {}"
        assert cluster.fetch_value(query.format(writer.info.backend_pid)) > 0
    finally:
        node.disarm_all_faults()
    assert update.result().rowcount == LARGE_ROW_COUNT


def test_role_limit_and_hidden_query_text(cluster):
    cluster.execute("ALTER ROLE analyst SET mpp.role_max_running_queries = 1")
    analyst = {"user": "analyst", "password": "password"}
    with cluster.data_nodes[0].pause():
        futures = [
            start_query(cluster, LARGE_QUERY, "running", **analyst)[1],
            start_query(cluster, MEDIUM_QUERY, "queued", **analyst)[1],
            start_query(cluster, MEDIUM_QUERY, "running")[1],
        ]
        connection = cluster.connect(**analyst)
        assert set(connection.execute("SELECT usename, query FROM mpp.queries")) == {
            ("analyst", LARGE_QUERY),
            ("analyst", MEDIUM_QUERY),
            ("postgres", "<insufficient privilege>"),
        }
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("SET mpp.priority = 9")
    assert [future.result()[0] for future in futures] == [LARGE_ROW_COUNT] + 2 * [MEDIUM_ROW_COUNT]


def test_open_cursor_bypasses_admission(cluster):
    session = cluster.connect(autocommit=False)
    session.execute("DECLARE rows NO SCROLL CURSOR FOR TABLE large; FETCH 1 FROM rows")
    admitted_at = f"SELECT admitted_at FROM mpp.queries WHERE pid = {session.info.backend_pid}"
    cursor_admitted_at = cluster.fetch_value(admitted_at)
    assert session.execute(LARGE_QUERY).fetchone() == (LARGE_ROW_COUNT,)
    assert cluster.fetch_value(admitted_at) > cursor_admitted_at
    assert session.execute("MOVE ALL FROM rows").rowcount == LARGE_ROW_COUNT - 1


def test_query_in_the_message_of_a_cursor_is_admitted(cluster):
    session = cluster.connect(autocommit=False)
    cursor = session.execute(
        "DECLARE rows NO SCROLL CURSOR FOR TABLE large; FETCH 1 FROM rows;"
        " SELECT set_config('test.fetched_at', clock_timestamp()::text, true);"
        f" {LARGE_QUERY}; SELECT admitted_at > current_setting('test.fetched_at')::timestamptz"
        " FROM mpp.queries WHERE pid = pg_backend_pid()"
    )
    assert cursor.set_result(-1).fetchall() == [(True,)]


def test_query_that_was_measured_as_small_does_not_queue_behind_large_ones(start_cluster):
    # A query is small by its processor time per thread, so this leaves a margin for slow builds.
    settings = {"mpp.max_running_queries": 1, "mpp.executor_threads": 64, "mpp.peer_timeout": "60s"}
    cluster = start_cluster(1, settings)
    connection = cluster.connect()
    connection.execute("""CREATE TABLE totals WITH (autovacuum_enabled = off) AS
                          SELECT generate_series(1, 100) AS id; ANALYZE totals""")
    set_estimated_row_counts(connection, {"totals": 1e9})
    report = "SELECT count(*) FROM totals WHERE id <> {}"
    unmeasured_report = "SELECT sum(id) FROM totals"
    for _ in range(5):
        assert connection.execute(report.format(1)).fetchone() == (99,)
    with cluster.data_nodes[0].pause():
        futures = [start_query(cluster, unmeasured_report, "running")[1] for _ in range(4)]
        futures.append(start_query(cluster, unmeasured_report, "queued")[1])
        # The measurement applies to other sessions and constants.
        _, small_future = start_query(cluster, report.format(2), "running")
        _, estimated_future = start_query(
            cluster, report.format(3), "queued", options="-c mpp.enable_measured_costs=off"
        )
    assert small_future.result() == estimated_future.result() == (99,)
    assert {future.result() for future in futures} == {(5050,)}


def test_admission_uses_the_memory_limit_of_the_smallest_data_node(start_cluster):
    cluster = start_cluster(2)
    cluster.execute("ALTER SYSTEM SET mpp.memory_limit = '64MB'", cluster.data_nodes[1])
    cluster.restart(cluster.data_nodes[1])
    connection = cluster.connect()
    connection.execute(f"CREATE TABLE large AS SELECT generate_series(1, {LARGE_ROW_COUNT}) id")
    set_estimated_row_counts(connection, {"large": 1e9})

    def get_admitted_bytes():
        with connection.transaction():
            connection.execute(
                "DECLARE rows CURSOR FOR SELECT id FROM large JOIN large other USING (id);"
                " FETCH 1 FROM rows"
            )
            return cluster.execute("SELECT estimated_memory_bytes FROM mpp.queries")

    # One query counts with at most half of the limit.
    wait_until(lambda: get_admitted_bytes() == [(32 << 20,)])
