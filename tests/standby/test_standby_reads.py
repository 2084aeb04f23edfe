"""A statement on the standby sees every commit that was acknowledged before it, or fails."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background
from harness.manual_hosts import ManualHosts

VALUE = "SELECT min(value) FROM counters"
INCREMENT = "UPDATE counters SET value = value + 1"
LACKS_COMMITS = "this standby coordinator may lack commits"


def create_counters(hosts):
    hosts.execute("""
        CREATE TABLE counters USING heap AS SELECT generate_series(1, 2000) AS id, 0 AS value;
        ALTER TABLE counters SET (autovacuum_enabled = false);
        CREATE FUNCTION get_value() RETURNS int STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN min(value) FROM counters; END'""")
    hosts.wait_for_replay()


@pytest.fixture(scope="module")
def shared_hosts(tmp_path_factory):
    settings = {"mpp.peer_timeout": "60s", "autovacuum": "off"}
    with ManualHosts(tmp_path_factory.mktemp("reads") / "hosts", 1, settings) as hosts:
        hosts.start()
        hosts.execute("CREATE ROLE analyst IN ROLE pg_read_all_data")
        yield hosts


@pytest.fixture
def hosts(shared_hosts):
    create_counters(shared_hosts)
    yield shared_hosts
    shared_hosts.execute("""
        DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO PUBLIC;
        DROP SCHEMA IF EXISTS newer CASCADE; DROP ROLE IF EXISTS newer_role""")


@pytest.fixture
def reader(hosts):
    with hosts.connect(hosts.standby) as connection:
        yield connection


def read_during_lag(hosts, reader, changes, read):
    """Calls `read` after `changes` have been acknowledged, and before they are replayed."""
    waiter = (
        "SELECT 1 FROM pg_stat_activity"
        f" WHERE pid = {reader.info.backend_pid} AND wait_event = 'SyncRep'"
    )
    with ThreadPoolExecutor(1) as pool, hosts.connect(hosts.standby) as monitor:
        with hosts.standby.pause("startup"):
            for change in changes:
                hosts.execute(change)
            result = pool.submit(read)
            wait_until(lambda: result.done() or monitor.execute(waiter).fetchall())
        return result.result()


def fetch_value(connection, query, **options):
    return connection.execute(query, **options).fetchone()[0]


def read_prepared(connection):
    return fetch_value(connection, VALUE, prepare=True)


def read_copy(connection):
    with connection.cursor().copy(f"COPY ({VALUE}) TO STDOUT") as copy:
        return int(next(iter(list(copy.rows())))[0])


def read_cursor(connection):
    with connection.cursor("values", withhold=True) as cursor:
        return cursor.execute(VALUE).fetchone()[0]


def read_block(connection):
    connection.execute(f"DO $$ BEGIN PERFORM set_config('a.b', ({VALUE})::text, false); END $$")
    return int(fetch_value(connection, "SHOW a.b"))


@pytest.mark.parametrize("isolation", [None, "READ COMMITTED", "REPEATABLE READ"])
@pytest.mark.parametrize(
    "read",
    [
        pytest.param(lambda connection: fetch_value(connection, VALUE), id="query"),
        pytest.param(lambda connection: fetch_value(connection, "SELECT get_value()"), id="call"),
        read_prepared,
        read_copy,
        read_cursor,
        read_block,
    ],
)
def test_query_on_the_standby_sees_every_acknowledged_commit(hosts, reader, read, isolation):
    assert read(reader) == 0
    if isolation:
        reader.execute(f"BEGIN ISOLATION LEVEL {isolation}")
    assert read_during_lag(hosts, reader, [INCREMENT], lambda: read(reader)) == 1


def test_waiting_statement_does_not_block_the_removal_of_versions(hosts, reader):
    # Each update prunes the versions that the previous one has replaced.
    changes = [INCREMENT] * 3
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    assert read_during_lag(hosts, reader, changes, lambda: fetch_value(reader, VALUE)) == 3


def test_earlier_statement_of_the_transaction_does_not_block_the_replay(hosts, reader):
    reader.execute("BEGIN")
    assert read_prepared(reader) == 0
    for value in range(1, 20):
        hosts.execute(INCREMENT)
        assert read_prepared(reader) == value


def test_snapshots_in_use_do_not_advance(hosts, reader):
    reader.execute("BEGIN; DECLARE earlier CURSOR FOR SELECT get_value()")
    assert read_during_lag(hosts, reader, [INCREMENT], lambda: fetch_value(reader, VALUE)) == 1
    assert fetch_value(reader, "FETCH earlier") == 0
    reader.execute("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ")
    snapshot = fetch_value(reader, "SELECT pg_export_snapshot()")
    hosts.execute("INSERT INTO counters VALUES (0, -1)")
    with hosts.connect(hosts.standby) as importer:
        importer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        importer.execute(f"SET TRANSACTION SNAPSHOT '{snapshot}'")
        assert fetch_value(importer, VALUE) == 1
    assert fetch_value(reader, VALUE) == 1


@pytest.mark.parametrize("prepare", [False, True])
def test_statement_is_not_planned_with_an_old_catalog(hosts, reader, prepare):
    function = "CREATE OR REPLACE FUNCTION get_rate() RETURNS int IMMUTABLE RETURN {}"
    hosts.execute(function.format(1))
    hosts.wait_for_replay()
    reader.execute("SET ROLE analyst")

    def read():
        return fetch_value(reader, "SELECT get_rate()", prepare=prepare)

    assert read() == 1
    try:
        assert read_during_lag(hosts, reader, [function.format(2)], read) == 2
    except psycopg.errors.SerializationFailure:
        assert read() == 2


def test_table_is_not_looked_up_in_an_old_search_path(hosts, reader):
    reader.execute("SET search_path = newer, public")
    change = "CREATE SCHEMA newer; CREATE TABLE newer.counters USING heap AS SELECT 7 AS value"
    try:
        assert read_during_lag(hosts, reader, [change], lambda: fetch_value(reader, VALUE)) == 7
    except psycopg.errors.SerializationFailure:
        assert fetch_value(reader, VALUE) == 7


def test_catalog_query_with_an_empty_search_path_survives_unrelated_ddl(hosts, reader):
    reader.execute("SET search_path = ''")
    changes = ["CREATE ROLE newer_role", "ALTER TABLE counters ADD COLUMN note text"]
    query = "SELECT count(*) FROM pg_authid WHERE rolname = 'newer_role'"
    assert read_during_lag(hosts, reader, changes, lambda: fetch_value(reader, query)) == 1


def test_worker_of_a_dump_starts_while_its_leader_blocks_the_replay(hosts, reader):
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    snapshot = fetch_value(reader, "SELECT pg_export_snapshot()")
    with hosts.standby.pause("startup"), hosts.connect(hosts.standby) as worker:
        hosts.execute(INCREMENT)
        worker.execute("SET ROLE analyst; SET statement_timeout = '30s'")
        worker.execute("SELECT pg_catalog.set_config('search_path', 'public', false)")
        worker.execute("""
            SELECT set_config(name, 'view, foreign-table', false) FROM pg_settings
            WHERE name = 'restrict_nonsystem_relation_kind'""")
        worker.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        worker.execute(f"SET TRANSACTION SNAPSHOT '{snapshot}'")
        assert fetch_value(worker, VALUE) == 0


@pytest.mark.parametrize(
    "query", ["TABLE newer_table", "TABLE newer.notes", "SELECT note FROM counters"]
)
def test_stalled_standby_reports_no_new_object_as_missing(hosts, reader, query):
    reader.execute("SET statement_timeout = '1500ms'")
    with hosts.standby.pause("startup"):
        hosts.execute("""
            CREATE TABLE newer_table () USING heap; ALTER TABLE counters ADD COLUMN note text;
            CREATE SCHEMA newer; CREATE TABLE newer.notes () USING heap""")
        with pytest.raises(psycopg.OperationalError):
            reader.execute(query)


@pytest.mark.parametrize("is_in_path", [False, True])
def test_table_of_a_new_schema_is_not_reported_as_missing(hosts, reader, is_in_path):
    reader.execute("SET search_path = newer, public")
    query = "TABLE notes" if is_in_path else "TABLE newer.notes"
    with pytest.raises(psycopg.errors.UndefinedTable):
        reader.execute(query)
    change = "CREATE SCHEMA newer; CREATE TABLE newer.notes USING heap AS SELECT 7"
    # The first attempt must not leave the missing schema in the session's caches.
    with suppress(psycopg.errors.SerializationFailure):
        assert read_during_lag(hosts, reader, [change], lambda: fetch_value(reader, query)) == 7
    assert fetch_value(reader, query) == 7


@pytest.mark.parametrize(
    ("setup", "change", "query"),
    [
        (
            "CREATE FUNCTION get_limit() RETURNS int IMMUTABLE RETURN 1",
            "CREATE OR REPLACE FUNCTION get_limit() RETURNS int IMMUTABLE RETURN 2",
            "SELECT get_limit() = 2",
        ),
        (
            "CREATE VIEW limits AS SELECT 1 AS value",
            "CREATE OR REPLACE VIEW limits AS SELECT 2 AS value",
            "SELECT value = 2 FROM limits",
        ),
        (
            "CREATE TYPE color AS ENUM ('red')",
            "ALTER TYPE color ADD VALUE 'blue'",
            "SELECT cardinality(enum_range(NULL::color)) = 2",
        ),
        ("SELECT", "CREATE SEQUENCE tickets", "SELECT to_regclass('tickets') IS NOT NULL"),
        (
            "SELECT",
            "GRANT INSERT ON counters TO analyst",
            "SELECT has_table_privilege('analyst', 'counters', 'INSERT')",
        ),
        (
            "SELECT",
            "CREATE ROLE newer_role",
            "SELECT count(*) = 1 FROM pg_roles, unnest('{newer_role}'::name[]) n WHERE rolname = n",
        ),
    ],
    ids=["function", "view", "enum", "name", "privilege", "role"],
)
def test_stalled_standby_gives_a_monitor_no_old_result(hosts, reader, setup, change, query):
    hosts.execute(setup)
    hosts.wait_for_replay()
    assert not fetch_value(reader, query, prepare=True)
    reader.execute("SET statement_timeout = '1500ms'")
    with hosts.standby.pause("startup"):
        hosts.execute(change)
        with pytest.raises(psycopg.OperationalError):
            reader.execute(query, prepare=True)


def test_stalled_standby_uses_no_old_catalog_entry(hosts):
    hosts.execute("""
        CREATE ROLE dropped; CREATE SCHEMA dropped;
        CREATE OPERATOR dropped.= (function = int4eq, leftarg = int, rightarg = int);
        CREATE COLLATION dropped.bytes (locale = 'C');
        CREATE CAST (int AS date) WITHOUT FUNCTION; CREATE CAST (int2 AS bool) WITH INOUT;
        CREATE TYPE dropped.pair AS (a int)""")
    statements = [
        "SELECT 1 OPERATOR(dropped.=) 1",
        "SELECT 1 OPERATOR(dropped.=) ANY ('{1}')",
        "SELECT 'a' < 'B' COLLATE dropped.bytes",
        "SELECT FROM json_to_record('{}') AS (x dropped.pair)",
        "SELECT json_query('{}', '$' RETURNING dropped.pair)",
        "SELECT ARRAY[]::dropped.pair[]",
        "SELECT 5::date",
        "SELECT 1::int2::bool",
        "SELECT to_tsvector('dogs')",
        "SELECT plainto_tsquery('dogs')",
        "SELECT 'dogs' @@ 'dog'::text",
        "SELECT set_config('ROLE', 'dropped', false)",
        "SELECT set_config(lower('ROLE'), 'dropped', false)",
        "SELECT set_config(name, 'dropped', false) FROM lower('ROLE') name WHERE name = 'role'",
        "SET SESSION AUTHORIZATION dropped",
        "SET default_text_search_config = 'public.newer_words'",
    ]
    hosts.wait_for_replay()
    hosts.execute("TABLE counters", hosts.standby)

    def get_sqlstate(statement):
        try:
            with hosts.connect(hosts.standby) as connection:
                connection.execute("SET statement_timeout = '3s'")
                connection.execute(statement)
        except psycopg.Error as error:
            return error.sqlstate
        return None

    with hosts.standby.pause("startup"):
        hosts.execute("DROP SCHEMA dropped CASCADE; DROP ROLE dropped")
        hosts.execute("DROP CAST (int AS date); DROP CAST (int2 AS bool)")
        hosts.execute("CREATE TEXT SEARCH CONFIGURATION newer_words (copy = english)")
        runs = {statement: run_in_background(get_sqlstate, statement) for statement in statements}
        sqlstates = {statement: run.result() for statement, run in runs.items()}
    assert set(sqlstates.values()) <= {"08006", "57014"}, sqlstates


@pytest.mark.parametrize(
    "query",
    [
        "SELECT 255::text",
        "SELECT ('{255}'::int[])::text[]",
        "SELECT 255 || 'th'::text",
        "SELECT quote_literal(255)",
        "SELECT number::text FROM generate_series(255, 255) number",
        "SELECT 255::text, pg_backend_pid()",
        "SELECT pid::text FROM pg_stat_activity",
        "SELECT 'pid '::text || pg_backend_pid()",
        "SELECT length(current_setting('data_directory'))::text",
    ],
)
def test_stalled_standby_ignores_no_new_cast(hosts, reader, query):
    hosts.wait_for_replay()
    reader.execute("TABLE counters; SET statement_timeout = '1500ms'")
    try:
        with hosts.standby.pause("startup"):
            hosts.execute("CREATE CAST (int AS text) WITH FUNCTION to_hex(int)")
            with pytest.raises(psycopg.OperationalError):
                reader.execute(query)
    finally:
        hosts.execute("DROP CAST (int AS text)")
        hosts.wait_for_replay()


def test_stalled_standby_refuses_a_dropped_role(hosts, reader):
    hosts.execute("CREATE ROLE former")
    hosts.wait_for_replay()
    reader.execute("TABLE counters; SET statement_timeout = '1500ms'")
    with hosts.standby.pause("startup"):
        hosts.execute("DROP ROLE former")
        with pytest.raises(psycopg.Error):
            reader.execute("SET ROLE former")


@pytest.mark.parametrize("change", ["DROP ROLE newer_role", "REVOKE newer_role FROM analyst"])
def test_role_that_is_set_beside_an_exported_snapshot_is_checked_later(hosts, reader, change):
    hosts.execute("CREATE ROLE newer_role IN ROLE pg_read_all_data ROLE analyst")
    hosts.wait_for_replay()
    with hosts.connect(hosts.standby) as worker:
        worker.execute("TABLE counters; SET SESSION AUTHORIZATION analyst")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot()")
        with hosts.standby.pause("startup"):
            hosts.execute(change)
            worker.execute("SET ROLE newer_role")
            reader.execute("COMMIT")
        hosts.wait_for_replay()
        for query in (VALUE, VALUE, f"BEGIN; SET LOCAL ROLE NONE; {VALUE}; COMMIT; {VALUE}"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege, match="dropped or revoked"):
                worker.execute(query)
        worker.execute("SET ROLE NONE")
        assert fetch_value(worker, VALUE) == 0


def test_stalled_standby_answers_status_queries(hosts, reader):
    queries = [
        "SELECT now() - pg_last_xact_replay_timestamp(), pg_last_wal_replay_lsn()",
        "SELECT relation::regclass, pg_blocking_pids(pid) FROM pg_locks",
        "SELECT * FROM pg_stat_activity JOIN pg_roles ON oid = usesysid",
        "SELECT * FROM pg_stat_wal_receiver, pg_stat_database_conflicts, pg_stat_recovery_prefetch",
        "SELECT version(), current_setting('port'), count(*) FROM pg_settings",
        "SELECT set_config('search_path', 'public', false)",
        "SELECT concat(pg_last_wal_replay_lsn()), pg_is_in_recovery()::text",
        "SET ROLE NONE",
        "TABLE pg_replication_slots",
        "TABLE mpp.standby",
    ]
    with hosts.standby.pause("startup"):
        hosts.execute(INCREMENT)
        for query in queries:
            reader.execute(query)
            reader.execute(query, prepare=True)
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            reader.execute("SELECT pg_current_wal_lsn()")


def test_standby_answers_only_while_it_is_known_to_be_current(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=3) as hosts:
        hosts.start()
        create_counters(hosts)
        standby = hosts.standby
        old_disk = standby.copy_disk()
        hosts.execute("SELECT pg_wal_replay_pause()", standby)
        wait_until(
            lambda: (
                hosts.execute("SELECT pg_get_wal_replay_pause_state()", standby) == [("paused",)]
            )
        )
        hosts.execute(INCREMENT)
        with pytest.raises(psycopg.OperationalError, match=LACKS_COMMITS):
            hosts.execute(VALUE, standby)
        hosts.execute("SELECT pg_wal_replay_resume()", standby)

        # The data nodes answer in place of the coordinator.
        hosts.coordinator.kill()
        rows = wait_until(lambda: hosts.execute(VALUE, standby), ignored_errors=(psycopg.Error,))
        assert rows == [(1,)]
        standby.restore_disk(old_disk)
        hosts.run("start", standby)
        with pytest.raises(psycopg.OperationalError, match=LACKS_COMMITS):
            hosts.execute(VALUE, standby)
        assert hosts.execute("SELECT pg_is_in_recovery()", standby) == [(True,)]
