"""DDL that rewrites or converts a table keeps the transaction's snapshot, rows and constraints."""

import contextlib
import itertools

import psycopg
import pytest

from harness import wait_until

REWRITES = [
    "CREATE UNIQUE INDEX ON rates (id)",
    "ALTER TABLE rates ADD PRIMARY KEY (id)",
    "ALTER TABLE rates SET (mpp.distributed_by = 'amount')",
    "SECURITY LABEL FOR mpp ON TABLE rates IS 'replicated'",
    "ALTER TABLE rates SET (mpp.replicated); ALTER TABLE rates ADD UNIQUE (id), ADD note text",
]
RATES = """
    CREATE TABLE rates (id int, amount int);
    INSERT INTO rates SELECT n, 1 FROM generate_series(1, 100) n"""
WIDE_VALUE = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 1000) n)"


def open_cursor_of_sums(connection):
    connection.execute(f"""{RATES};
        CREATE FUNCTION sum_rates() RETURNS bigint STABLE LANGUAGE plpgsql AS $$ BEGIN
            RETURN (SELECT sum(a.amount) FROM rates a JOIN rates b USING (id))
                + (SELECT amount FROM rates WHERE id = 7);
        END $$""")
    connection.execute("BEGIN; DECLARE sums CURSOR FOR SELECT sum_rates() FROM (VALUES (1), (2))")
    assert connection.execute("FETCH sums").fetchone() == (101,)


@pytest.mark.parametrize("pushdown", ["on", "off"])
@pytest.mark.parametrize("rewrite", REWRITES)
def test_older_snapshot_of_the_transaction_keeps_its_rows(connection, rewrite, pushdown):
    connection.execute(f"SET mpp.enable_query_pushdown = {pushdown}")
    open_cursor_of_sums(connection)
    connection.execute(f"UPDATE rates SET amount = 2; {rewrite}; UPDATE rates SET amount = 3")
    assert connection.execute("SELECT sum_rates()").fetchone() == (303,)
    assert connection.execute("FETCH sums").fetchone() == (101,)


def test_older_snapshot_is_refused_after_a_change_of_type(connection):
    open_cursor_of_sums(connection)
    connection.execute("ALTER TABLE rates ALTER id TYPE oid")
    with pytest.raises(psycopg.errors.SerializationFailure):
        connection.execute("FETCH sums")


def test_older_snapshot_cannot_lock_rewritten_rows(connection):
    connection.execute(f"""{RATES};
        CREATE FUNCTION add_key() RETURNS int LANGUAGE plpgsql AS
            'BEGIN ALTER TABLE rates ADD UNIQUE (id); RETURN 50; END';
        PREPARE lock_rates (int) AS SELECT FROM rates WHERE id < $1 FOR UPDATE""")
    with pytest.raises(psycopg.errors.SerializationFailure):
        connection.execute("EXECUTE lock_rates (add_key())")


@pytest.mark.parametrize("isolation", ["READ COMMITTED", "REPEATABLE READ"])
def test_rewrite_validates_a_foreign_key_row_by_row(oracle, isolation):
    oracle.execute("""
        CREATE TABLE rates (id int4range, valid daterange, PRIMARY KEY (id, valid WITHOUT OVERLAPS))
            WITH (mpp.replicated);
        INSERT INTO rates VALUES ('[1,2)', '[2020-01-01,2030-01-01)');
        CREATE TABLE charges (amount int, rate_id int4range, valid daterange);
        INSERT INTO charges VALUES (1, '[1,2)', '[2021-01-01,2022-01-01)')""")
    oracle.execute(f"BEGIN ISOLATION LEVEL {isolation}")
    oracle.assert_same_result("""
        ALTER TABLE charges ALTER amount TYPE bigint,
            ADD FOREIGN KEY (rate_id, PERIOD valid) REFERENCES rates""")
    oracle.assert_same_result("ALTER TABLE rates ADD weight float DEFAULT 0 * random()")
    oracle.assert_same_result("TABLE charges")


def test_cascade_keeps_a_later_row_after_a_rewrite(connect):
    connection = connect()
    connection.execute(f"""{RATES};
        CREATE TABLE amounts (id int PRIMARY KEY);
        INSERT INTO amounts VALUES (1);
        ALTER TABLE rates ADD FOREIGN KEY (amount) REFERENCES amounts ON DELETE CASCADE""")
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
    connect().execute("INSERT INTO rates VALUES (999, 1)")
    connection.execute("ALTER TABLE rates ADD UNIQUE (id)")
    with pytest.raises(psycopg.errors.SerializationFailure):
        connection.execute("DELETE FROM amounts")


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT sum(amount) FROM rates",
        "SELECT amount FROM rates WHERE id = 1",
        "UPDATE rates SET amount = 9 WHERE id = 1",
        "INSERT INTO rates VALUES (1, 9) ON CONFLICT (id) DO UPDATE SET amount = 9",
        "ALTER TABLE rates SET (mpp.replicated); SELECT sum(amount) FROM rates",
    ],
)
def test_repeatable_read_does_not_see_later_commits(connect, statement):
    connection = connect()
    connection.execute(RATES)
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
    connect().execute("UPDATE rates SET amount = 5 WHERE id = 1")
    connection.execute("CREATE UNIQUE INDEX ON rates (id); SAVEPOINT rewritten")
    with pytest.raises(psycopg.errors.SerializationFailure):
        connection.execute(statement)
    connection.execute("ROLLBACK TO rewritten; COMMIT")
    assert connection.execute("SELECT sum(amount) FROM rates").fetchone() == (104,)


def test_repeatable_read_continues_if_only_other_tables_have_changed(connect):
    connection = connect()
    connection.execute(f"{RATES}; CREATE TABLE other (id int)")
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM rates WHERE id = 1")
    connect().execute("INSERT INTO other VALUES (1)")
    connection.execute("CREATE UNIQUE INDEX ON rates (id); UPDATE rates SET amount = 2")
    assert connection.execute("SELECT sum(amount) FROM rates").fetchone() == (198,)


ATTACHMENT = "ALTER TABLE whole ATTACH PARTITION part FOR VALUES IN (1)"
PENDING_CHECK = "UPDATE part SET carrier_id = 999 WHERE id = 1"


def create_attachable_table(connection):
    connection.execute("""
        CREATE TABLE carriers (id int PRIMARY KEY);
        CREATE TABLE whole (id int, year int, carrier_id int, UNIQUE (id, year))
            PARTITION BY LIST (year);
        CREATE TABLE part (id int, year int, carrier_id int REFERENCES carriers INITIALLY DEFERRED);
        INSERT INTO part SELECT n, 1 FROM generate_series(1, 100) n""")


@pytest.mark.parametrize(
    ("later_statement", "sqlstate"),
    [
        ("SELECT", "23503"),
        ("INSERT INTO carriers VALUES (999)", None),
        ("INSERT INTO carriers VALUES (999); INSERT INTO part VALUES (0, 1, 998)", "23503"),
        ("ROLLBACK TO attaching", "23503"),
        ("ROLLBACK TO attaching; DELETE FROM part WHERE carrier_id = 999", None),
    ],
)
def test_attachment_keeps_the_pending_checks_of_new_rows(oracle, later_statement, sqlstate):
    create_attachable_table(oracle)
    oracle.execute(f"""BEGIN;
        INSERT INTO carriers VALUES (1);
        INSERT INTO part SELECT n, 1, CASE n WHEN 150 THEN 999 ELSE 1 END
            FROM generate_series(101, 200) n;
        SAVEPOINT attaching;
        {ATTACHMENT};
        {later_statement}""")
    assert oracle.assert_same_outcome("COMMIT").sqlstate == sqlstate
    oracle.assert_same_result("TABLE part")


# The session then has no room for the locators that a locking cursor needs after a rewrite.
EXCEED_LOCATOR_LIMIT = """
    INSERT INTO part SELECT n, 1 FROM generate_series(101, 20000) n;
    SET mpp.session_memory_limit = '1MB'"""


def test_attached_table_is_not_rewritten_while_in_use(connection):
    create_attachable_table(connection)
    connection.execute(EXCEED_LOCATOR_LIMIT)
    connection.execute("""BEGIN;
        DECLARE reader CURSOR FOR TABLE part;
        DECLARE parts CURSOR FOR TABLE part FOR UPDATE""")
    with pytest.raises(psycopg.errors.ObjectInUse):
        connection.execute(ATTACHMENT)


@pytest.mark.parametrize("change", [PENDING_CHECK, "INSERT INTO part VALUES (0, 1, 999)"])
@pytest.mark.parametrize(
    ("later_statement", "sqlstate"),
    [
        ("SELECT", "23503"),
        ("DELETE FROM part WHERE carrier_id IS NULL", "23503"),
        ("DELETE FROM part WHERE carrier_id = 999", None),
        ("UPDATE whole SET carrier_id = NULL", None),
        ("UPDATE part SET id = -id", "23503"),
    ],
)
def test_pending_check_follows_its_row(oracle, change, later_statement, sqlstate):
    create_attachable_table(oracle)
    oracle.execute(f"BEGIN; {change}; {ATTACHMENT}; {later_statement}")
    assert oracle.assert_same_outcome("COMMIT").sqlstate == sqlstate
    oracle.assert_same_result("TABLE part")


SECOND_ATTACHMENT = """
    ALTER TABLE whole DETACH PARTITION part;
    CREATE TABLE other (LIKE part, UNIQUE (id, year, carrier_id)) PARTITION BY LIST (year);
    ALTER TABLE other ATTACH PARTITION part FOR VALUES IN (1)"""
LATER_CHANGES = """
    INSERT INTO part SELECT n, 1 FROM generate_series(301, 600) n;
    UPDATE part SET carrier_id = 2 WHERE id % 3 = 0;
    DELETE FROM part WHERE id % 7 = 0"""


@pytest.mark.parametrize(
    "statements",
    [
        ATTACHMENT,
        f"{ATTACHMENT}; {LATER_CHANGES}",
        f"{ATTACHMENT}; {SECOND_ATTACHMENT}; {LATER_CHANGES}",
        f"{ATTACHMENT}; {LATER_CHANGES}; {SECOND_ATTACHMENT}",
        f"SAVEPOINT s; {ATTACHMENT}; DELETE FROM part; ROLLBACK TO s; {LATER_CHANGES}",
        f"SAVEPOINT s; {ATTACHMENT}; ROLLBACK TO s; {LATER_CHANGES}; {ATTACHMENT}",
    ],
    ids=["alone", "changes", "twice", "changes_between", "rollback", "repeated"],
)
@pytest.mark.parametrize("options", ["", "WITH (mpp.replicated)"])
def test_deferred_trigger_finds_its_rows_after_an_attachment(oracle, statements, options):
    oracle.execute(f"""
        CREATE TABLE whole (id int, year int, carrier_id int, UNIQUE (id, year))
            PARTITION BY LIST (year);
        CREATE TABLE part (id int UNIQUE, year int, carrier_id int) {options};
        INSERT INTO part SELECT n, 1 FROM generate_series(1, 100) n;
        CREATE TABLE events (old_row text, new_row text, current_row text);
        CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO events VALUES (old, new, (SELECT part FROM part WHERE ctid = new.ctid));
            RETURN NULL;
        END $$;
        CREATE CONSTRAINT TRIGGER log_event AFTER INSERT OR UPDATE OR DELETE ON part
            INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_event()""")
    oracle.execute(f"""BEGIN;
        INSERT INTO part VALUES (101, 1, 0), (NULL, 1, 0), (102, 1, 0);
        UPDATE part SET carrier_id = 1 WHERE id BETWEEN 90 AND 101;
        INSERT INTO part SELECT n, 1 FROM generate_series(100, 110) n
            ON CONFLICT (id) DO UPDATE SET carrier_id = 5;
        DELETE FROM part WHERE id < 10 OR id = 110;
        {statements};
        COMMIT""")
    oracle.assert_same_result("TABLE events")
    oracle.assert_same_result("TABLE part")


def test_pending_check_of_a_moved_row_survives_a_new_key(oracle):
    oracle.execute("""
        CREATE TABLE parent (id int PRIMARY KEY, note int) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF parent FOR VALUES FROM (0) TO (1000);
        CREATE TABLE high PARTITION OF parent DEFAULT;
        CREATE TABLE child (id int REFERENCES parent INITIALLY DEFERRED);
        INSERT INTO parent SELECT generate_series(1, 100);
        INSERT INTO child VALUES (7)""")
    oracle.execute("""BEGIN;
        UPDATE parent SET id = 1007 WHERE id = 7;
        CREATE UNIQUE INDEX ON low (id, note)""")
    assert oracle.assert_same_error("COMMIT") == "23503"


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE TABLE rates (id int PRIMARY KEY, amount int)",
        "ALTER TABLE rates ADD PRIMARY KEY (id)",
    ],
)
def test_event_trigger_uses_the_new_key(connection, statement):
    connection.execute("""
        CREATE FUNCTION add_rates() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
            FOR attempt IN 1..2 LOOP
                INSERT INTO rates SELECT n, 1 FROM generate_series(1, 100) n ON CONFLICT DO NOTHING;
            END LOOP;
            FOR n IN 1..100 LOOP
                UPDATE rates SET amount = 1 + (SELECT amount FROM rates WHERE id = n) WHERE id = n;
            END LOOP;
        END $$""")
    with connection.transaction(force_rollback=True):
        if statement.startswith("ALTER"):
            connection.execute(RATES)
        connection.execute(f"""
            CREATE EVENT TRIGGER add_rates ON ddl_command_end EXECUTE FUNCTION add_rates();
            {statement}""")
        for key in range(1, 101):
            rows = connection.execute(f"SELECT amount FROM rates WHERE id = {key}").fetchall()
            assert rows == [(2,)]


def cancel_concurrent_drop(connect):
    reader, connection = connect(), connect()
    connection.execute(f"{RATES}; CREATE UNIQUE INDEX rates_id ON rates (id)")
    reader.execute("BEGIN; SELECT count(*) FROM rates")
    connection.execute("SET lock_timeout = '100ms'")

    def is_index_invalid():
        with pytest.raises(psycopg.errors.LockNotAvailable):
            connection.execute("DROP INDEX CONCURRENTLY rates_id")
        return not connection.execute(
            "SELECT indisvalid FROM pg_index WHERE indrelid = 'rates'::regclass"
        ).fetchone()[0]

    wait_until(is_index_invalid)
    reader.execute("COMMIT")
    connection.execute("RESET lock_timeout")
    return connection


@pytest.mark.parametrize("option", ["", "CONCURRENTLY"])
def test_key_is_enforced_after_a_canceled_drop(connect, option):
    connection = cancel_concurrent_drop(connect)
    for repair in ("SELECT", f"REINDEX INDEX {option} rates_id"):
        connection.execute(repair)
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO rates VALUES (1)")


def test_reindex_validates_a_key_that_was_not_enforced(connect):
    connection = cancel_concurrent_drop(connect)
    # The state after the next step of DROP INDEX CONCURRENTLY.
    connection.execute("""
        UPDATE pg_index SET indisready = false WHERE indrelid = 'rates'::regclass;
        ALTER TABLE rates ALTER amount SET DEFAULT 0""")
    connection.execute("INSERT INTO rates VALUES (1)")
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute("REINDEX INDEX rates_id")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute("REINDEX INDEX CONCURRENTLY rates_id")


def test_existing_index_cannot_become_deferrable(connection):
    connection.execute(f"{RATES}; CREATE UNIQUE INDEX rates_id ON rates (id)")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute("ALTER TABLE rates ADD UNIQUE USING INDEX rates_id INITIALLY DEFERRED")
    connection.execute("ALTER TABLE rates ADD UNIQUE USING INDEX rates_id")


@pytest.mark.parametrize(
    ("kind", "conversion"),
    [
        ("", "ALTER TABLE notes SET ACCESS METHOD heap"),
        ("", "SECURITY LABEL FOR mpp ON TABLE notes IS 'local'"),
        ("TEMPORARY", "CREATE UNIQUE INDEX ON notes ((id + 1))"),
    ],
)
@pytest.mark.parametrize("row_count", [0, 1])
def test_converted_heap_table_stores_wide_values(connection, kind, conversion, row_count):
    connection.execute(f"""
        CREATE {kind} TABLE notes AS SELECT 1 AS id, {WIDE_VALUE} AS body LIMIT {row_count};
        {conversion};
        INSERT INTO notes VALUES (2, {WIDE_VALUE})""")
    query = f"SELECT count(*) FROM notes WHERE body = {WIDE_VALUE}"
    assert connection.execute(query).fetchone() == (row_count + 1,)
    connection.execute("VACUUM FULL notes")
    connection.execute("ALTER TABLE notes SET ACCESS METHOD heap; DROP TABLE notes")


def test_table_that_is_emptied_at_commit_cannot_become_distributed(connection):
    connection.execute("BEGIN; CREATE TEMPORARY TABLE notes (id int) ON COMMIT DELETE ROWS")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute("ALTER TABLE notes SET ACCESS METHOD mpp")


UNLOGGED_TABLES = [
    "CREATE UNLOGGED TABLE {0} (id int GENERATED ALWAYS AS IDENTITY)",
    "CREATE UNLOGGED TABLE {0} (id serial)",
    "CREATE TABLE {0} (id serial); SELECT nextval('{0}_id_seq'); ALTER TABLE {0} SET UNLOGGED",
    "CREATE UNLOGGED TABLE {0} (id serial); SELECT nextval('{0}_id_seq');"
    " ALTER TABLE {0} SET LOGGED",
    "CREATE UNLOGGED TABLE {0} (id serial) USING heap; SELECT nextval('{0}_id_seq');"
    " ALTER TABLE {0} SET ACCESS METHOD mpp",
    "CREATE UNLOGGED TABLE {0} (note text); ALTER TABLE {0} ADD id serial",
    "CREATE UNLOGGED SEQUENCE {0}_id; CREATE UNLOGGED TABLE {0} (id int DEFAULT nextval('{0}_id'));"
    " ALTER SEQUENCE {0}_id OWNED BY {0}.id",
    "CREATE UNLOGGED TABLE {0} (id serial); ALTER SEQUENCE {0}_id_seq SET UNLOGGED",
]


def test_sequence_of_an_unlogged_table_survives_a_crash(start_cluster):
    cluster = start_cluster(1)
    tables = [f"t{index}" for index in range(len(UNLOGGED_TABLES))]
    insert = "".join(f"INSERT INTO {table} DEFAULT VALUES;" for table in tables)
    cluster.execute("; ".join(map(str.format, UNLOGGED_TABLES, tables)))
    cluster.execute(insert)
    cluster.coordinator.kill()
    cluster.start()
    connection = cluster.connect()
    connection.execute(insert)
    for table in tables:
        assert connection.execute(f"SELECT count(DISTINCT id) FROM {table}").fetchone() == (2,), (
            table
        )


@pytest.mark.parametrize(
    ("parent", "child", "statement"),
    [
        (
            "UNLOGGED TABLE parent (id int UNIQUE) USING heap",
            "(id int)",
            "child ADD FOREIGN KEY (id) REFERENCES parent (id)",
        ),
        (
            "UNLOGGED TABLE parent (id int UNIQUE) USING heap",
            "(id int REFERENCES parent (id)) USING heap",
            "child SET ACCESS METHOD mpp",
        ),
        (
            "UNLOGGED TABLE parent (id int UNIQUE) USING heap",
            "(id int REFERENCES parent (id) NOT ENFORCED)",
            "child ALTER CONSTRAINT child_id_fkey ENFORCED",
        ),
        (
            "TABLE parent (id int UNIQUE) USING heap",
            "(id int REFERENCES parent (id))",
            "parent SET UNLOGGED",
        ),
        (
            "UNLOGGED TABLE parent (id int UNIQUE)",
            "(id int REFERENCES parent (id))",
            "parent SET ACCESS METHOD heap",
        ),
    ],
)
def test_referenced_heap_table_becomes_logged(connection, parent, child, statement):
    connection.execute(f"""
        CREATE {parent};
        CREATE UNLOGGED TABLE child {child};
        ALTER TABLE {statement}""")
    query = "SELECT relpersistence FROM pg_class WHERE oid = 'parent'::regclass"
    assert connection.execute(query).fetchone() == ("p",)


def test_chain_of_unlogged_tables_survives_a_crash(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("""
        CREATE UNLOGGED TABLE a (id int PRIMARY KEY REFERENCES a) USING heap;
        CREATE UNLOGGED TABLE b (id int PRIMARY KEY REFERENCES a) USING heap;
        INSERT INTO a VALUES (1);
        INSERT INTO b VALUES (1)""")
    cluster.execute("CREATE UNLOGGED TABLE c (id int REFERENCES b); INSERT INTO c VALUES (1)")
    cluster.coordinator.kill()
    cluster.start()
    assert cluster.execute("SELECT * FROM a, b, c") == [(1, 1, 1)]


UNLOGGED_CYCLE = f"""
    CREATE UNLOGGED TABLE a (id int PRIMARY KEY);
    CREATE UNLOGGED TABLE b (id serial PRIMARY KEY REFERENCES a INITIALLY DEFERRED, body text)
        USING heap;
    INSERT INTO a VALUES (1);
    INSERT INTO b (body) VALUES ({WIDE_VALUE})"""
CLOSING_KEY = "ALTER TABLE a ADD FOREIGN KEY (id) REFERENCES b"
NEW_OWNER = """
    ALTER TABLE a OWNER TO referencing; ALTER TABLE b OWNER TO referencing; SET ROLE referencing"""


def test_tables_that_cannot_be_set_logged_survive_a_crash(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("CREATE ROLE referencing")
    scripts = [
        CLOSING_KEY,
        f"DECLARE c CURSOR FOR TABLE b; {CLOSING_KEY}; FETCH c",
        f"DECLARE c CURSOR WITH HOLD FOR TABLE b; {CLOSING_KEY}",
        """UPDATE b SET id = 2; UPDATE b SET id = 1;
            CREATE UNLOGGED TABLE c (id int REFERENCES b); INSERT INTO c VALUES (1)""",
        f"{NEW_OWNER}; CREATE UNLOGGED TABLE c (id int REFERENCES b)",
        f"""{NEW_OWNER}; DECLARE c CURSOR FOR TABLE b; {CLOSING_KEY}; SET ROLE pg_monitor""",
        f"""{NEW_OWNER}; DO $$ BEGIN FOR n IN 1..2 LOOP
            EXECUTE format('CREATE UNLOGGED TABLE c%s (id int REFERENCES b)', n);
            END LOOP; END $$""",
    ]
    for index, script in enumerate(scripts):
        connection = cluster.connect()
        connection.execute(f"""
            CREATE SCHEMA s{index}; SET search_path = s{index}; {UNLOGGED_CYCLE};
            GRANT ALL ON SCHEMA s{index} TO referencing""")
        connection.execute(f"BEGIN; {script}; COMMIT")
    cluster.coordinator.kill()
    cluster.start()
    for index in range(len(scripts)):
        assert cluster.execute(f"""
            SELECT id, body = {WIDE_VALUE}, nextval('s{index}.b_id_seq') > 1
            FROM s{index}.a JOIN s{index}.b USING (id) WHERE id = 1""") == [(1, True, True)]


@pytest.fixture
def referencing_role(connection):
    """A role with REFERENCES on the UNLOGGED heap table `lookup`. Nothing is committed."""
    schema = connection.execute("SELECT current_schema()").fetchone()[0]
    role = f"{schema}_referencing"
    connection.execute(f"""BEGIN;
        CREATE ROLE {role};
        CREATE UNLOGGED TABLE lookup (id int PRIMARY KEY) USING heap;
        GRANT ALL ON SCHEMA {schema} TO {role};
        GRANT REFERENCES ON lookup TO {role};
        SET ROLE {role}""")
    yield role
    connection.execute("ROLLBACK")


def test_only_its_owner_makes_a_table_logged(connection, referencing_role):
    own_table = "CREATE UNLOGGED TABLE own (id int PRIMARY KEY {}) USING heap"
    key_to_own_table = "CREATE UNLOGGED TABLE child (id int REFERENCES own)"
    for script in [
        "CREATE UNLOGGED TABLE child (id int REFERENCES lookup)",
        f"{own_table.format('REFERENCES lookup')}; ALTER TABLE own SET ACCESS METHOD mpp",
        f"{own_table.format('REFERENCES lookup')}; {key_to_own_table}",
        f"{own_table.format('')}; {key_to_own_table}; ALTER TABLE own ADD x int REFERENCES lookup",
    ]:
        with (
            pytest.raises(psycopg.errors.InsufficientPrivilege, match=r'owner of .* "lookup"'),
            connection.transaction(),
        ):
            connection.execute(script)
    connection.execute(f"""
        RESET ROLE; ALTER TABLE lookup SET LOGGED; SET ROLE {referencing_role};
        CREATE UNLOGGED TABLE child (id int REFERENCES lookup)""")


def test_postponed_conversion_needs_the_ownership_of_all_tables(connection, referencing_role):
    connection.execute("""
        CREATE UNLOGGED TABLE own (id int PRIMARY KEY) USING heap;
        DECLARE entries CURSOR FOR TABLE own;
        CREATE UNLOGGED TABLE child (id int REFERENCES own);
        CLOSE entries;
        ALTER TABLE own ADD FOREIGN KEY (id) REFERENCES lookup;
        RESET ROLE""")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute("COMMIT")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its owner can make it logged")
def test_key_to_the_unlogged_table_of_another_role(connection, referencing_role):
    with contextlib.suppress(psycopg.errors.InsufficientPrivilege), connection.transaction():
        connection.execute("CREATE UNLOGGED TABLE child (id int REFERENCES lookup)")
    assert connection.execute("SELECT to_regclass('child')").fetchone() == ("child",)


def test_procedure_commits_a_postponed_conversion(connection):
    connection.execute(UNLOGGED_CYCLE)
    connection.execute(f"""
        DO $$ DECLARE entry record; BEGIN
            FOR entry IN SELECT FROM b LOOP {CLOSING_KEY}; COMMIT; END LOOP;
        END $$""")
    query = "SELECT relpersistence FROM pg_class WHERE oid = 'b'::regclass"
    assert connection.execute(query).fetchone() == ("p",)


def test_older_snapshot_reads_a_heap_table_that_has_become_logged(connect):
    reader, connection = connect(), connect()
    connection.execute(UNLOGGED_CYCLE)
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
    connection.execute("UPDATE b SET body = ''; CREATE UNLOGGED TABLE c (id int REFERENCES b)")
    assert reader.execute(f"SELECT body = {WIDE_VALUE} FROM b").fetchall() == [(True,)]


def test_keys_between_unlogged_tables_are_added_in_any_order(connection):
    for name, method in zip("abcd", ("mpp", "heap", "heap", "mpp"), strict=True):
        connection.execute(f"CREATE UNLOGGED TABLE {name} (id serial PRIMARY KEY) USING {method}")
    for keys in itertools.permutations(["ab", "ba", "bc", "cd"]):
        with connection.transaction(force_rollback=True):
            for child, parent in keys:
                key = "FOREIGN KEY (id)" if child == "b" else "parent_id int"
                connection.execute(f"ALTER TABLE {child} ADD {key} REFERENCES {parent}")
            assert connection.execute("""
                SELECT bool_and(relpersistence = 'p') FROM pg_class
                WHERE oid IN ('b'::regclass, 'c'::regclass)""").fetchone() == (True,)


def test_table_that_was_created_logged_cannot_reference_an_unlogged_one(connection):
    connection.execute("""
        CREATE TABLE b (id int PRIMARY KEY) USING heap;
        CREATE TABLE a (id int REFERENCES b);
        CREATE UNLOGGED TABLE c (id int PRIMARY KEY) USING heap""")
    with pytest.raises(psycopg.errors.InvalidTableDefinition):
        connection.execute("ALTER TABLE b ADD FOREIGN KEY (id) REFERENCES c")


def test_later_key_to_an_unlogged_table_in_use(start_cluster):
    cluster = start_cluster(1)
    cursor = "DECLARE entries CURSOR FOR TABLE c"
    key = "ALTER TABLE b ADD FOREIGN KEY (id) REFERENCES c"
    # Whether `c` ends up logged, by script.
    scripts = {
        f"{cursor}; {key}; FETCH entries": True,
        f"{cursor}; {key} NOT ENFORCED": True,
        f"UPDATE c SET id = 2; UPDATE c SET id = 1; {key}": True,
        f"{cursor}; {key}, ADD n serial, ADD other_id int REFERENCES c; {key}": True,
        f"ALTER TABLE b ADD FOREIGN KEY (id) REFERENCES a; {cursor}; {key.replace(' b ', ' a ')};"
        f" {key}": True,
        f"{cursor}; SAVEPOINT s; {key}; ROLLBACK TO s": False,
    }
    for index, script in enumerate(scripts):
        connection = cluster.connect()
        connection.execute(f"""
            CREATE SCHEMA s{index}; SET search_path = s{index};
            CREATE UNLOGGED TABLE b (id int PRIMARY KEY, body text) USING heap;
            CREATE UNLOGGED TABLE a (id int PRIMARY KEY REFERENCES b);
            CREATE UNLOGGED TABLE c (id int PRIMARY KEY REFERENCES c INITIALLY DEFERRED) USING heap;
            INSERT INTO b VALUES (1, {WIDE_VALUE});
            INSERT INTO a VALUES (1); INSERT INTO c VALUES (1)""")
        connection.execute(f"BEGIN; {script}; COMMIT")
    cluster.coordinator.kill()
    cluster.start()
    for index, is_logged in enumerate(scripts.values()):
        assert cluster.execute(f"""
            SELECT body = {WIDE_VALUE}, EXISTS (TABLE s{index}.c)
            FROM s{index}.a JOIN s{index}.b USING (id) WHERE id = 1""") == [(True, is_logged)]
    assert cluster.execute("SELECT nextval('s3.b_n_seq') > 1") == [(True,)]


@pytest.mark.parametrize("pushdown", ["on", "off"])
def test_attachment_adds_a_key_beside_a_cursor(connection, oracle, pushdown):
    create_attachable_table(oracle)
    oracle.execute("INSERT INTO part SELECT n, 1 FROM generate_series(101, 50000) n")
    connection.execute(f"SET mpp.enable_query_pushdown = {pushdown}")
    queries = [
        "TABLE part",
        "SELECT id FROM part WHERE id = 7",
        "SELECT count(*) FROM part a JOIN part b USING (id, year)",
        "SELECT id FROM part TABLESAMPLE BERNOULLI (100)",
        "SELECT (SELECT year FROM part WHERE id = n + 0 * random()) FROM generate_series(1, 3) n",
    ]
    oracle.execute("BEGIN; DELETE FROM part WHERE id = 9")
    for index, query in enumerate(queries):
        oracle.execute(f"""
            DECLARE unstarted{index} CURSOR WITH HOLD FOR {query};
            DECLARE started{index} SCROLL CURSOR FOR {query};
            MOVE 1 IN started{index}""")
    oracle.execute(f"SAVEPOINT s; {ATTACHMENT}; ROLLBACK TO s; {ATTACHMENT}; DELETE FROM whole")
    for index in range(len(queries)):
        oracle.execute(f"MOVE ALL IN started{index}")
        oracle.assert_same_result(f"FETCH BACKWARD ALL started{index}")
    oracle.execute("COMMIT")
    for index in range(len(queries)):
        oracle.assert_same_result(f"FETCH ALL unstarted{index}")


def test_cursor_on_a_replaced_storage_names_no_current_row(connection):
    create_attachable_table(connection)
    connection.execute(f"""BEGIN;
        SET mpp.enable_query_pushdown = off;
        DECLARE parts CURSOR FOR SELECT id FROM part TABLESAMPLE BERNOULLI (100);
        MOVE 50 IN parts;
        {ATTACHMENT}""")
    with pytest.raises(psycopg.errors.SerializationFailure):
        connection.execute("DELETE FROM part WHERE CURRENT OF parts")


def test_failed_cursor_does_not_hide_a_locking_one(connection):
    create_attachable_table(connection)
    connection.execute(EXCEED_LOCATOR_LIMIT)
    connection.execute("BEGIN; DECLARE failing CURSOR FOR SELECT id / (id - id) FROM part")
    with pytest.raises(psycopg.errors.DivisionByZero), connection.transaction():
        connection.execute("FETCH failing")
    connection.execute("DECLARE parts CURSOR FOR TABLE part FOR UPDATE")
    with pytest.raises(psycopg.errors.ObjectInUse):
        connection.execute(ATTACHMENT)


def test_attachment_adds_a_key_beside_a_locking_cursor(oracle):
    create_attachable_table(oracle)
    oracle.execute("BEGIN; DECLARE parts CURSOR FOR TABLE part FOR UPDATE")
    oracle.assert_same_result(ATTACHMENT)
    oracle.assert_same_result("FETCH ALL parts")


def test_commit_does_not_lock_the_unlogged_table_of_an_undone_write(cluster, connection):
    connection.execute("CREATE UNLOGGED TABLE staged (id int); SET lock_timeout = '1s'")
    connection.execute("BEGIN; SAVEPOINT start; INSERT INTO staged VALUES (1); ROLLBACK TO start")
    (schema,) = connection.execute("SELECT current_schema").fetchone()
    with cluster.connect(dbname=connection.info.dbname) as other:
        other.execute(f"BEGIN; DROP TABLE {schema}.staged")
        assert connection.execute("COMMIT").statusmessage == "COMMIT"
