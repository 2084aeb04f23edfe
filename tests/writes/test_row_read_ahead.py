"""Work that the coordinator does ahead of PostgreSQL's executor is invisible to the statement."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from harness.node import send_signal, stop_processes
from harness.oracle import capture_outcome

COUNTERS = """
    CREATE TABLE counters (id int PRIMARY KEY, total bigint);
    INSERT INTO counters SELECT n, 0 FROM generate_series(1, 80) n;
    CREATE FUNCTION count_changes() RETURNS bigint LANGUAGE plpgsql AS
        'BEGIN RETURN (SELECT count(*) FROM counters WHERE total <> 0); END'
"""


def is_blocked(observer, connection):
    return observer.execute(
        "SELECT wait_event_type = 'Lock' AND pg_blocking_pids(pid) <> '{}'"
        " FROM pg_stat_activity WHERE pid = %s",
        [connection.info.backend_pid],
    ).fetchone()[0]


def wait_until_blocked(observer, connection):
    wait_until(lambda: is_blocked(observer, connection))


def test_fetch_of_no_row_from_a_locking_cursor(connect):
    connection = connect()
    connection.execute(COUNTERS)
    connection.execute("BEGIN; DECLARE next CURSOR FOR TABLE counters ORDER BY id FOR UPDATE")
    for _ in range(2):
        connection.execute("FETCH 0 FROM next")
    assert connection.execute("FETCH 1 FROM next").fetchall() == [(1, 0)]
    unlocked = connect().execute("SELECT count(*) FROM (TABLE counters FOR UPDATE SKIP LOCKED) s")
    assert unlocked.fetchone() == (79,)


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE counters SET total = 1::limited",
        "UPDATE counters SET total = 1 + (SELECT count_changes() WHERE id > 0)",
        "UPDATE counters SET total = nextval('numbers') RETURNING total = currval('numbers')",
        "UPDATE counters SET total = 1 + length(query_to_xml("
        "'SELECT id * 0 FROM counters WHERE total <> 0', false, true, '')::text)",
        "INSERT INTO counters SELECT 100 + n, 1 FROM generate_series(1, 80) n"
        " ON CONFLICT DO NOTHING RETURNING (SELECT count_changes() WHERE id > 0)",
        "WITH added AS (INSERT INTO counters SELECT 100 + n, 1 FROM generate_series(1, 80) n"
        " ON CONFLICT DO NOTHING RETURNING id) SELECT count_changes() FROM added",
        "INSERT INTO counters SELECT n, 1 FROM generate_series(160, 1, -1) n"
        " ON CONFLICT (id) DO UPDATE SET total = 2 WHERE count_changes() < 100",
        "INSERT INTO counters SELECT 100 + n, total FROM generate_series(1, 80) n, XMLTABLE('/a'"
        " PASSING xmlelement(name a, count_changes() + n * 0 + 1) COLUMNS total int PATH '.')"
        " ON CONFLICT DO NOTHING",
    ],
)
def test_volatile_code_sees_exactly_the_earlier_rows(oracle, statement):
    oracle.execute(f"""{COUNTERS};
        CREATE SEQUENCE numbers;
        CREATE DOMAIN limited AS int CHECK (count_changes() < 40)""")
    oracle.assert_same_outcome(statement)
    oracle.assert_same_result("SELECT total FROM counters")


def test_volatile_constraint_of_an_upsert_sees_exactly_the_earlier_rows(oracle):
    oracle.execute(
        f"{COUNTERS}; ALTER TABLE counters ADD CHECK (count_changes() < id - 100) NOT VALID"
    )
    oracle.assert_same_result("""
        INSERT INTO counters SELECT 100 + n, 1 FROM generate_series(1, 80) n
        ON CONFLICT DO NOTHING""")


@pytest.mark.parametrize("action", ["NOTHING", "UPDATE SET total = 2"])
def test_upsert_whose_key_another_transaction_inserts(connect, action):
    connection, other = connect(), connect()
    connection.execute(f"{COUNTERS}; SET mpp.bulk_modification_rows = -1")
    barrier = threading.Barrier(2)

    def insert_keys():
        for first_key in range(1000, 150_000, 1000):
            barrier.wait(60)
            for key in range(first_key, first_key + 80, 8):
                other.execute(f"INSERT INTO counters VALUES ({key}, 0) ON CONFLICT DO NOTHING")

    returned_count = 0
    with ThreadPoolExecutor(1) as executor:
        insertion = executor.submit(insert_keys)
        try:
            for first_key in range(1000, 150_000, 1000):
                barrier.wait(60)
                returned_count += connection.execute(
                    f"INSERT INTO counters SELECT {first_key} + n, 1 FROM generate_series(0, 79) n"
                    f" ON CONFLICT (id) DO {action}"
                ).rowcount
        except psycopg.Error:
            barrier.abort()
            raise
        insertion.result()
    assert connection.execute("SELECT count_changes()").fetchone() == (returned_count,)


@pytest.mark.parametrize("action", ["NO ACTION", "CASCADE"])
def test_referenced_row_is_deleted_after_a_concurrent_update(connect, action):
    connection = connect()
    connection.execute(f"""{COUNTERS};
        CREATE TABLE readings (counter_id int REFERENCES counters ON DELETE {action})""")
    connection.execute("BEGIN; INSERT INTO readings VALUES (1)")
    connect().execute("UPDATE counters SET total = 5 WHERE id = 1")
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        connection.execute("DELETE FROM counters WHERE id = 1; INSERT INTO readings VALUES (1)")


@pytest.mark.parametrize("bulk_row_count", [-1, 0])
def test_key_share_lock_survives_an_update_of_the_distribution_key(connect, bulk_row_count):
    holder, writer = connect(), connect()
    holder.execute("""
        CREATE TABLE entries (id int, account_id int) WITH (mpp.distributed_by = 'account_id');
        INSERT INTO entries SELECT n, n FROM generate_series(1, 30) n""")
    holder.execute("BEGIN; SELECT FROM entries FOR KEY SHARE")
    writer.execute(f"SET lock_timeout = '50ms'; SET mpp.bulk_modification_rows = {bulk_row_count}")
    with pytest.raises(psycopg.errors.LockNotAvailable):
        writer.execute("UPDATE entries SET account_id = account_id + 100")


LOCKING_STATEMENTS = [
    "UPDATE counters SET total = add_one(total) RETURNING id",
    "DELETE FROM counters WHERE add_one(total) > 0 RETURNING id",
    "WITH locked AS (SELECT id FROM counters FOR UPDATE) TABLE locked",
    "SELECT * FROM list_locked_ids()",
    "SELECT c.id FROM counters c JOIN staging s USING (id) FOR UPDATE",
    "INSERT INTO counters SELECT id, 0 FROM staging"
    " ON CONFLICT (id) DO UPDATE SET total = 1 RETURNING id",
]


@pytest.mark.parametrize("statement", LOCKING_STATEMENTS)
def test_rows_are_locked_in_a_repeatable_order(connection, statement):
    connection.execute(f"""{COUNTERS};
        CREATE TABLE staging AS SELECT id FROM counters;
        CREATE FUNCTION add_one(bigint) RETURNS bigint LANGUAGE plpgsql AS
            'BEGIN RETURN $1 + 1; END';
        CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
        CREATE TRIGGER keep_row BEFORE INSERT ON counters FOR EACH ROW EXECUTE FUNCTION keep_row();
        CREATE FUNCTION list_locked_ids() RETURNS SETOF int LANGUAGE plpgsql AS $$
            DECLARE locked_id int;
            BEGIN
                FOR locked_id IN SELECT id FROM counters FOR UPDATE LOOP
                    RETURN NEXT locked_id;
                END LOOP;
            END $$;
        ANALYZE counters, staging""")
    orders = set()
    for round_index in range(8):
        # The new versions are scanned last.
        for table in ("counters", "staging"):
            connection.execute(f"UPDATE {table} SET id = id WHERE id % 8 = {round_index}")
        with connection.transaction(force_rollback=True):
            orders.add(tuple(connection.execute(statement).fetchall()))
    assert len(orders) == 1
    assert sorted(orders.pop()) == [(n,) for n in range(1, 81)]


VOLATILE_IDENTITY = """
    CREATE FUNCTION copy_value(bigint) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'"""


@pytest.mark.parametrize("is_partitioned", [False, True])
@pytest.mark.parametrize(
    "clause", ["", "WHERE id IN (TABLE staging)", "FROM generate_series(1, 80) n WHERE n = id"]
)
def test_volatile_update_locks_in_the_order_of_other_updates(connection, is_partitioned, clause):
    partitions = """PARTITION BY RANGE (id);
        CREATE TABLE other PARTITION OF t DEFAULT;
        CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (30)"""
    connection.execute(f"""{VOLATILE_IDENTITY};
        SET mpp.bulk_modification_rows = -1;
        CREATE TABLE t (id int PRIMARY KEY, total bigint) {partitions * is_partitioned};
        INSERT INTO t SELECT n, n FROM generate_series(1, 80) n;
        CREATE TABLE staging AS SELECT generate_series(1, 800) AS id;
        ANALYZE t, staging""")
    expected = connection.execute("UPDATE t SET total = total RETURNING id, total + id").fetchall()
    update = f"UPDATE t SET total = copy_value(total) + id {clause} RETURNING id, total"
    assert connection.execute(update).fetchall() == expected


def test_volatile_update_locks_a_heap_partition_last(connection):
    connection.execute(f"""{VOLATILE_IDENTITY};
        CREATE TABLE t (id int PRIMARY KEY, total bigint) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (30) USING heap;
        CREATE TABLE other PARTITION OF t DEFAULT;
        INSERT INTO t SELECT n, n FROM generate_series(1, 80) n""")
    expected = connection.execute("UPDATE t SET total = 0 RETURNING id").fetchall()
    update = "UPDATE t SET total = copy_value(total) RETURNING id"
    assert connection.execute(update).fetchall() == expected


REVERSED_PARTITIONS = """
    CREATE TABLE t (id int PRIMARY KEY, total bigint) PARTITION BY RANGE (id);
    CREATE TABLE other PARTITION OF t DEFAULT;
    CREATE TABLE middle PARTITION OF t FOR VALUES FROM (30) TO (60);
    CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (30);
    INSERT INTO t SELECT n, n FROM generate_series(1, 80) n"""


@pytest.mark.parametrize("condition", ["id > (SELECT 0)", "id > (SELECT 40)", "id < (SELECT 20)"])
def test_volatile_update_locks_pruned_partitions_in_order(connection, condition):
    connection.execute(f"{VOLATILE_IDENTITY}; {REVERSED_PARTITIONS}")
    # A bulk modification returns its rows in any order.
    connection.execute("SET mpp.bulk_modification_rows = -1")
    expected, actual = (
        connection.execute(
            f"UPDATE t SET total = {value} WHERE {condition} RETURNING id"
        ).fetchall()
        for value in ("0", "copy_value(total)")
    )
    assert actual == expected


def test_sorted_partitions_are_pruned_again(oracle):
    oracle.execute(f"{VOLATILE_IDENTITY}; {REVERSED_PARTITIONS}")
    oracle.assert_same_result("""
        SELECT * FROM unnest(ARRAY[0, 70, 25, NULL, 5, 55, -5, 40]) n, LATERAL (
            SELECT id FROM t WHERE id BETWEEN n AND n + 10 AND copy_value(id) > 0 FOR UPDATE) s""")


SERIES_UPDATE = "UPDATE counters SET total = 0 FROM generate_series(1, 800) n WHERE n = id"


@pytest.mark.parametrize(
    "statement",
    [
        f"{SERIES_UPDATE} AND copy_value(n + id) > 0",
        f"{SERIES_UPDATE} AND copy_value(id) > 0",
        """UPDATE counters SET total = (SELECT copy_value(n))
            FROM generate_series(1, 800) n WHERE n = id""",
        "DELETE FROM counters WHERE id IN (TABLE staging) AND copy_value(id) > 0",
        """DELETE FROM counters
            WHERE NOT EXISTS (SELECT FROM staging WHERE -n = id) AND copy_value(id) > 0""",
        """DELETE FROM counters USING staging a LEFT JOIN staging b ON b.n = a.n + 1, staging c
            WHERE a.n = id AND c.n = id AND copy_value(id + coalesce(b.n, 0)) > 0""",
        pytest.param(
            f"{SERIES_UPDATE} AND copy_value(n) > 0",
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="a volatile source must see the earlier changes, so it keeps its join side",
            ),
        ),
    ],
    ids=["join", "target", "subquery", "semijoin", "antijoin", "three_joins", "source"],
)
def test_volatile_join_condition_locks_in_the_order_of_other_updates(connection, statement):
    connection.execute(f"""{COUNTERS}; {VOLATILE_IDENTITY};
        CREATE TABLE staging AS SELECT generate_series(1, 800) AS n;
        ANALYZE counters, staging""")
    expected = connection.execute("UPDATE counters SET total = 0 RETURNING id").fetchall()
    for setting in ("on", "off"):
        with connection.transaction(force_rollback=True):
            connection.execute(f"SET enable_hashjoin = {setting}")
            assert connection.execute(f"{statement} RETURNING id").fetchall() == expected


@pytest.mark.parametrize("setting", ["enable_partitionwise_join = on", "geqo_threshold = 2"])
def test_volatile_join_of_partitions_locks_in_the_order_of_other_updates(connection, setting):
    for table, step in [("t", 10), ("staging", 1)]:
        connection.execute(f"""
            CREATE TABLE {table} (id int PRIMARY KEY, total bigint) PARTITION BY RANGE (id);
            CREATE TABLE {table}_high PARTITION OF {table} FOR VALUES FROM (400) TO (900);
            CREATE TABLE {table}_low PARTITION OF {table} FOR VALUES FROM (0) TO (400);
            INSERT INTO {table} SELECT generate_series(1, 800, {step});
            ANALYZE {table}""")
    expected = connection.execute("UPDATE t SET total = 0 RETURNING id").fetchall()
    connection.execute(f"{VOLATILE_IDENTITY}; SET {setting}")
    update = """UPDATE t SET total = 0 FROM staging a, staging b
        WHERE a.id = t.id AND b.id = t.id AND copy_value(t.id) > 0 RETURNING t.id"""
    assert connection.execute(update).fetchall() == expected


@pytest.mark.parametrize(
    "condition",
    ["t.price = s.price", "t.price = s.price AND t.region = s.region", "t.id = s.region"],
    ids=["unhashable", "partly_hashable", "skewed"],
)
def test_volatile_join_does_not_compare_all_pairs(connection, condition):
    connection.execute(f"""{VOLATILE_IDENTITY};
        CREATE TABLE t AS
            SELECT n AS id, n::money AS price, n % 2 AS region FROM generate_series(1, 20000) n;
        CREATE TABLE s AS TABLE t;
        ANALYZE t, s""")
    explain = f"EXPLAIN DELETE FROM t USING s WHERE {condition} AND copy_value(t.id) > 0"
    for work_mem in ("64kB", "4MB"):
        connection.execute(f"SET work_mem = '{work_mem}'")
        assert "Join Filter" not in str(connection.execute(explain).fetchall())


def test_assignment_sees_the_effect_of_an_earlier_one_in_a_join(oracle):
    oracle.execute(f"{COUNTERS}; ALTER TABLE counters ADD tag text, ADD tag_copy text")
    oracle.assert_same_result("""
        UPDATE counters SET tag = set_config('app.tag', n::text, true),
            tag_copy = current_setting('app.tag', true)
        FROM generate_series(1, 80) n WHERE n = id RETURNING id, tag, tag_copy""")


def test_volatile_update_with_a_join_rechecks_a_changed_row(connect):
    holder, connection = connect(), connect()
    holder.execute(f"{COUNTERS}; {VOLATILE_IDENTITY}")
    holder.execute("BEGIN; UPDATE counters SET total = 1000 WHERE id IN (7, 8)")
    with ThreadPoolExecutor(1) as executor:
        update = executor.submit(
            connection.execute,
            """WITH changed AS (
                UPDATE counters SET total = copy_value(total + n) FROM generate_series(1, 80) n
                WHERE n = id RETURNING total)
            SELECT sum(total) FROM changed""",
        )
        wait_until_blocked(connect(), connection)
        holder.execute("COMMIT")
        assert update.result().fetchone() == (2000 + 80 * 81 // 2,)


def test_upserts_from_two_tables_lock_their_keys_in_one_order(connection):
    connection.execute("""
        CREATE TABLE t (id bigserial, code int PRIMARY KEY, amount int);
        CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
        CREATE TRIGGER keep_row BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION keep_row();
        CREATE TABLE a AS SELECT n AS amount, n AS code FROM generate_series(1, 60) n;
        CREATE TABLE b AS SELECT -n AS amount, n AS code FROM generate_series(1, 60) n""")
    upsert = """INSERT INTO t (amount, code) SELECT amount, code FROM {}
        ON CONFLICT (code) DO UPDATE SET amount = excluded.amount RETURNING code"""
    first, second = (connection.execute(upsert.format(name)).fetchall() for name in "ab")
    assert first == second


def test_first_row_of_a_window_partition_wins_in_the_second_key(oracle):
    oracle.execute("""
        CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE) WITH (mpp.replicated);
        CREATE TABLE s AS SELECT n AS id, n % 7 AS code FROM generate_series(1, 60) n""")
    oracle.assert_same_result("""
        INSERT INTO t SELECT 1000 * row_number() OVER (PARTITION BY code ORDER BY id) + id, code
        FROM s ON CONFLICT DO NOTHING""")
    oracle.assert_same_result("TABLE t")


def test_upsert_does_not_wait_for_an_update_that_a_trigger_has_skipped(connect):
    holder, connection = connect(), connect()
    holder.execute(f"""{COUNTERS};
        CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER skip BEFORE UPDATE ON counters FOR EACH ROW EXECUTE FUNCTION skip_row()""")
    holder.execute("BEGIN; UPDATE counters SET total = 1 WHERE id = 1")
    connection.execute("SET lock_timeout = '100ms'")
    assert (
        connection.execute("INSERT INTO counters VALUES (1) ON CONFLICT DO NOTHING").rowcount == 0
    )


def test_trigger_finds_its_row_by_ctid(oracle):
    oracle.execute("""
        CREATE TABLE parcels (id int PRIMARY KEY, marks text DEFAULT '');
        CREATE FUNCTION mark_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            UPDATE parcels SET marks = marks || tg_op
                WHERE ctid = new.ctid AND tableoid = new.tableoid;
            RETURN NULL;
        END $$;
        CREATE TRIGGER mark_row AFTER INSERT OR UPDATE OF id ON parcels
            FOR EACH ROW EXECUTE FUNCTION mark_row();
        INSERT INTO parcels SELECT generate_series(1, 20);
        UPDATE parcels SET id = -id WHERE id < 10""")
    assert ("-1", "INSERTUPDATE") in oracle.assert_same_result("TABLE parcels")


def test_key_is_evaluated_when_its_scan_starts(oracle):
    oracle.execute(f"""{COUNTERS}; SET app.id = 1;
        CREATE FUNCTION select_row() RETURNS trigger LANGUAGE plpgsql AS
            $$ BEGIN PERFORM set_config('app.id', '2', true); RETURN NULL; END $$;
        CREATE TRIGGER select_row BEFORE UPDATE ON counters EXECUTE FUNCTION select_row()""")
    condition = "WHERE id = current_setting('app.id')::int"
    oracle.assert_same_result(f"UPDATE counters SET total = 1 {condition} RETURNING id")
    oracle.assert_same_result(
        f"WITH d AS (DELETE FROM counters {condition}) SELECT set_config('app.id', '3', true)"
    )
    oracle.assert_same_result("TABLE counters")


def test_sorted_scan_is_rescanned(oracle):
    oracle.execute(COUNTERS)
    oracle.assert_same_result("""
        SELECT n, (SELECT sum(id) FROM (SELECT id FROM counters WHERE id < n FOR SHARE) locked),
            EXISTS (SELECT FROM counters WHERE id > n * 20 FOR SHARE)
        FROM generate_series(1, 6) n""")


@pytest.mark.parametrize("action", ["NOTHING", "UPDATE SET total = counters.total + 1000"])
def test_upsert_is_not_overtaken_by_later_updates(start_cluster, action):
    cluster = start_cluster(1, {"deadlock_timeout": "10min"})
    observer, connection, holder, *idle = (cluster.connect() for _ in range(5))
    observer.execute(COUNTERS)
    update = "BEGIN; UPDATE counters SET total = total + 1 WHERE id = 1"
    holder.execute(update)
    pid = connection.info.backend_pid
    head_query = f"SELECT FROM pg_locks WHERE locktype = 'tuple' AND granted AND pid = {pid}"
    with ThreadPoolExecutor(3) as executor:
        queue = []

        def queue_update(updater):
            queue.append((updater, executor.submit(updater.execute, update)))
            wait_until_blocked(observer, updater)

        for updater in idle:
            queue_update(updater)
        upsert = executor.submit(
            connection.execute, f"INSERT INTO counters VALUES (1, 0) ON CONFLICT (id) DO {action}"
        )
        commit_count = 0
        while commit_count < 40:
            wait_until(lambda: upsert.done() or is_blocked(observer, connection))
            if upsert.done():
                break
            # The upsert loses every race, unless it is the first in the row's queue.
            if observer.execute(head_query).rowcount == 0:
                stop_processes([pid])
            try:
                holder.execute("COMMIT")
                wait_until(lambda: any(future.done() for _, future in queue))
            finally:
                send_signal([pid], signal.SIGCONT)
            commit_count += 1
            entry = next(entry for entry in queue if entry[1].done())
            queue.remove(entry)
            queue_update(holder)
            holder = entry[0]
        for _, future in queue:
            future.add_done_callback(lambda done: done.result().execute("COMMIT"))
        holder.execute("COMMIT")
        upsert.result()
    assert commit_count < 40


@pytest.mark.parametrize(
    "command", ["UPDATE counters SET total = 4 FROM", "DELETE FROM counters USING"]
)
@pytest.mark.parametrize(
    ("body", "sqlstate"),
    [
        ("UPDATE counters SET total = 3 WHERE id = 1", "27000"),
        ("DELETE FROM counters WHERE id = 1", None),
        ("SELECT", None),
    ],
    ids=["update", "delete", "none"],
)
def test_recheck_finds_a_change_by_a_function_of_the_statement(connect, command, body, sqlstate):
    holder, connection = connect(), connect()
    holder.execute(f"""{COUNTERS};
        CREATE FUNCTION change_counter() RETURNS void LANGUAGE sql AS '{body}'""")
    holder.execute("BEGIN; UPDATE counters SET total = 1 WHERE id = 1")
    with ThreadPoolExecutor(1) as executor:
        outcome = executor.submit(
            capture_outcome,
            connection,
            f"""WITH changed AS (
                UPDATE counters SET total = 2 WHERE id = 1 RETURNING change_counter())
            {command} changed""",
        )
        wait_until_blocked(connect(), connection)
        holder.execute("COMMIT")
        assert outcome.result().sqlstate == sqlstate


def assert_same_recheck(connect, function_body, statement):
    """Compares `statement` with a heap, after a concurrent update of the only row."""
    holder, connection, observer = connect(), connect(), connect()
    outcomes = []
    for method in ("heap", "mpp"):
        holder.execute(f"""
            CREATE TABLE t (id int PRIMARY KEY, total int) PARTITION BY RANGE (id) USING {method};
            CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (100);
            CREATE TABLE high PARTITION OF t DEFAULT;
            INSERT INTO t VALUES (1, 0);
            CREATE OR REPLACE FUNCTION move_row() RETURNS void LANGUAGE plpgsql
                AS 'BEGIN {function_body}; END'""")
        holder.execute("BEGIN; UPDATE t SET total = 1")
        with ThreadPoolExecutor(1) as executor:
            outcome = executor.submit(capture_outcome, connection, statement)
            wait_until_blocked(observer, connection)
            holder.execute("COMMIT")
            outcomes.append((outcome.result().sqlstate, sorted(holder.execute("TABLE t"))))
        holder.execute("DROP TABLE t")
    assert outcomes[1] == outcomes[0]


@pytest.mark.parametrize("new_id", [2, 3, 4, 100])
@pytest.mark.parametrize("is_nested", [False, True])
def test_recheck_finds_a_row_that_its_statement_has_moved(connect, new_id, is_nested):
    assert_same_recheck(
        connect,
        f"UPDATE t SET id = {new_id} WHERE id = 1",
        f"""WITH changed AS (UPDATE t SET id = {1 if is_nested else new_id} RETURNING move_row())
        UPDATE t SET total = 4 FROM changed""",
    )


LATER_MOVE = "UPDATE t SET total = 7; UPDATE t SET id = 100"
ABORTED_MOVE = "BEGIN UPDATE t SET id = 100; PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN NULL; END"


@pytest.mark.parametrize(
    "function_body",
    [
        f"SET mpp.bulk_modification_rows = -1; {LATER_MOVE}",
        f"SET mpp.bulk_modification_rows = -1; {LATER_MOVE}; EXCEPTION WHEN OTHERS THEN NULL",
        f"SET mpp.bulk_modification_rows = 0; {LATER_MOVE}",
        *(
            f"{ABORTED_MOVE}; SET mpp.bulk_modification_rows = 0; UPDATE t SET id = {new_id}"
            for new_id in (2, 3, 4)
        ),
        "SET mpp.bulk_modification_rows = -1; UPDATE t SET id = 2; UPDATE t SET id = 100",
    ],
    ids=["coordinator", "subtransaction", "nodes", "aborted_2", "aborted_3", "aborted_4", "shard"],
)
def test_recheck_finds_a_partition_move_among_other_changes(connect, function_body):
    assert_same_recheck(
        connect,
        function_body,
        """WITH changed AS MATERIALIZED (SELECT move_row())
        SELECT * FROM t WHERE EXISTS (TABLE changed) FOR UPDATE""",
    )


@pytest.mark.parametrize("min_row_count", [-1, 0], ids=["coordinator", "nodes"])
@pytest.mark.parametrize(
    ("later_change", "statement"),
    [
        ("DELETE FROM t", "UPDATE t SET total = 4 WHERE EXISTS (TABLE changed)"),
        (
            "INSERT INTO t VALUES (50, 0); UPDATE t SET id = 100 WHERE id = 50",
            "SELECT * FROM t WHERE EXISTS (TABLE changed) FOR UPDATE",
        ),
        (
            "UPDATE t SET id = 4; UPDATE t SET id = 5, total = 5; DELETE FROM t",
            "DELETE FROM t WHERE EXISTS (TABLE changed)",
        ),
        (
            "MERGE INTO t USING (SELECT) ON true WHEN MATCHED THEN UPDATE SET id = 1;"
            " DELETE FROM t",
            "UPDATE t SET total = 4 WHERE EXISTS (TABLE changed)",
        ),
        ("UPDATE t SET total = 9", "UPDATE t SET total = 4 WHERE EXISTS (TABLE changed)"),
        (
            "BEGIN UPDATE t SET id = 1; RAISE division_by_zero; EXCEPTION WHEN OTHERS THEN END;"
            " UPDATE t SET id = 100",
            "SELECT * FROM t WHERE EXISTS (TABLE changed) FOR UPDATE",
        ),
    ],
    ids=["deletion", "move_of_another_row", "three_moves", "merge", "update", "rollback"],
)
def test_recheck_skips_a_row_that_has_left_its_shard(
    connect, later_change, statement, min_row_count
):
    # The first UPDATE waits for the holder, so that the nodes could apply the others.
    assert_same_recheck(
        connect,
        f"""SET mpp.bulk_modification_rows = {min_row_count};
            UPDATE t SET total = 7; UPDATE t SET id = 3; {later_change}""",
        f"WITH changed AS MATERIALIZED (SELECT move_row()) {statement}",
    )


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE counters SET id = id - 1",
        "UPDATE counters SET id = copy_value(id - 1)",
        """MERGE INTO counters USING (SELECT id AS n FROM counters ORDER BY id) s ON id = n
            WHEN MATCHED THEN UPDATE SET id = n + 1""",
        """UPDATE counters SET id = id - 1, total = (SELECT copy_value(total))
            WHERE id NOT IN (TABLE readings)""",
        pytest.param(
            "UPDATE counters SET id = id - 1 WHERE copy_value(total) >= 0",
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="the rows need the key order, and a volatile condition prevents early locks",
            ),
        ),
    ],
    ids=["update", "volatile_update", "ordered_merge", "volatile_subquery", "volatile_condition"],
)
def test_chain_of_keys_locks_in_the_order_of_other_updates(connect, statement):
    holder, connection, observer = connect(), connect(), connect()
    holder.execute(f"""{COUNTERS}; {VOLATILE_IDENTITY}; SET mpp.bulk_modification_rows = -1;
        CREATE TABLE readings (id int REFERENCES counters ON UPDATE CASCADE)""")
    ids = holder.execute("UPDATE counters SET total = 0 RETURNING id").fetchall()
    holder.execute("BEGIN")
    holder.execute("UPDATE counters SET total = 1 WHERE id = %s", ids[40])
    with ThreadPoolExecutor(1) as executor:
        update = executor.submit(connection.execute, statement)
        wait_until_blocked(observer, connection)
        unlocked_ids = observer.execute("SELECT id FROM counters FOR UPDATE SKIP LOCKED").fetchall()
        holder.execute("COMMIT")
        assert update.result().rowcount == 80
    assert sorted(unlocked_ids) == sorted(ids[41:])
