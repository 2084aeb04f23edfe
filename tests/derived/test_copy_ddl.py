"""The statements that create, rebuild, alter and drop a copy."""

import pytest
from psycopg import errors

from harness import wait_until
from harness.accounts import run_in_background
from harness.derived_storage import check_no_orphans, check_stored_rows, get_storage_name, is_valid
from harness.explain import explain

COLUMNS = "(id integer PRIMARY KEY, k integer, v text, j jsonb)"
PLAIN_TABLE = f"CREATE TABLE t {COLUMNS}"
PARTITIONED_TABLE = f"""{PLAIN_TABLE} PARTITION BY RANGE (id);
    CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (50);
    CREATE TABLE t2 PARTITION OF t FOR VALUES FROM (50) TO (1000)"""
FILL = "INSERT INTO t SELECT i, nullif(i % 7, 0), 'v' || i FROM generate_series(1, 100) AS i"
CREATE_COPY = "CREATE INDEX c ON t USING mpp_copy (k) INCLUDE (v)"
COPY_ROWS = "SELECT k, v, id FROM t"
both_tables = pytest.mark.parametrize(
    "session", [PLAIN_TABLE, PARTITIONED_TABLE], ids=["plain", "partitioned"], indirect=True
)
both_modes = pytest.mark.parametrize("mode", ["", "CONCURRENTLY"])


@pytest.fixture
def session(connection, request):
    connection.execute(f"{getattr(request, 'param', PLAIN_TABLE)}; {FILL}")
    yield connection
    check_no_orphans(connection)


def list_copies(session):
    query = """SELECT indexname FROM pg_indexes
               WHERE schemaname = current_schema AND indexdef ~ 'USING mpp_copy' ORDER BY 1"""
    return [name for (name,) in session.execute(query)]


def get_labels(session):
    query = """SELECT attname::text, label FROM pg_seclabel
               JOIN pg_attribute ON (attrelid, attnum) = (objoid, objsubid)
               WHERE objoid = %s::regclass"""
    return dict(session.execute(query, [get_storage_name(session, "c")]).fetchall())


@both_tables
@both_modes
def test_copy_is_valid_when_the_statement_returns(session, mode):
    notices = []
    session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    definition = "USING mpp_copy (k) INCLUDE (v) WITH (order_by='v, id')"
    session.execute(f"CREATE INDEX {mode} c ON t {definition}")
    assert is_valid(session, "c") and not notices
    session.execute(f"CREATE INDEX {mode} IF NOT EXISTS c ON t USING mpp_copy (v)")
    session.execute(f"CREATE INDEX {mode} ON t USING mpp_copy (v, k)")
    assert list_copies(session) == ["c", "t_v_k_idx"]
    assert get_labels(session) == {"k": "distributed_by=1", "v": "order_by=1", "id": "order_by=2"}
    ((text, is_valid_index),) = session.execute(
        "SELECT pg_get_indexdef(indexrelid), indisvalid FROM pg_index"
        " WHERE indexrelid = 'c'::regclass"
    )
    assert text.endswith(definition) and is_valid_index
    check_stored_rows(session, "c", COPY_ROWS)


def test_key_types(connection):
    values = [
        *(f"i::{name}" for name in ("int2", "int8", "float4", "float8", "numeric", "oid")),
        *(f"i::{name}" for name in ("numeric(9, 2)", "char(4)", "varchar(9)", "positive")),
        *(f"(date '2020-01-01' + i)::{name}" for name in ("date", "timestamp", "timestamptz")),
        *("i > 5", "md5(i::text)::uuid", "i::text::bytea", 'i::text COLLATE "C"', "'a'::label"),
        "time '01:00' + i * interval '1 s'",
    ]
    columns = ", ".join(f"{value} AS k{index}" for index, value in enumerate(values))
    connection.execute(
        f"""CREATE DOMAIN positive AS integer CHECK (VALUE > 0); CREATE TYPE label AS ENUM ('a');
            CREATE TABLE t AS SELECT i AS id, ARRAY[i] AS a, {columns} FROM generate_series(1, 9) i;
            ALTER TABLE t ADD PRIMARY KEY (id); INSERT INTO t VALUES (0)"""
    )
    for index in range(len(values)):
        connection.execute(f"CREATE INDEX c{index} ON t USING mpp_copy (k{index}) INCLUDE (a)")
        check_stored_rows(connection, f"c{index}", f"SELECT k{index}, a, id FROM t")


@pytest.mark.parametrize(
    "clauses",
    [
        "WITH (mpp.distributed_by = id)",
        "WITH (mpp.replicated)",
        """PARTITION BY LIST (v) WITH (mpp.distributed_by = id);
           CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1);
           CREATE TABLE t2 PARTITION OF t DEFAULT""",
    ],
    ids=["hash", "replicated", "partitioned"],
)
def test_row_ids_distinguish_equal_rows(connection, clauses):
    connection.execute(f"CREATE TABLE t (id integer, k integer, v integer, n integer) {clauses}")
    fill = "INSERT INTO t SELECT nullif(i % 5, 0), i % 3, i % 2, i FROM generate_series(1, 300) i"
    connection.execute(fill).execute("CREATE INDEX c ON t USING mpp_copy (k)")
    connection.execute(f"{fill}; DELETE FROM t WHERE n % 7 = 0; UPDATE t SET k = 9 WHERE n < 40")
    connection.execute("SET mpp.enable_view_rewrite = off")
    expected_rows = sorted(connection.execute("SELECT k FROM t"))
    connection.execute("SET mpp.enable_view_rewrite = on; SET mpp.force_view_rewrite = on")
    assert sorted(connection.execute("SELECT k FROM t")) == expected_rows
    connection.execute("SELECT mpp.advance_view('c')")
    storage_name = get_storage_name(connection, "c")
    assert sorted(connection.execute(f"SELECT k FROM {storage_name}")) == expected_rows


@both_modes
def test_unsupported_definitions(session, mode):
    session.execute(
        f"""CREATE TEMP TABLE temporary {COLUMNS}; CREATE UNLOGGED TABLE unlogged {COLUMNS};
            CREATE TABLE local {COLUMNS} USING heap; CREATE TABLE keyless (k integer);
            CREATE TABLE parent {COLUMNS}; CREATE TABLE child () INHERITS (parent);
            CREATE MATERIALIZED VIEW stored AS TABLE t;
            ALTER TABLE t ADD computed integer GENERATED ALWAYS AS (k + 1)"""
    )
    for table, definition, sqlstate, message in [
        ("t", "((k + 1))", "0A000", "expressions"),
        ("t", "(k) WHERE k > 0", "0A000", "WHERE"),
        ("t", "(k DESC)", "0A000", "DESC"),
        ("t", '(v COLLATE "C")', "0A000", "COLLATE"),
        ("t", "(k int4_ops)", "0A000", "operator classes"),
        ("t", "(k) INCLUDE (k)", "0A000", "repeated"),
        ("t", "(k) TABLESPACE pg_default", "0A000", "TABLESPACE"),
        ("t", "(j)", "0A000", "jsonb"),
        ("t", "(computed)", "0A000", "virtual"),
        ("t", "(missing)", "42703", "missing"),
        ("t", "(k) INCLUDE (j) WITH (order_by = j)", "0A000", "cannot sort"),
        ("t", "(k) WITH (order_by = v)", "22023", "not a column of the copy"),
        ("t", "(k) WITH (order_by = 'k, k')", "22023", "twice"),
        ("t", "(k) WITH (order_by = '')", "22023", "invalid value"),
        ("t", "(k) WITH (fillfactor = 50)", "22023", "fillfactor"),
        ("temporary", "(k)", "0A000", "is temporary"),
        ("unlogged", "(k)", "0A000", "is unlogged"),
        ("local", "(k)", "0A000", "not a distributed table"),
        ("keyless", "(k)", "0A000", "no primary key"),
        ("parent", "(k)", "0A000", "inheritance children"),
        ("stored", "(k)", "0A000", "materialized view"),
    ]:
        with pytest.raises(errors.lookup(sqlstate), match=message):
            session.execute(f"CREATE INDEX {mode} ON {table} USING mpp_copy {definition}")
    with pytest.raises(errors.FeatureNotSupported, match="UNIQUE"):
        session.execute(f"CREATE UNIQUE INDEX {mode} ON t USING mpp_copy (k)")
    assert not list_copies(session)


def test_notice_of_a_plain_index_names_copies(session):
    hints = []
    session.add_notice_handler(lambda notice: hints.append(notice.message_hint))
    session.execute("CREATE INDEX ON t (k)")
    assert "USING mpp_copy" in hints[0]


@both_tables
def test_concurrent_build_does_not_wait_for_writers(session, connect):
    writer = connect()
    writer.execute("BEGIN; UPDATE t SET k = 9 WHERE id < 60; DELETE FROM t WHERE id > 90")
    session.execute("SET lock_timeout = '60s'")
    session.execute(CREATE_COPY.replace("INDEX", "INDEX CONCURRENTLY"))
    session.execute("REINDEX INDEX CONCURRENTLY c")
    writer.execute("INSERT INTO t VALUES (200, 1, 'new'); COMMIT")
    check_stored_rows(session, "c", COPY_ROWS)


def test_creation_and_drop_are_transactional(session):
    session.execute(f"BEGIN; {CREATE_COPY}; ROLLBACK")
    session.execute(
        f"""BEGIN; UPDATE t SET k = 8 WHERE id < 9; {CREATE_COPY}; DELETE FROM t WHERE id < 4;
            SAVEPOINT s; REINDEX INDEX c; DROP INDEX c; ROLLBACK TO s; COMMIT"""
    )
    assert is_valid(session, "c")
    check_stored_rows(session, "c", COPY_ROWS)


@both_tables
def test_reindex_replaces_the_storage(session):
    session.execute(CREATE_COPY)
    for target in ("INDEX c", "INDEX CONCURRENTLY c", "TABLE t", "TABLE CONCURRENTLY t"):
        session.execute(f"DELETE FROM {get_storage_name(session, 'c')}")
        session.execute(f"REINDEX {target}")
        assert list_copies(session) == ["c"] and is_valid(session, "c")
        check_stored_rows(session, "c", COPY_ROWS)


def test_concurrent_drop_waits_without_blocking_writers(session, connect):
    session.execute(CREATE_COPY)
    reader, dropper = connect(), connect()
    reader.execute("BEGIN; SET mpp.force_view_rewrite = on; SELECT v FROM t WHERE k = 1")
    is_blocked = f"SELECT pg_blocking_pids({dropper.info.backend_pid}) <> '{{}}'"
    drop = run_in_background(dropper.execute, "DROP INDEX CONCURRENTLY c")
    wait_until(lambda: session.execute(is_blocked).fetchone()[0])
    session.execute("SET lock_timeout = '60s'; UPDATE t SET k = 50 WHERE id = 1")
    assert session.execute("SELECT v FROM t WHERE k = 50").fetchall() == [("v1",)]
    reader.execute("COMMIT")
    drop.result(60)
    assert not list_copies(session)


def test_new_order_applies_at_the_next_build(session):
    session.execute(f"{CREATE_COPY}; ALTER INDEX c SET (order_by = v); REINDEX INDEX c")
    assert get_labels(session) == {"k": "distributed_by=1", "v": "order_by=1"}
    with pytest.raises(errors.InvalidParameterValue):
        session.execute("ALTER INDEX c SET (order_by = j)")
    session.execute("ALTER INDEX c RESET (order_by); REINDEX INDEX c")
    assert get_labels(session) == {"k": "distributed_by=1 order_by=1"}


@both_tables
def test_order_follows_a_renamed_column(session):
    session.execute(f"{CREATE_COPY} WITH (order_by = v)")
    session.execute('ALTER TABLE t RENAME v TO "New, name"; REINDEX INDEX c')
    assert get_labels(session) == {"k": "distributed_by=1", "New, name": "order_by=1"}


def test_like_copies_the_definition_where_possible(session):
    session.execute(
        f"""{CREATE_COPY}; CREATE TABLE u (LIKE t INCLUDING INDEXES); INSERT INTO u TABLE t;
            CREATE TEMP TABLE staging (LIKE t INCLUDING ALL);
            CREATE TABLE local (LIKE t INCLUDING INDEXES) USING heap"""
    )
    assert list_copies(session) == ["c", "u_k_v_idx"]
    check_stored_rows(session, "u_k_v_idx", COPY_ROWS)


@pytest.mark.parametrize("session", [PARTITIONED_TABLE], ids=["partitioned"], indirect=True)
def test_partitions_share_one_copy(session):
    session.execute(CREATE_COPY)
    session.execute(
        """CREATE TABLE t3 PARTITION OF t FOR VALUES FROM (1000) TO (2000) PARTITION BY LIST (id);
           CREATE TABLE t31 PARTITION OF t3 DEFAULT; INSERT INTO t VALUES (1000, 1, 'a')"""
    )
    assert is_valid(session, "c")
    session.execute("CREATE TABLE t4 (LIKE t INCLUDING ALL); INSERT INTO t4 VALUES (2000, 1, 'b')")
    session.execute("ALTER TABLE t ATTACH PARTITION t4 FOR VALUES FROM (2000) TO (3000)")
    assert list_copies(session) == ["c"]
    check_stored_rows(session, "c", COPY_ROWS)
    session.execute("CREATE INDEX c1 ON t1 USING mpp_copy (k) INCLUDE (v)")
    with pytest.raises(errors.FeatureNotSupported):
        session.execute("ALTER INDEX c ATTACH PARTITION c1")
    check_stored_rows(session, "c1", "SELECT k, v, id FROM t1")


@both_tables
def test_plans_of_writes_and_of_postgres_are_unchanged(session):
    session.execute(f"CREATE TABLE u {COLUMNS}; INSERT INTO u TABLE t; ANALYZE t, u")
    session.execute("SET enable_seqscan = off; SET mpp.enable_view_rewrite = off")
    statements = [
        "INSERT INTO t TABLE u",
        "INSERT INTO t TABLE u ON CONFLICT (id) DO UPDATE SET k = excluded.k",
        "UPDATE t SET k = k + 1 WHERE k > 1",
        "DELETE FROM t WHERE k > 1",
        "MERGE INTO t USING u ON t.id = u.id WHEN MATCHED THEN UPDATE SET k = u.k",
        "SELECT k FROM t WHERE k = 1 FOR UPDATE",
    ]
    plans = [explain(session, statement, ", COSTS OFF") for statement in statements]
    session.execute(CREATE_COPY)
    assert plans == [explain(session, statement, ", COSTS OFF") for statement in statements]
    with session.cursor().copy("COPY t (id, k) FROM STDIN") as copy:
        copy.write("500\t1\n")
    for statement in [*statements[1:], "VACUUM ANALYZE t"]:
        session.execute(statement)
    assert is_valid(session, "c")
    check_stored_rows(session, "c", COPY_ROWS)


@pytest.mark.parametrize("statement", ["DROP INDEX c", "REINDEX INDEX c"])
@pytest.mark.parametrize("fetched_count", [0, 1])
def test_open_cursor_outlives_the_storage(session, statement, fetched_count):
    session.execute(f"{CREATE_COPY}; SET mpp.force_view_rewrite = on")
    session.execute(f"BEGIN; DECLARE rows CURSOR WITH HOLD FOR {COPY_ROWS}")
    session.execute(f"FETCH {fetched_count} rows; {statement}; COMMIT")
    assert len(session.execute("FETCH ALL rows").fetchall()) == 100 - fetched_count
