"""The data nodes write only where PostgreSQL's executor would do nothing else."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from harness import wait_until
from harness.explain import explain, find_nodes

FORCE_NODES = "SET mpp.bulk_modification_rows = 0; SET mpp.copy_chunk_size = 256"


@pytest.fixture
def oracle(oracle):
    oracle.mpp.execute(FORCE_NODES)
    return oracle


def copy_lines(connection, statement, lines):
    """Returns the row count, or the SQLSTATE of the error."""
    try:
        with connection.cursor() as cursor:
            with cursor.copy(statement) as copy:
                copy.write("".join(f"{line}\n" for line in lines))
            return cursor.rowcount
    except psycopg.Error as error:
        return error.sqlstate


def assert_same_copy(oracle, statement, lines):
    expected = copy_lines(oracle.reference, statement, lines)
    assert copy_lines(oracle.mpp, statement, lines) == expected
    return expected


def runs_on_nodes(connection, statement):
    plan = explain(connection, statement)
    return bool(find_nodes(plan, "Write Changes") or find_nodes(plan, "Write"))


# The first line is valid, because the coordinator may parse it.
DATED_LINES = [f"{n}\t{2020 if n % 4 < 3 else 2999}-01-01" for n in range(400)]


@pytest.mark.parametrize(
    ("condition", "row_count"),
    [
        ("day <= current_date", 300),
        ("coalesce(day > now(), true)", 100),
        ("day = to_date('2020', 'YYYY')", 300),
        ("id < current_setting('max_identifier_length')::int", 63),
        ("current_date > '2000-01-01'", 400),
        ("current_date < '2000-01-01'", 0),
        ("id < get_limit()", 50),
        ("id >= 0 OR day < current_setting('app.missing')::date", 400),
        ("deliveries IS NOT NULL AND id < 10", 10),
    ],
)
def test_copy_where_with_a_stable_expression(oracle, condition, row_count):
    oracle.execute("""
        CREATE TABLE deliveries (id int, day date);
        CREATE TABLE limits AS SELECT 50 AS id;
        CREATE FUNCTION get_limit() RETURNS int STABLE LANGUAGE plpgsql AS
            'BEGIN RETURN (SELECT id FROM limits); END'""")
    statement = f"COPY deliveries FROM STDIN WHERE {condition}"
    assert assert_same_copy(oracle, statement, DATED_LINES) == row_count
    oracle.assert_same_result("TABLE deliveries")


@pytest.mark.parametrize(
    "definition",
    [
        "CREATE TABLE t (id int PRIMARY KEY, day date CHECK (day <= current_date))",
        "CREATE DOMAIN past AS date CHECK (VALUE <= now());"
        " CREATE TABLE t (id int PRIMARY KEY, day past)",
        "CREATE TABLE t (id int PRIMARY KEY, day date) PARTITION BY RANGE (id);"
        " CREATE TABLE t1 PARTITION OF t (CHECK (day <= current_date)) DEFAULT",
    ],
)
def test_constraint_with_a_stable_expression_is_enforced(oracle, definition):
    oracle.execute(f"{definition}; CREATE TABLE s (id int, day date)")
    assert assert_same_copy(oracle, "COPY s FROM STDIN", DATED_LINES) == 400
    assert assert_same_copy(oracle, "COPY t FROM STDIN", DATED_LINES) == "23514"
    oracle.assert_same_result("INSERT INTO t SELECT * FROM s WHERE day < '2021-01-01'")
    for statement in [
        "INSERT INTO t SELECT id + 1000, day FROM s",
        "INSERT INTO t SELECT * FROM s ON CONFLICT DO NOTHING",
        "UPDATE t SET day = day + 400000",
        "MERGE INTO t USING s ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.day)",
    ]:
        assert oracle.assert_same_error(statement) == "23514"
    oracle.assert_same_result("TABLE t")


def test_stable_constraint_keeps_the_plan_on_the_nodes(oracle):
    oracle.execute("CREATE TABLE t (id int PRIMARY KEY, day date CHECK (day <= current_date))")
    assert runs_on_nodes(oracle.mpp, "UPDATE t SET day = day - 1")


def test_constraint_needs_the_privilege_to_execute_its_function(oracle, cluster):
    role = f"loader_{oracle.mpp.info.backend_pid}"
    cluster.execute(f"CREATE ROLE {role}")
    oracle.execute(f"""
        CREATE FUNCTION is_valid(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS
            'BEGIN RETURN $1 >= 0; END';
        REVOKE EXECUTE ON FUNCTION is_valid FROM PUBLIC;
        CREATE TABLE t (id int CHECK (is_valid(id)), day date);
        GRANT INSERT ON t TO {role};
        DO $$ BEGIN EXECUTE format('GRANT USAGE ON SCHEMA %I TO {role}', current_schema); END $$;
        SET ROLE {role}""")
    assert assert_same_copy(oracle, "COPY t FROM STDIN", DATED_LINES) == "42501"


@pytest.mark.parametrize("key", ["kind", "(kind + 0)"])
def test_subpartitions_with_other_column_numbers(oracle, key):
    oracle.execute(f"""
        CREATE TABLE t (dropped int, id int, year int, kind int) PARTITION BY LIST (year);
        ALTER TABLE t DROP dropped;
        CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1) PARTITION BY RANGE ({key});
        CREATE TABLE t1_low PARTITION OF t1 FOR VALUES FROM (0) TO (2);
        CREATE TABLE t1_high PARTITION OF t1 FOR VALUES FROM (2) TO (9);
        CREATE TABLE t2 (kind int, id int, year int) PARTITION BY LIST ({key});
        CREATE TABLE t2_zero PARTITION OF t2 FOR VALUES IN (0);
        CREATE TABLE t2_other PARTITION OF t2 DEFAULT;
        ALTER TABLE t ATTACH PARTITION t2 FOR VALUES IN (2)""")
    lines = [f"{n}\t{1 + n % 2}\t{n % 5}" for n in range(400)]
    assert assert_same_copy(oracle, "COPY t FROM STDIN", lines) == 400
    oracle.assert_same_result("INSERT INTO t SELECT id, 3 - year, kind FROM t")
    assert runs_on_nodes(oracle.mpp, "UPDATE t SET kind = 4 - kind")
    oracle.assert_same_result("UPDATE t SET kind = 4 - kind")
    oracle.assert_same_result("SELECT tableoid::regclass::text, * FROM t")


def test_copy_fires_a_trigger_that_only_the_partition_enables(oracle):
    oracle.execute("""
        CREATE TABLE carriers (id int PRIMARY KEY);
        INSERT INTO carriers VALUES (0);
        CREATE TABLE t (id int REFERENCES carriers, day date) PARTITION BY RANGE (day);
        CREATE TABLE t1 PARTITION OF t DEFAULT;
        ALTER TABLE t DISABLE TRIGGER ALL;
        ALTER TABLE t1 ENABLE TRIGGER ALL""")
    assert assert_same_copy(oracle, "COPY t FROM STDIN", DATED_LINES) == "23503"


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO t (id) SELECT id + 100 FROM t ON CONFLICT (id)"
        " DO UPDATE SET label = to_jsonb(excluded)",
        "INSERT INTO t SELECT id, label FROM t ON CONFLICT (id)"
        " DO UPDATE SET label = 'differs' WHERE t IS DISTINCT FROM excluded",
        "INSERT INTO t VALUES (generate_series(150, 400), generate_series(1, 200))"
        " ON CONFLICT (id) DO UPDATE SET label = excluded.label",
        "UPDATE t SET label = 'new' RETURNING (SELECT new::text), old::text",
        "DELETE FROM t RETURNING new::text, new.tableoid",
        "MERGE INTO t USING (SELECT id + 100 FROM t) s (id) ON t.id = s.id WHEN MATCHED"
        " THEN UPDATE SET label = 'new' WHEN NOT MATCHED THEN INSERT VALUES (s.id)"
        " RETURNING t::text, t.tableoid::regclass::text",
        "MERGE INTO t USING (SELECT id + 100 FROM t) s (id) ON t.id = s.id"
        " WHEN NOT MATCHED BY SOURCE THEN DELETE RETURNING s::text",
        "DELETE FROM labelled RETURNING old.constant, new.constant",
        "INSERT INTO located SELECT id FROM t RETURNING id, table_oid = 'located'::regclass",
    ],
)
def test_whole_rows_and_system_columns(oracle, statement):
    oracle.execute("""
        CREATE TABLE t (id int PRIMARY KEY, dropped text, label text);
        ALTER TABLE t DROP dropped;
        INSERT INTO t SELECT n, 'old' FROM generate_series(1, 200) n;
        CREATE VIEW labelled AS SELECT *, 1 AS constant FROM t;
        CREATE TABLE located (id int, table_oid oid GENERATED ALWAYS AS (tableoid) STORED)""")
    oracle.assert_same_result(statement)
    oracle.assert_same_result("TABLE t")


@pytest.mark.parametrize("action", ["CASCADE", "SET NULL"])
def test_foreign_key_action_at_repeatable_read_keeps_a_later_row(connect, action):
    connection = connect()
    connection.execute(f"""{FORCE_NODES};
        CREATE TABLE batches (id int PRIMARY KEY);
        INSERT INTO batches VALUES (1);
        CREATE TABLE entries (
            id int PRIMARY KEY, batch_id int REFERENCES batches ON DELETE {action});
        INSERT INTO entries SELECT n, 1 FROM generate_series(1, 300) n""")
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM entries")
    connect().execute("INSERT INTO entries VALUES (9999, 1)")
    with pytest.raises(psycopg.errors.SerializationFailure):
        connection.execute("DELETE FROM batches")


def test_source_that_locks_rows_is_evaluated_once(connect):
    holder, connection = connect(), connect()
    # The rows exceed the session's row cache.
    connection.execute("""
        CREATE TABLE entries (id int PRIMARY KEY, amount int, total int, note text);
        INSERT INTO entries
            SELECT n, 1, 0, repeat(md5(n::text), 600) FROM generate_series(1, 2500) n;
        ANALYZE entries""")
    holder.execute("BEGIN; UPDATE entries SET amount = 6 WHERE id = 7")
    with ThreadPoolExecutor(1) as executor:
        update = executor.submit(
            connection.execute,
            """UPDATE entries SET total = sums.total FROM
            (SELECT sum(amount) AS total FROM (TABLE entries FOR UPDATE) locked) sums""",
        )
        query = f"SELECT pg_blocking_pids({connection.info.backend_pid}) <> '{{}}'"
        wait_until(lambda: holder.execute(query).fetchone()[0])
        holder.execute("COMMIT")
        update.result()
    assert connection.execute("SELECT DISTINCT total FROM entries").fetchall() == [(2505,)]


def test_update_checks_the_foreign_key_of_a_row_of_its_transaction(oracle):
    oracle.execute("""
        CREATE TABLE carriers (id int PRIMARY KEY);
        CREATE TABLE t (id int, carrier_id int);
        BEGIN;
        INSERT INTO t SELECT n, n FROM generate_series(1, 200) n;
        ALTER TABLE t ADD FOREIGN KEY (carrier_id) REFERENCES carriers NOT VALID""")
    assert oracle.assert_same_error("UPDATE t SET id = 0") == "23503"


def test_volatile_constraint_of_an_unassigned_domain_column(oracle):
    oracle.execute("""
        CREATE FUNCTION count_rows() RETURNS int LANGUAGE plpgsql AS
            'BEGIN RETURN (SELECT count(*) FROM t); END';
        CREATE DOMAIN limited AS int CHECK (count_rows() < 100);
        CREATE TABLE t (id int PRIMARY KEY, amount limited);
        CREATE TABLE s AS SELECT generate_series(1, 200) AS id""")
    assert oracle.assert_same_error("INSERT INTO t (id) TABLE s ON CONFLICT DO NOTHING") == "23514"


@pytest.mark.parametrize(("bounds", "sqlstate"), [("1, 200", "23505"), ("200, 1, -1", None)])
def test_upsert_changes_a_second_key_in_the_order_of_its_rows(oracle, bounds, sqlstate):
    oracle.execute("""
        CREATE TABLE seats (room int, id int, seat int, UNIQUE (room, id), UNIQUE (room, seat));
        INSERT INTO seats SELECT 1, n, n FROM generate_series(1, 200) n""")
    outcome = oracle.assert_same_outcome(f"""
        INSERT INTO seats SELECT 1, n, n + 1 FROM generate_series({bounds}) n
        ON CONFLICT (room, id) DO UPDATE SET seat = excluded.seat""")
    assert outcome.sqlstate == sqlstate


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE t SET note = 'a' RETURNING *",
        "UPDATE t SET price = price",
        "UPDATE t SET tax = DEFAULT",
        "UPDATE notes SET renamed = 'a'",
        "UPDATE notes SET cost = 1",
        """INSERT INTO t SELECT id + 100, id FROM t
            ON CONFLICT (id) DO UPDATE SET note = excluded.tax RETURNING *""",
        """MERGE INTO t USING generate_series(100, 400) n ON n = id
            WHEN MATCHED AND n < 150 THEN DELETE WHEN MATCHED THEN UPDATE SET note = 'a'
            WHEN NOT MATCHED THEN INSERT VALUES (n, n) RETURNING t.*""",
        """MERGE INTO t USING generate_series(100, 400) n ON n = id
            WHEN MATCHED AND n < 150 THEN UPDATE SET price = 1
            WHEN MATCHED THEN UPDATE SET note = 'a'""",
    ],
)
def test_update_computes_only_the_affected_generated_columns(oracle, statement):
    function = "OR REPLACE FUNCTION compute_tax(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 +"
    oracle.execute(f"""
        SET mpp.bulk_modification_rows = 0;
        CREATE {function} 1;
        CREATE TABLE t (id int PRIMARY KEY, price int, note text,
            tax int GENERATED ALWAYS AS (compute_tax(price)) STORED);
        CREATE VIEW notes AS SELECT note AS renamed, tax, price AS cost FROM t;
        INSERT INTO t SELECT n, n FROM generate_series(1, 300) n;
        CREATE {function} 2""")
    assert "MppModify" in str(oracle.mpp.execute(f"EXPLAIN {statement}").fetchall())
    oracle.assert_same_result(statement)
    oracle.assert_same_result("TABLE t")


@pytest.mark.parametrize("options", ["FORMAT csv", "FORMAT text"])
def test_inputs_on_the_nodes_have_their_own_line_ends(connection, options):
    # A trigger leaves all lines to the coordinator.
    connection.execute("""
        CREATE TABLE t (id int);
        CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
        CREATE TRIGGER keep_row BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION keep_row()""")
    program = 'if [ {node_index} = 0 ]; then seq 100 | tr "\\n" "\\r"; else sleep 0.2; seq 100; fi'
    assert (
        connection.execute(f"COPY t FROM PROGRAM '{program}' ({options}, ON_NODES)").rowcount == 300
    )
    assert connection.execute("SELECT sum(id) FROM t").fetchone() == (3 * 5050,)


def test_row_that_stays_in_its_partition_keeps_its_generated_column(oracle):
    function = "OR REPLACE FUNCTION compute_tax(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 +"
    oracle.execute(f"""{FORCE_NODES};
        CREATE {function} 1;
        CREATE TABLE t (id int, price int, tax int GENERATED ALWAYS AS (compute_tax(price)) STORED)
            PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (1000);
        INSERT INTO t SELECT n, n FROM generate_series(1, 300) n;
        CREATE {function} 2""")
    oracle.assert_same_result("UPDATE t SET id = id + 1 RETURNING *")
