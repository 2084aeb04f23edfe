"""Rows cannot take each other's unique keys in one statement, but can form a chain."""

import random

import psycopg
import pytest

from harness.oracle import capture_outcome

PLAIN = "CREATE TABLE t (id int PRIMARY KEY, part int, note int)"
REPLICATED = """CREATE TABLE t (id int PRIMARY KEY, part int, note int UNIQUE)
    WITH (mpp.replicated)"""
PARTITIONED = """
    CREATE TABLE t (id int PRIMARY KEY, part int, note int) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF t FOR VALUES FROM (-1000) TO (150);
    CREATE TABLE high (note int, part int, id int NOT NULL);
    ALTER TABLE t ATTACH PARTITION high FOR VALUES FROM (150) TO (10000)"""
ROWS = "INSERT INTO t SELECT n, n % 2, n FROM generate_series(1, 300) n"


@pytest.fixture(params=[-1, 0], ids=["coordinator", "nodes"])
def session(request, oracle):
    oracle.execute(f"SET mpp.bulk_modification_rows = {request.param}")
    return oracle


@pytest.mark.parametrize("table", [PLAIN, REPLICATED, PARTITIONED], ids=["hash", "copy", "range"])
def test_only_a_cycle_is_refused(session, table):
    session.execute(f"{table}; {ROWS}")
    for statement in (
        "UPDATE t SET id = 3 - id WHERE id < 3",
        "UPDATE t SET id = 301 - id RETURNING note",
        "UPDATE t SET id = id % 300 + 1",
        "UPDATE t SET id = CASE id WHEN 7 THEN 200 WHEN 200 THEN 7 ELSE id + 1000 END",
        """MERGE INTO t USING generate_series(1, 400) n ON n = id
            WHEN MATCHED AND n > 250 THEN DELETE WHEN MATCHED THEN UPDATE SET id = 251 - n
            WHEN NOT MATCHED THEN INSERT VALUES (n, 0, n)""",
        "WITH changed AS (UPDATE t SET id = 301 - id) SELECT",
        """WITH changed AS (UPDATE t SET id = 2 WHERE id = 1)
            UPDATE t SET id = 1 WHERE id = 2""",
    ):
        assert session.assert_same_error(statement) == "23505", statement
    for statement in (
        "UPDATE t SET id = id - 1 RETURNING note, id, old.id, id",
        "UPDATE t SET id = id, part = 5",
        "UPDATE t SET id = id + 1000",
        "UPDATE t SET id = id - 1000",
        "TABLE t",
    ):
        session.assert_same_result(statement)
    session.assert_same_outcome("UPDATE t SET id = id + 9900")


def test_cycle_in_other_keys(session):
    session.execute(f"{REPLICATED}; {ROWS}")
    for statement in (
        # Each row takes one of the other's two keys.
        "UPDATE t SET id = (ARRAY[2, 500])[id], note = (ARRAY[500, 1])[id] WHERE id < 3",
        """INSERT INTO t SELECT id, 0, 301 - note FROM t
            ON CONFLICT (id) DO UPDATE SET note = excluded.note""",
    ):
        assert session.assert_same_error(statement) == "23505", statement
    session.assert_same_result("UPDATE t SET note = NULL WHERE id % 2 = 0")
    session.assert_same_result("UPDATE t SET note = CASE id % 2 WHEN 0 THEN -id END")


def test_values_of_different_keys_are_not_confused(connection):
    connection.execute(REPLICATED)
    first, second = connection.execute("""
        SELECT min(indexrelid)::int, max(indexrelid)::int FROM pg_index
        WHERE indrelid = 't'::regclass""").fetchone()
    connection.execute(
        f"INSERT INTO t SELECT n, 0, n FROM generate_series({first} - 50, {second} + 50) n"
    )
    for min_row_count in (-1, 0):
        connection.execute(f"SET mpp.bulk_modification_rows = {min_row_count}")
        for assignment in ("note = note - 1", "id = id - 1"):
            assert connection.execute(f"UPDATE t SET {assignment}").rowcount > 100


def test_keys_of_partitions_are_separate(session):
    session.execute("""
        CREATE TABLE t (id numeric, part int) PARTITION BY LIST (part) WITH (mpp.replicated);
        CREATE TABLE even PARTITION OF t (UNIQUE NULLS NOT DISTINCT (id)) FOR VALUES IN (0);
        CREATE TABLE odd PARTITION OF t (UNIQUE NULLS NOT DISTINCT (id)) FOR VALUES IN (1);
        INSERT INTO t VALUES (1, 0), (2, 1)""")
    session.assert_same_result("UPDATE t SET id = 3 - id")
    session.assert_same_result("UPDATE t SET part = 1 - part")
    session.execute("INSERT INTO t VALUES (NULL, 0), (NULL, 1)")
    assert session.assert_same_error("UPDATE t SET part = 1 - part") == "23505"
    statement = "UPDATE t SET id = CASE WHEN id IS NULL THEN 1.00 END WHERE part = 0"
    assert session.assert_same_error(statement) == "23505"


@pytest.mark.parametrize("min_row_count", [-1, 0])
def test_random_assignments(connection, min_row_count):
    connection.execute(f"SET mpp.bulk_modification_rows = {min_row_count}; {PLAIN}")
    connection.execute("INSERT INTO t SELECT generate_series(1, 8)")
    generator = random.Random(1)
    for _ in range(60):
        new_ids = dict(enumerate(generator.sample(range(1, 13), 8), 1))
        blocked_ids = {old_id for old_id, new_id in new_ids.items() if old_id != new_id}
        for _ in new_ids:
            blocked_ids = {old_id for old_id in blocked_ids if new_ids[old_id] in blocked_ids}
        statement = f"UPDATE t SET id = (ARRAY{list(new_ids.values())})[id]"
        with connection.transaction(force_rollback=True):
            if not blocked_ids:
                assert connection.execute(statement).rowcount == 8
                continue
            with pytest.raises(psycopg.errors.UniqueViolation) as error:
                connection.execute(statement)
            details = [f"Key (id)=({key}) already exists." for key in blocked_ids]
            assert error.value.diag.message_detail in details


def create_invoices(session, table, has_user_trigger=False):
    trigger = """
        CREATE FUNCTION move_invoices() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN UPDATE invoices SET id = new.id WHERE id = old.id; RETURN NULL; END';
        CREATE TRIGGER move_invoices AFTER UPDATE ON t FOR EACH ROW
            EXECUTE FUNCTION move_invoices()"""
    key = (
        "ALTER TABLE invoices ADD FOREIGN KEY (id) REFERENCES t ON UPDATE CASCADE ON DELETE CASCADE"
    )
    session.execute(f"""{table}; {ROWS};
        CREATE TABLE invoices AS SELECT id, note FROM t;
        {trigger if has_user_trigger else key}""")


MATCHING_INVOICES = "SELECT count(*) FROM t JOIN invoices USING (id, note)"


@pytest.mark.parametrize(
    ("table", "has_user_trigger"),
    [(PLAIN, False), (PLAIN, True), (REPLICATED, False), (PARTITIONED, False)],
    ids=["hash", "trigger", "copy", "range"],
)
def test_referencing_rows_follow_a_chain_of_keys(connection, table, has_user_trigger):
    create_invoices(connection, table, has_user_trigger)
    for statement in (
        "UPDATE t SET id = id - 1",
        "UPDATE t SET part = 0, id = id + 2 WHERE id > 100",
        "UPDATE t SET id = id * 2 FROM generate_series(1, 800) n WHERE n / 2 = id",
        """MERGE INTO t USING invoices i ON i.note = t.note
            WHEN MATCHED AND t.id < 50 THEN DO NOTHING
            WHEN MATCHED THEN UPDATE SET id = i.id + 2""",
    ):
        connection.execute(statement)
        assert connection.execute(MATCHING_INVOICES).fetchone() == (300,), statement
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute("UPDATE t SET id = 6 - id WHERE id IN (2, 4)")


def test_merge_deletes_a_row_before_its_key_is_taken(connection):
    create_invoices(connection, PLAIN)
    connection.execute("""
        MERGE INTO t USING t s ON s.id = t.id
        WHEN MATCHED AND t.id % 2 = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET id = t.id - 1""")
    assert connection.execute(MATCHING_INVOICES).fetchone() == (150,)


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE t SET id = shift_key(id)",
        """MERGE INTO t USING t s ON s.id = t.id
            WHEN MATCHED AND t.id % 2 = 1 THEN DELETE
            WHEN MATCHED THEN UPDATE SET id = shift_key(t.id)""",
    ],
    ids=["update", "merge"],
)
def test_key_is_not_taken_before_it_is_freed(connection, statement):
    # With a volatile function, the rows are processed in the order of their keys.
    create_invoices(connection, REPLICATED)
    connection.execute("""
        CREATE FUNCTION shift_key(int) RETURNS int LANGUAGE plpgsql
            AS 'BEGIN RETURN $1 + 1; END'""")
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute(statement)


@pytest.mark.parametrize(
    ("statement", "is_valid"),
    [
        ("WITH d AS (DELETE FROM t RETURNING *) INSERT INTO t SELECT id, 1, note FROM d", True),
        ("WITH d AS (DELETE FROM t) INSERT INTO t SELECT id, 1, note FROM t", False),
        ("WITH d AS (UPDATE t SET id = -id) INSERT INTO t SELECT id, 1, note FROM t", False),
        ("WITH d AS (DELETE FROM t) INSERT INTO t SELECT -id, 1, note FROM t", True),
        ("UPDATE t SET id = id - 1", True),
        (
            """MERGE INTO t USING (SELECT * FROM t ORDER BY id) s
            ON t.id = s.id AND t.note = -s.note WHEN NOT MATCHED BY SOURCE THEN DELETE
            WHEN NOT MATCHED THEN INSERT VALUES (id, 1, note)""",
            None,
        ),
    ],
)
@pytest.mark.parametrize("timing", ["BEFORE", "AFTER"])
def test_trigger_maintains_a_copy_by_key(connection, timing, statement, is_valid):
    connection.execute(f"""{PLAIN}; {ROWS};
        CREATE TABLE copies USING heap AS TABLE t;
        CREATE FUNCTION copy_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            DELETE FROM copies WHERE id IN (old.id, new.id);
            INSERT INTO copies SELECT new.* WHERE tg_op <> 'DELETE';
            RETURN coalesce(new, old);
        END $$;
        CREATE TRIGGER copy_row {timing} INSERT OR UPDATE OR DELETE ON t
            FOR EACH ROW EXECUTE FUNCTION copy_row()""")
    sqlstate = capture_outcome(connection, statement).sqlstate
    # With None, the plan decides whether the deletions come first.
    assert sqlstate in {True: [None], False: ["23505"], None: [None, "23505"]}[is_valid]
    assert sorted(connection.execute("TABLE copies")) == sorted(connection.execute("TABLE t"))


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE t SET position = position - 1",
        """MERGE INTO t USING t s ON s.position = t.position
            WHEN MATCHED THEN UPDATE SET position = t.position - 1, version = DEFAULT""",
    ],
    ids=["update", "volatile_merge"],
)
def test_chain_of_generated_keys_beside_a_trigger(connection, statement):
    connection.execute("""
        SET enable_mergejoin = off;
        CREATE TABLE t (position int, version serial, is_default bool DEFAULT false,
            marker int GENERATED ALWAYS AS (CASE WHEN is_default THEN 1 END) STORED UNIQUE,
            id text GENERATED ALWAYS AS ('p' || position::text) STORED PRIMARY KEY)
            WITH (mpp.replicated);
        INSERT INTO t SELECT n * 7 % 300 FROM generate_series(0, 299) n;
        CREATE FUNCTION ignore_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER ignore_row AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION ignore_row()""")
    assert capture_outcome(connection, statement).sqlstate is None


def test_key_update_needs_no_temporary_file(connection):
    connection.execute(f"{PLAIN}; INSERT INTO t SELECT generate_series(1, 400000); ANALYZE t")
    connection.execute("SET temp_file_limit = '64kB'")
    assert connection.execute("UPDATE t SET id = -id").rowcount == 400000


def test_ordered_keys_need_no_temporary_file(connection):
    connection.execute("""
        CREATE TABLE t (id text PRIMARY KEY);
        CREATE FUNCTION ignore_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER ignore_row AFTER UPDATE OR DELETE ON t
            FOR EACH ROW EXECUTE FUNCTION ignore_row();
        INSERT INTO t SELECT lpad(n::text, 1000) FROM generate_series(1, 12000) n;
        SET work_mem = '64MB'; SET temp_file_limit = '64kB'""")
    assert capture_outcome(connection, "UPDATE t SET id = id || 'x'").sqlstate is None
    # The first row inserts the key that the last row frees.
    statement = """MERGE INTO t USING (SELECT n FROM generate_series(0, 12000) n ORDER BY n) s
        ON id = lpad(n::text, 1000) || 'x' WHEN MATCHED THEN DELETE
        WHEN NOT MATCHED THEN INSERT VALUES (lpad('12000', 1000) || 'x')"""
    assert capture_outcome(connection, statement).sqlstate == "23505"


def test_long_chain_on_the_coordinator(oracle):
    oracle.execute(f"""SET mpp.bulk_modification_rows = -1; {PLAIN};
        INSERT INTO t SELECT generate_series(1, 100000)""")
    oracle.assert_same_result("UPDATE t SET id = id - 1")


COPY_FUNCTIONS = """
    CREATE FUNCTION copy_value(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
    CREATE FUNCTION read_value(int) RETURNS int LANGUAGE plpgsql
        AS 'BEGIN PERFORM FROM t WHERE id = 0; RETURN $1; END'"""


@pytest.mark.parametrize("table", [PLAIN, PARTITIONED], ids=["hash", "range"])
def test_chain_that_cannot_be_predicted(oracle, table):
    oracle.execute(f"""{table}; {ROWS}; {COPY_FUNCTIONS};
        SET enable_mergejoin = off; SET enable_nestloop = off;
        CREATE TABLE invoices USING heap AS SELECT id, note FROM t;
        ALTER TABLE invoices ADD FOREIGN KEY (id) REFERENCES t ON UPDATE CASCADE""")
    for statement in (
        "UPDATE t SET id = copy_value(id - 1)",
        "UPDATE t SET id = id - 1, part = (SELECT copy_value(id)) WHERE note > 0",
        "UPDATE t SET id = id - 1 WHERE copy_value(note) < 200",
        "UPDATE t SET id = copy_value(id - 1) FROM generate_series(1, 300) n WHERE n = note",
        """MERGE INTO t USING t s ON s.note = t.note
            WHEN MATCHED THEN UPDATE SET id = (SELECT t.id - 1)""",
    ):
        oracle.execute("BEGIN")
        oracle.assert_same_result(statement)
        oracle.assert_same_result("TABLE invoices")
        oracle.execute("ROLLBACK")


def test_chain_whose_function_reads_the_table(oracle):
    oracle.execute(f"{PLAIN}; {ROWS}; {COPY_FUNCTIONS}")
    oracle.assert_same_result("UPDATE t SET id = read_value(id - 1) RETURNING *")


DESCENDING_ROWS = """
    INSERT INTO t SELECT n, n % 2, n FROM generate_series(300, 1, -1) n;
    CREATE TABLE invoices USING heap AS SELECT id, note FROM t;
    ALTER TABLE invoices ADD FOREIGN KEY (id) REFERENCES t ON UPDATE CASCADE;
    SET enable_mergejoin = off; SET enable_nestloop = off"""
USES_KEY_ORDER = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the rows are sorted by their old keys"
)
SELF_MERGE = "MERGE INTO t USING t s ON s.note = t.note WHEN MATCHED"


@pytest.mark.parametrize("table", [PLAIN, REPLICATED], ids=["hash", "copy"])
@pytest.mark.parametrize(
    "action",
    [
        "THEN UPDATE SET id = (SELECT s.id + 1)",
        "THEN UPDATE SET (id, part) = (SELECT i.id + 1, 7 FROM invoices i WHERE i.note = s.note)",
        "THEN UPDATE SET id = s.id + 1, part = (SELECT count(*) FROM t u WHERE u.id < s.id)",
        "AND s.id IN (SELECT id FROM t WHERE id > 9) THEN UPDATE SET id = s.id + 1",
        pytest.param("THEN UPDATE SET id = copy_value(s.id + 1)", marks=USES_KEY_ORDER),
    ],
    ids=["key", "row", "other_column", "condition", "volatile"],
)
def test_descending_chain_of_a_merge(oracle, table, action):
    oracle.execute(f"{table}; {DESCENDING_ROWS}; {COPY_FUNCTIONS}")
    oracle.assert_same_result(f"{SELF_MERGE} {action} RETURNING t.*")
    oracle.assert_same_result("TABLE invoices")


def test_descending_chain_in_a_heap_partition(oracle):
    oracle.execute(f"""{PLAIN} PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (100) USING heap;
        CREATE TABLE high PARTITION OF t DEFAULT;
        INSERT INTO t VALUES (2), (1)""")
    oracle.assert_same_result("UPDATE t SET id = id + 1")


@pytest.mark.parametrize("value", ["random()", "nextval('numbers')"])
def test_volatile_subquery_of_a_merge_runs_once_for_each_row(oracle, value):
    oracle.execute(f"{PLAIN}; {DESCENDING_ROWS}; CREATE SEQUENCE numbers; SELECT setseed(0.5)")
    oracle.assert_same_result(
        f"{SELF_MERGE} THEN UPDATE SET id = -s.id, part = (SELECT s.id + {value})"
    )
    oracle.assert_same_result(f"SELECT {value}")


KEEPS_LOCK_ORDER = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the rows are changed in the lock order"
)


@pytest.mark.parametrize(
    ("row_count", "value"),
    [(300, "note"), (9000, "note"), pytest.param(300, "copy_value(note)", marks=KEEPS_LOCK_ORDER)],
)
def test_chain_of_keys_that_a_trigger_sets(oracle, row_count, value):
    oracle.execute(f"""{PLAIN}; INSERT INTO t SELECT n, 0, n FROM generate_series(1, {row_count}) n;
        CREATE FUNCTION set_key() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN new.id = new.note; RETURN new; END';
        CREATE TRIGGER set_key BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION set_key()""")
    oracle.execute(COPY_FUNCTIONS)
    oracle.assert_same_result(f"UPDATE t SET note = {value} - 1 RETURNING *")


@pytest.mark.parametrize("clause", ["ORDER BY id", pytest.param("", marks=KEEPS_LOCK_ORDER)])
def test_chain_of_an_upsert_beside_a_trigger(oracle, clause):
    oracle.execute(f"""{REPLICATED}; {ROWS};
        CREATE FUNCTION ignore_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER ignore_row AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION ignore_row()""")
    oracle.assert_same_result(f"""INSERT INTO t SELECT id, part, note - 1 FROM t {clause}
        ON CONFLICT (id) DO UPDATE SET note = excluded.note RETURNING *""")


@pytest.mark.parametrize(
    ("assignments", "trigger_body"),
    [("note = note - 1", "new.id = new.note;"), ("part = part, id = copy_value(id - 1)", "")],
    ids=["trigger", "volatile"],
)
def test_chain_in_the_second_key(oracle, assignments, trigger_body):
    oracle.execute(f"""
        CREATE TABLE t (part int, token uuid, id int, note int,
            PRIMARY KEY (part, token), UNIQUE (part, id));
        INSERT INTO t SELECT 1, md5(n::text)::uuid, n, n FROM generate_series(1, 200) n;
        {COPY_FUNCTIONS};
        CREATE FUNCTION set_key() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN {trigger_body} RETURN new; END';
        CREATE TRIGGER set_key BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION set_key()""")
    oracle.assert_same_result(f"UPDATE t SET {assignments} RETURNING *")


def test_chain_of_deleted_and_inserted_rows(oracle):
    oracle.execute(f"""{PLAIN}; {ROWS};
        CREATE FUNCTION ignore_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER ignore_row AFTER DELETE ON t FOR EACH ROW EXECUTE FUNCTION ignore_row()""")
    oracle.assert_same_result("""WITH d AS (DELETE FROM t RETURNING *)
        INSERT INTO t SELECT id - 1, part, note FROM d RETURNING *""")


def create_mixed_partitions(connection, key, low_options):
    connection.execute(f"""
        CREATE TABLE t (id int {key}, part int, note int) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF t FOR VALUES FROM (-1000) TO (150) {low_options};
        CREATE TABLE high PARTITION OF t {"" if key else "(UNIQUE (id))"} DEFAULT;
        {ROWS};
        CREATE TABLE copies USING heap AS TABLE t;
        CREATE FUNCTION copy_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            DELETE FROM copies WHERE id = old.id;
            INSERT INTO copies SELECT new.* WHERE tg_op <> 'DELETE';
            RETURN NULL;
        END $$;
        CREATE TRIGGER copy_row AFTER INSERT OR UPDATE OR DELETE ON t
            FOR EACH ROW EXECUTE FUNCTION copy_row()""")


@pytest.mark.parametrize(
    ("key", "low_options"), [("PRIMARY KEY", "USING heap"), ("", "")], ids=["heap", "keyless"]
)
def test_row_from_another_partition_takes_a_key(connection, key, low_options):
    create_mixed_partitions(connection, key, low_options)
    connection.execute("SET enable_mergejoin = off")
    for statement, sqlstate in (
        (
            """MERGE INTO t USING (VALUES (149), (150) ORDER BY 1) s (n) ON id = n
            WHEN MATCHED THEN UPDATE SET id = n + 1""",
            "23505",
        ),
        ("UPDATE t SET id = id + 1 WHERE id IN (149, 150)", "23505"),
        ("UPDATE t SET id = id - 1", None),
        (
            """MERGE INTO t USING t s ON s.note = t.note
            WHEN MATCHED THEN UPDATE SET id = (SELECT t.id - 1)""",
            None,
        ),
    ):
        outcome = capture_outcome(connection, statement)
        assert sorted(connection.execute("TABLE copies")) == sorted(connection.execute("TABLE t"))
        assert outcome.sqlstate == sqlstate
