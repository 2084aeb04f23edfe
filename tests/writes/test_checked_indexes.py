"""Partial and expression unique indexes, and non-overlapping periods, of replicated tables."""

import random

import psycopg
import pytest

from harness.interleaving import run_interleaving
from harness.oracle import PLACEMENT_CLAUSE

TABLE = """
    CREATE TABLE t (id int PRIMARY KEY, k int, name varchar, is_current bool, period int4range)
    WITH (mpp.replicated)"""
PARTIAL = "CREATE UNIQUE INDEX c ON t (k) WHERE is_current"
PERIOD = "ALTER TABLE t ADD CONSTRAINT c UNIQUE (k, period WITHOUT OVERLAPS)"
# Each constraint with its arbiter for ON CONFLICT DO UPDATE.
CONSTRAINTS = {
    PARTIAL: "(k) WHERE is_current",
    "CREATE UNIQUE INDEX c ON t (lower(name), k) NULLS NOT DISTINCT": "(lower(name), k)",
    "CREATE UNIQUE INDEX c ON t ((100 / k)) WHERE k <> 0": "((100 / k)) WHERE k <> 0",
    PERIOD: None,
    "ALTER TABLE t ADD CONSTRAINT c EXCLUDE USING gist"
    " (int4multirange(period, int4range(k + 20, k + 21)) WITH &&) WHERE (is_current)": None,
}


@pytest.fixture(autouse=True)
def install_btree_gist(cluster, create_schema):
    cluster.execute(f"CREATE EXTENSION btree_gist SCHEMA {create_schema()}")


def make_row(generator, row_id):
    start = generator.randrange(12)
    return ", ".join(
        [
            str(row_id),
            generator.choice([*"012345678", "NULL::int"]),
            generator.choice(["'a'", "'A'", "'b'", "NULL"]),
            generator.choice(["true", "false"]),
            f"int4range({start}, {start + generator.choice([0, *[1, 2, 4] * 9])})",
        ]
    )


def make_statement(generator, first_id, arbiter):
    """No statement's outcome depends on the order in which it scans the table."""
    rows = [f"({make_row(generator, first_id + index)})" for index in range(8)]
    old_id = f"(SELECT min(id) FROM t WHERE id >= {generator.randrange(first_id + 1)})"
    source = f"(VALUES {rows[0]}) s (id, k, name, is_current, period)"
    action = (
        f"{arbiter} DO UPDATE SET id = excluded.id" if arbiter else "ON CONSTRAINT c DO NOTHING"
    )
    return generator.choice(
        [
            f"INSERT INTO t VALUES {rows[0]}, {rows[1]}",
            f"INSERT INTO t VALUES {', '.join(rows)} ON CONFLICT DO NOTHING RETURNING id",
            f"INSERT INTO t VALUES {rows[0]}, {rows[1]} ON CONFLICT {action} RETURNING id",
            f"UPDATE t SET (id, k, name, is_current, period) = {rows[0]} WHERE id = {old_id}",
            "UPDATE t SET id = id",
            f"DELETE FROM t WHERE k = {generator.randrange(9)}",
            f"MERGE INTO t USING {source} ON t.id = {old_id} AND s.is_current"
            " WHEN MATCHED THEN UPDATE SET k = s.k, is_current = true"
            " WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.k, s.name, s.is_current, s.period)",
        ]
    )


@pytest.mark.parametrize("constraint", CONSTRAINTS, ids=range(len(CONSTRAINTS)))
def test_random_writes(oracle, constraint):
    generator = random.Random(1)
    oracle.execute(f"{TABLE}; {constraint}")
    oracle.mpp.execute("SET mpp.bulk_modification_rows = 0")
    sqlstates = set()
    for transaction in range(8):
        oracle.execute("BEGIN")
        for step in range(12):
            statement = make_statement(
                generator, transaction * 120 + step * 10, CONSTRAINTS[constraint]
            )
            oracle.execute("SAVEPOINT s")
            sqlstate = oracle.assert_same_outcome(statement).sqlstate
            oracle.execute("ROLLBACK TO s" if sqlstate else "RELEASE s")
            sqlstates.add(sqlstate)
        oracle.execute("COMMIT")
        oracle.assert_same_result("TABLE t")
    assert None in sqlstates and sqlstates & {"23505", "23P01"}


@pytest.mark.parametrize("constraint", [PARTIAL, PERIOD], ids=["partial", "period"])
def test_bulk_writes(oracle, constraint):
    oracle.execute(f"{TABLE}; {constraint}")
    oracle.mpp.execute("SET mpp.copy_chunk_size = 64")
    lines = "".join(f'{n},{n},a,t,"[1,5)"\n' for n in range(1500))

    def copy_lines(connection, text):
        with connection.cursor().copy("COPY t FROM STDIN (FORMAT csv)") as copy:
            copy.write(text)

    for connection in (oracle.mpp, oracle.reference):
        for duplicate in (0, 1499):
            with pytest.raises(psycopg.IntegrityError):
                copy_lines(connection, lines + f'-1,{duplicate},a,t,"[4,6)"\n')
        copy_lines(connection, lines)
    new_versions = "INSERT INTO t SELECT id + 2000, k, name, true, '[3,9)' FROM t"
    oracle.assert_same_error(new_versions)
    oracle.assert_same_error("UPDATE t SET k = k / 2")
    oracle.execute(f"BEGIN; UPDATE t SET is_current = false, period = '[1,3)'; {new_versions}")
    oracle.execute("UPDATE t SET name = 'b'; COMMIT")
    oracle.assert_same_result(
        "INSERT INTO t SELECT n + 9000, n * 15, 'c', true, '[8,10)' FROM generate_series(1, 200) n"
        " ON CONFLICT DO NOTHING"
    )
    oracle.assert_same_result("TABLE t")


def test_errors_and_hidden_rows(oracle):
    oracle.execute(f"{TABLE}; {PARTIAL}; INSERT INTO t VALUES (1, 1, 'a', true, '[1,5)')")
    oracle.execute("ALTER TABLE t ADD UNIQUE (k, period WITHOUT OVERLAPS)")
    role = oracle.mpp.execute("SELECT current_schema").fetchone()[0] + "_writer"
    oracle.mpp.execute(f"CREATE ROLE {role}")

    def describe_errors(connection):
        for values in ("true, '[7,8)'", "false, '[4,8)'"):
            with pytest.raises(psycopg.IntegrityError) as error:
                connection.execute(f"INSERT INTO t VALUES (2, 1, 'b', {values})")
            yield str(error.value), error.value.diag.constraint_name

    assert list(describe_errors(oracle.mpp)) == list(describe_errors(oracle.reference))
    for connection in (oracle.mpp, oracle.reference):
        schema = connection.execute("SELECT current_schema").fetchone()[0]
        connection.execute(f"""
            GRANT USAGE ON SCHEMA {schema} TO {role}; GRANT INSERT ON t TO {role};
            ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (id > 1);
            SET ROLE {role}""")
    assert list(describe_errors(oracle.mpp)) == list(describe_errors(oracle.reference))


def test_upsert_after_an_empty_period(oracle):
    oracle.execute(f"{TABLE}; {PERIOD}; INSERT INTO t VALUES (1, 1, 'a', true, '[1,5)')")
    insert = "INSERT INTO t VALUES (2, 1, 'b', true, '{}')"
    assert oracle.assert_same_error(insert.format("empty")) == "23514"
    oracle.assert_same_result(insert.format("[2,3)") + " ON CONFLICT DO NOTHING")


def test_triggers_and_subtransactions(oracle):
    oracle.execute(f"""{TABLE}; {PARTIAL};
        CREATE FUNCTION close_version() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            BEGIN PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN END;
            UPDATE t SET is_current = false WHERE k = NEW.k AND NEW.name = 'close';
            RETURN NEW; END $$;
        CREATE TRIGGER a BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION close_version()""")
    insert = "INSERT INTO t SELECT n, n % 7, '{}', true FROM generate_series(1, 20) n"
    oracle.assert_same_error(insert.format("keep"))
    oracle.assert_same_result(insert.format("close"))
    oracle.assert_same_result("TABLE t")


def test_existing_rows_are_validated(oracle):
    oracle.execute(
        f"{TABLE}; INSERT INTO t VALUES (1, 1, 'a', true, '[1,5)'), (2, 1, 'A', true, '[4,6)')"
    )
    for constraint in CONSTRAINTS:
        oracle.assert_same_error(constraint)
    oracle.execute(
        f"UPDATE t SET k = id; {PARTIAL}; ALTER TABLE t ADD UNIQUE (k, period WITHOUT OVERLAPS)"
    )
    oracle.assert_same_error("ALTER TABLE t ALTER k TYPE int8 USING 0")
    for statement in (
        "ALTER TABLE t ALTER k TYPE int8",
        "VACUUM FULL t",
        "REINDEX INDEX CONCURRENTLY c",
    ):
        oracle.execute(statement)
        assert oracle.assert_same_error("INSERT INTO t VALUES (3, 1, 'a', true)") == "23505"
    oracle.execute("DELETE FROM t WHERE id = 2; TRUNCATE t; INSERT INTO t VALUES (3, 1, 'a', true)")
    oracle.execute("CREATE MATERIALIZED VIEW v WITH (mpp.replicated) AS SELECT name FROM t")
    oracle.execute("CREATE UNIQUE INDEX ON v (lower(name)); INSERT INTO t VALUES (4, 4, 'A')")
    oracle.assert_same_error("REFRESH MATERIALIZED VIEW v")


def test_only_replicated_tables_qualify(connection):
    connection.execute(f"""{TABLE}; {PARTIAL};
        CREATE TABLE parent (LIKE t) PARTITION BY LIST (id);
        CREATE TABLE u AS SELECT int4range(1, n) AS r FROM generate_series(2, 3) n""")
    for statement in (
        "ALTER TABLE t RESET (mpp.replicated)",
        "SECURITY LABEL FOR mpp ON TABLE t IS NULL",
        "ALTER TABLE parent ATTACH PARTITION t DEFAULT",
        "ALTER TABLE t ADD EXCLUDE USING gist (period WITH &&) DEFERRABLE",
        "ALTER TABLE t ADD EXCLUDE USING gist (k WITH <>)",
    ):
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute(statement)
    with pytest.raises(psycopg.errors.ExclusionViolation):
        connection.execute("ALTER TABLE u SET (mpp.replicated), ADD EXCLUDE USING gist (r WITH &&)")


INSERT = "INSERT INTO t VALUES ({}, {}, 'b', true, '[4,8)')"
UPSERT = f"{INSERT.format(4, 2)} ON CONFLICT (k) WHERE is_current DO UPDATE SET name = 'c'"


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (INSERT.format(3, 2), INSERT.format(4, 2)),
        (INSERT.format(3, 2), UPSERT),
        ("DELETE FROM t", INSERT.format(4, 1)),
        ("UPDATE t SET k = 2", "INSERT INTO t VALUES (4, 2, 'b', false, '[4,8)')"),
        ("INSERT INTO child VALUES (1, '[3,4)')", "UPDATE t SET period = '[1,2)'"),
    ],
)
def test_two_writers(connect, connect_reference, first, second):
    setup = f"""{TABLE}; {PARTIAL}; ALTER TABLE t ADD UNIQUE (k, period WITHOUT OVERLAPS);
        INSERT INTO t VALUES (1, 1, 'a', true, '[1,5)');
        CREATE TABLE child (k int, p int4range,
                            FOREIGN KEY (k, PERIOD p) REFERENCES t (k, PERIOD period))"""
    for isolation, ending in (
        ("READ COMMITTED", "COMMIT"),
        ("REPEATABLE READ", "COMMIT"),
        ("REPEATABLE READ", "ROLLBACK"),
    ):
        begin = f"BEGIN ISOLATION LEVEL {isolation}"
        steps = [
            ("a", begin),
            ("b", begin),
            ("a", first),
            ("b", second),
            ("a", ending),
            ("b", "COMMIT"),
        ]
        expected = run_interleaving(connect_reference, PLACEMENT_CLAUSE.sub("", setup), steps)
        assert run_interleaving(connect, setup, steps) == expected
