"""Explicit interleavings of writers, run on distributed tables and on heap tables."""

import random
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from harness.interleaving import run_interleaving
from harness.oracle import PLACEMENT_CLAUSE

SETUP = """
    CREATE TABLE t (id int PRIMARY KEY, value int) WITH ({options});
    INSERT INTO t SELECT n, n * 10 FROM generate_series(1, 8) n;
    CREATE TABLE child (id int REFERENCES t)
"""
HASH = "mpp.distributed_by = 'id'"
ADD_ONE = "UPDATE t SET value = value + 1"
UPSERT = "INSERT INTO t VALUES ({}, 1) ON CONFLICT (id) DO UPDATE SET value = t.value + 1"
MERGE = (
    "MERGE INTO t USING (VALUES (1), (2)) s (id) ON t.id = s.id WHEN MATCHED AND value < 11 THEN"
    " UPDATE SET value = value * 2 WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES"
    " (s.id, 0)"
)

# Session a runs the first statement, then b runs the second, then a commits or rolls back.
CONFLICTS = [
    (f"{ADD_ONE} WHERE id = 1", f"{ADD_ONE} WHERE id = 1 RETURNING *"),
    (f"{ADD_ONE} WHERE id = 1", f"{ADD_ONE} WHERE id = 2"),
    (f"{ADD_ONE} WHERE id = 1; {ADD_ONE}", f"{ADD_ONE} RETURNING *"),
    (f"{ADD_ONE} WHERE id < 5", "DELETE FROM t WHERE value % 10 = 0 RETURNING *"),
    (
        f"{ADD_ONE} WHERE id = 1",
        "UPDATE t SET value = t.value + u.value FROM t u WHERE u.id = t.id",
    ),
    (
        f"{ADD_ONE} WHERE id < 3",
        "UPDATE t SET value = value + s.n FROM (SELECT id, sum(value) AS n FROM t GROUP BY 1) s"
        " WHERE s.id = t.id RETURNING *",
    ),
    (f"{ADD_ONE} WHERE id < 3", "DELETE FROM t WHERE value IN (SELECT value FROM t) RETURNING *"),
    (f"{ADD_ONE} WHERE id < 3", "SELECT * FROM t JOIN t u USING (id) FOR UPDATE OF t"),
    ("DELETE FROM t WHERE id = 3", ADD_ONE),
    ("DELETE FROM t WHERE id = 3", "INSERT INTO t VALUES (3, 0)"),
    ("DELETE FROM t WHERE id = 3; INSERT INTO t VALUES (3, 0)", ADD_ONE),
    ("INSERT INTO t VALUES (9, 0)", "INSERT INTO t VALUES (9, 1), (10, 1)"),
    ("INSERT INTO t VALUES (9, 0)", "INSERT INTO t VALUES (9, 1) ON CONFLICT DO NOTHING"),
    ("INSERT INTO t VALUES (9, 0)", UPSERT.format(9)),
    (f"{ADD_ONE} WHERE id = 1", UPSERT.format(1)),
    ("DELETE FROM t WHERE id = 1", UPSERT.format(1)),
    (f"{ADD_ONE} WHERE id = 1", MERGE),
    ("DELETE FROM t WHERE id = 1", MERGE),
    (f"{ADD_ONE} WHERE id < 3", "SELECT * FROM t WHERE value <> 11 FOR UPDATE"),
    (f"{ADD_ONE} WHERE id < 3", "SELECT * FROM t FOR SHARE SKIP LOCKED"),
    (f"{ADD_ONE} WHERE id < 3", "SELECT * FROM t FOR UPDATE NOWAIT"),
    (f"{ADD_ONE} WHERE id < 3", "SELECT * FROM t FOR KEY SHARE"),
    ("SELECT * FROM t FOR SHARE", "SELECT * FROM t FOR SHARE"),
    ("SELECT * FROM t FOR SHARE", f"{ADD_ONE} WHERE id = 4"),
    ("SELECT * FROM t ORDER BY id LIMIT 2 FOR UPDATE", "SELECT * FROM t FOR UPDATE SKIP LOCKED"),
    ("INSERT INTO child VALUES (1)", ADD_ONE),
    ("INSERT INTO child VALUES (1)", "DELETE FROM t WHERE id = 1"),
    ("DELETE FROM t WHERE id = 1", "INSERT INTO child VALUES (1)"),
    (f"SAVEPOINT s; {ADD_ONE}; ROLLBACK TO s", ADD_ONE),
]


@pytest.fixture(params=[-1, 0], ids=["coordinator", "nodes"])
def connect(connect, request):
    """Runs each test with the statements applied by the coordinator, and by the data nodes."""

    def connect_with_setting():
        connection = connect()
        connection.execute(f"SET mpp.bulk_modification_rows = {request.param}")
        return connection

    return connect_with_setting


@pytest.fixture
def compare_interleaving(connect, connect_reference):
    def compare_interleaving(steps, options=HASH):
        setup = SETUP.format(options=options)
        expected = run_interleaving(connect_reference, PLACEMENT_CLAUSE.sub("", setup), steps)
        assert run_interleaving(connect, setup, steps) == expected
        return expected[0]

    return compare_interleaving


@pytest.mark.parametrize(("first", "second"), CONFLICTS)
def test_two_writers(compare_interleaving, first, second):
    for isolation, ending, options in [
        ("READ COMMITTED", "COMMIT", HASH),
        ("READ COMMITTED", "COMMIT", "mpp.replicated"),
        ("REPEATABLE READ", "COMMIT", HASH),
        ("REPEATABLE READ", "ROLLBACK", HASH),
    ]:
        begin = f"BEGIN ISOLATION LEVEL {isolation}"
        steps = [("a", begin), ("b", begin), ("a", first), ("b", second), ("a", ending)]
        compare_interleaving([*steps, ("b", "COMMIT")], options)


@pytest.mark.parametrize(
    "statement", [ADD_ONE, "SELECT * FROM t FOR KEY SHARE", "INSERT INTO child VALUES (1)"]
)
def test_repeatable_read_after_a_committed_update(compare_interleaving, statement):
    compare_interleaving(
        [
            ("a", "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"),
            ("b", ADD_ONE),
            ("a", statement),
            ("a", "COMMIT"),
        ]
    )


@pytest.mark.parametrize("statement", [f"{ADD_ONE} WHERE id = 1", "INSERT INTO t VALUES (9, 0)"])
def test_rollback_to_savepoint_wakes_the_waiter(connect, statement):
    holder, waiter = connect(), connect()
    holder.execute(SETUP.format(options=HASH))
    holder.execute(f"BEGIN; SAVEPOINT s; {statement}; SAVEPOINT t; {ADD_ONE} WHERE id = 2")
    is_waiting = f"SELECT cardinality(pg_blocking_pids({waiter.info.backend_pid})) > 0"
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(waiter.execute, statement)
        try:
            for savepoint in "ts":
                wait_until(lambda: holder.execute(is_waiting).fetchone()[0])
                holder.execute(f"ROLLBACK TO {savepoint}")
            assert future.result(60).rowcount == 1
        finally:
            holder.execute("COMMIT")


def test_upsert_survives_the_cleanup_of_the_version_that_it_waited_for(cluster, connect):
    upserter, first, second, monitor = (connect() for _ in range(4))
    monitor.execute(SETUP.format(options=HASH))
    update = f"{ADD_ONE} WHERE id = 1"
    pid = upserter.info.backend_pid

    def wait_until_blocked_by(blocker):
        query = f"SELECT {blocker.info.backend_pid} = ANY (pg_blocking_pids({pid}))"
        wait_until(lambda: monitor.execute(query).fetchone()[0])

    def count_dead_rows():
        monitor.execute("VACUUM t")
        query = "SELECT sum(dead_row_count) FROM mpp.get_node_sizes('t')"
        return monitor.execute(query).fetchone()[0]

    # The advisory lock makes the upsert find a version that is newer than its snapshot.
    first.execute("SELECT pg_advisory_lock(1)")
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(
            upserter.execute,
            "INSERT INTO t SELECT 1, 0 FROM pg_advisory_xact_lock(1)"
            " ON CONFLICT (id) DO UPDATE SET value = t.value + 1 RETURNING value",
        )
        wait_until_blocked_by(first)
        first.execute(update)
        second.execute("BEGIN; SELECT * FROM t WHERE id = 1 FOR UPDATE")
        first.execute("SELECT pg_advisory_unlock(1)")
        wait_until_blocked_by(second)
        cluster.coordinator.arm_fault("row_lock_after_wait", "pause")
        try:
            second.execute(f"{update}; COMMIT")
            cluster.coordinator.wait_for_fault("row_lock_after_wait")
            wait_until(lambda: count_dead_rows() == 1)
        finally:
            cluster.coordinator.disarm_fault("row_lock_after_wait")
        assert future.result(60).fetchall() == [(13,)]


def test_deadlock_across_nodes_is_detected(connect):
    steps = [
        ("a", f"SET deadlock_timeout = '1h'; BEGIN; {ADD_ONE} WHERE id <= 4"),
        ("b", f"SET deadlock_timeout = '500ms'; BEGIN; {ADD_ONE} WHERE id > 4"),
        ("a", f"{ADD_ONE} WHERE id = 8"),
        ("b", f"{ADD_ONE} WHERE id <= 4"),
        ("a", "COMMIT"),
    ]
    outcomes, rows = run_interleaving(connect, SETUP.format(options=HASH), steps)
    # The later waits end by themselves, possibly before they are observed.
    assert [has_waited for _, has_waited, *_ in outcomes[:3]] == [False, False, True]
    assert [sqlstate for _, _, sqlstate, *_ in outcomes] == [None, None, None, "40P01", None]
    assert rows == [(key, 10 * key + (key <= 4 or key == 8)) for key in range(1, 9)]


@pytest.mark.parametrize(
    ("concurrent_change", "expected_sqlstate"),
    [
        ("SELECT", None),
        ("DELETE FROM t WHERE id = 5", None),
        ("UPDATE t SET value = 0 WHERE id = 5", "40001"),
        ("INSERT INTO t VALUES (70, 0)", "40001"),
    ],
)
def test_batch_of_skipped_rows_is_checked_against_the_snapshot(
    compare_interleaving, concurrent_change, expected_sqlstate
):
    insert = "INSERT INTO t SELECT n % 80, 1 FROM generate_series(1, 90) n ON CONFLICT DO NOTHING"
    outcomes = compare_interleaving(
        [
            ("a", "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t"),
            ("b", concurrent_change),
            ("a", insert),
            ("a", "COMMIT"),
        ]
    )
    assert outcomes[2][2] == expected_sqlstate


def test_waiters_for_one_row_are_served_in_order(connect):
    """A heap is no reference here: its waiters race for the row's new version."""
    append_digit = "BEGIN; UPDATE t SET value = value * 10 + {} WHERE id = 1"
    updates = [(name, append_digit.format(digit)) for digit, name in enumerate("abc")]
    steps = [*updates, *((name, "COMMIT") for name in "abc")]
    outcomes, rows = run_interleaving(connect, SETUP.format(options=HASH), steps)
    assert [has_waited for _, has_waited, *_ in outcomes] == [False, True, True] + [False] * 3
    assert [sqlstate for _, _, sqlstate, *_ in outcomes] == [None] * 6
    assert rows == [(1, 10012), *((key, 10 * key) for key in range(2, 9))]


def test_row_that_moved_to_another_node_is_a_serialization_failure(connect):
    steps = [("a", "BEGIN; UPDATE t SET id = id + 100"), ("b", ADD_ONE), ("a", "COMMIT")]
    outcomes, rows = run_interleaving(connect, SETUP.format(options=HASH), steps)
    assert outcomes[1][2] == "40001"
    assert rows == [(n + 100, n * 10) for n in range(1, 9)]


@pytest.mark.parametrize(
    "change",
    [
        "TRUNCATE t CASCADE",
        "ALTER TABLE t ALTER value TYPE numeric",
        "ALTER TABLE t SET (mpp.replicated)",
        "CREATE TABLE u AS TABLE t; DROP TABLE t CASCADE; ALTER TABLE u RENAME TO t",
    ],
)
def test_older_snapshot_never_sees_an_empty_table(connect, change):
    reader, writer = connect(), connect()
    writer.execute(SETUP.format(options=HASH))
    writer.execute(f"BEGIN; {change}; INSERT INTO t VALUES (9); ROLLBACK")
    assert reader.execute("SELECT count(*) FROM t").fetchone() == (8,)
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    writer.execute(change)
    with pytest.raises(psycopg.errors.SerializationFailure):
        reader.execute("SELECT count(*) FROM t")


def test_concurrent_whole_table_updates_do_not_deadlock(connect):
    connect().execute("CREATE TABLE t AS SELECT n AS id, 0 AS value FROM generate_series(1, 300) n")

    def run_updates(connection):
        for _ in range(10):
            connection.execute(ADD_ONE)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(run_updates, [connect() for _ in range(4)]))
    assert connect().execute("SELECT DISTINCT value FROM t").fetchall() == [(40,)]


@pytest.mark.parametrize(
    "statement",
    [
        ADD_ONE,
        "DELETE FROM t",
        "SELECT * FROM t FOR UPDATE",
        "MERGE INTO t USING s ON t.id = s.id WHEN MATCHED AND t.value >= 0 THEN DELETE",
        "INSERT INTO t TABLE s ON CONFLICT (id) DO UPDATE SET value = 1",
    ],
)
@pytest.mark.parametrize("options", [HASH, "mpp.replicated"])
def test_blocked_statement_holds_no_later_row(connect, statement, options):
    """The first row has the newest version, which must not move it in the lock order."""
    holder, waiter = connect(), connect()
    holder.execute(f"{SETUP.format(options=options)}; CREATE TABLE s AS TABLE t")
    first_id = holder.execute("SELECT id FROM t ORDER BY ctid LIMIT 1").fetchone()[0]
    holder.execute(f"{ADD_ONE} WHERE id = {first_id}")
    holder.execute(f"BEGIN; SELECT FROM t WHERE id = {first_id} FOR UPDATE")
    is_waiting = f"SELECT {holder.info.backend_pid} = ANY (pg_blocking_pids(%s))"
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(waiter.execute, statement)
        try:
            wait_until(lambda: holder.execute(is_waiting, [waiter.info.backend_pid]).fetchone()[0])
            holder.execute("SELECT FROM t FOR UPDATE NOWAIT")
        finally:
            holder.execute("ROLLBACK")
        assert future.result(60).rowcount == 8


def test_merge_locks_only_the_rows_that_it_changes(compare_interleaving):
    merge = """
        MERGE INTO t USING generate_series(1, 9) n ON t.id = n
        WHEN MATCHED AND value = 10 THEN DO NOTHING
        WHEN MATCHED AND value < 40 THEN UPDATE SET value = 0
        WHEN MATCHED AND value > n * 10 - 1 AND n > 6 THEN DELETE"""
    compare_interleaving(
        [
            ("a", f"BEGIN; {merge}"),
            ("b", "SELECT * FROM t FOR KEY SHARE SKIP LOCKED"),
            ("b", "SELECT * FROM t FOR UPDATE SKIP LOCKED"),
            ("a", "COMMIT"),
        ]
    )


@pytest.mark.parametrize("action", ["NOTHING", "UPDATE SET value = t.value + 1"])
def test_concurrent_bulk_upserts_do_not_deadlock(connect, action):
    connect().execute("CREATE TABLE t (id int PRIMARY KEY, value int)")
    upsert = (
        "INSERT INTO t SELECT n, 1 FROM generate_series({}, {}) n ON CONFLICT (id) DO " + action
    )

    def run_upserts(connection):
        return sum(
            connection.execute(upsert.format(n, n + 199)).rowcount for n in range(0, 2000, 200)
        )

    with ThreadPoolExecutor(4) as executor:
        row_count = sum(executor.map(run_upserts, [connect() for _ in range(4)]))
    assert row_count == (2000 if action == "NOTHING" else 8000)
    assert connect().execute("SELECT count(*), sum(value) FROM t").fetchone() == (2000, row_count)


def test_deadlock_with_a_bulk_update_aborts_the_smaller_transaction(connect):
    setup = SETUP.format(options=HASH) + "; INSERT INTO t SELECT generate_series(9, 2000), 0"
    begin = "SET deadlock_timeout = '200ms'; BEGIN"
    steps = [
        ("point", f"{begin}; {ADD_ONE} WHERE id = 1"),
        ("bulk", f"{begin}; {ADD_ONE} WHERE id > 1"),
        ("point", f"{ADD_ONE} WHERE id = 2"),
        # The first deadlock check of the waiter passes before the cycle exists.
        ("bulk", f"SELECT pg_sleep(0.3); {ADD_ONE} WHERE id = 1; COMMIT"),
    ]
    outcomes, rows = run_interleaving(connect, setup, steps)
    assert [outcome[2] for outcome in outcomes] == [None, None, "40P01", None]
    assert rows[:2] == [(1, 11), (2, 21)]


def test_repeated_deadlock_is_detected_before_deadlock_timeout(connect):
    # Each deadlock is a run of its own, because a step for a blocked session does not wait.
    for settings in (
        "deadlock_timeout = '10ms'",
        "deadlock_timeout = '40s'; SET lock_timeout = '30s'",
    ):
        steps = [
            ("a", f"SET deadlock_timeout = '1h'; BEGIN; {ADD_ONE} WHERE id = 1"),
            ("b", f"SET {settings}; BEGIN; {ADD_ONE} WHERE id = 2"),
            ("a", f"{ADD_ONE} WHERE id = 2; COMMIT"),
            ("b", f"{ADD_ONE} WHERE id = 1"),
            ("b", "ROLLBACK"),
        ]
        outcomes, rows = run_interleaving(connect, SETUP.format(options=HASH), steps)
        assert [outcome[2] for outcome in outcomes] == [None, None, None, "40P01", None]
        assert rows[:2] == [(1, 11), (2, 21)]


def test_bulk_writer_is_recognized_again_after_a_rollback(connect):
    bulk = connect()
    bulk.execute("CREATE TABLE t AS SELECT generate_series(1, 2000) AS id, 0 AS value")
    bulk.execute(f"BEGIN; SAVEPOINT first; {ADD_ONE}; ROLLBACK TO first; {ADD_ONE}")
    assert bulk.execute(
        "SELECT count(*) FROM pg_locks WHERE locktype = 'spectoken' AND pid = pg_backend_pid()"
    ).fetchone() == (1,)


def test_bulk_update_finishes_among_point_updates(connect):
    bulk = connect()
    bulk.execute("CREATE TABLE t (id int PRIMARY KEY, value int)")
    bulk.execute("INSERT INTO t SELECT n, 0 FROM generate_series(1, 20000) n")
    commit_counts = [0] * 4
    is_finished = False

    def run_transfers(worker_index):
        generator = random.Random(worker_index)
        connection = connect()
        connection.execute("SET deadlock_timeout = '100ms'")
        while not is_finished:
            source, target = sorted(generator.sample(range(1, 20000, 1000), 2))
            try:
                with connection.transaction():
                    connection.execute(f"UPDATE t SET value = value - 5 WHERE id = {source}")
                    connection.execute(f"UPDATE t SET value = value + 5 WHERE id = {target}")
                commit_counts[worker_index] += 1
            except psycopg.errors.DeadlockDetected:
                pass

    with ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(run_transfers, index) for index in range(4)]
        try:
            wait_until(lambda: all(commit_counts))
            for _ in range(3):
                assert bulk.execute(ADD_ONE).rowcount == 20000
        finally:
            is_finished = True
    for future in futures:
        future.result()
    assert bulk.execute("SELECT count(*), sum(value) FROM t").fetchone() == (20000, 60000)
