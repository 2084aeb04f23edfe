"""mpp.clone_table restores the right table, and names each part of its definition that it omits."""

import pytest
from psycopg import errors

CREATE_SNAPSHOT = "SELECT mpp.create_snapshot('base')"
RESTORE = "SELECT mpp.clone_table('ledger', 'restored', as_of => 'base')"
CREATE_LEDGER = "CREATE TABLE ledger AS SELECT 1 AS id"
DEFINITION = """
    SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = %(table)s::regclass
    UNION ALL
    SELECT adnum || pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = %(table)s::regclass
    ORDER BY 1"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2)


@pytest.fixture
def session(cluster, connection):
    yield connection
    cluster.close_connections()
    cluster.execute("SELECT mpp.drop_snapshot(name) FROM mpp.snapshots")


def run_statements(session, *statements):
    for statement in statements:
        session.execute(statement)


def restore_ledger(session):
    """Returns the clone's rows, and the objects that its warnings name."""
    messages = []
    session.add_notice_handler(lambda notice: messages.append(notice.message_primary))
    session.execute(RESTORE)
    omissions = [message.removeprefix("the clone lacks ") for message in messages]
    return sorted(session.execute("TABLE restored")), sorted(omissions)


@pytest.mark.parametrize(
    "statements",
    [
        ["VACUUM FULL draft", "ALTER TABLE draft RENAME TO ledger", "DROP TABLE ledger"],
        ["ALTER TABLE draft RENAME TO ledger; DROP TABLE ledger"],
        ["TRUNCATE draft; ALTER TABLE draft RENAME TO ledger; DROP TABLE ledger"],
        [
            "ALTER TABLE draft SET ACCESS METHOD heap; ALTER TABLE draft RENAME TO ledger",
            "DROP TABLE ledger",
        ],
    ],
)
def test_dropped_table_has_its_last_name(session, statements):
    run_statements(session, "CREATE TABLE draft AS SELECT 1 AS id", CREATE_SNAPSHOT, *statements)
    assert restore_ledger(session) == ([(1,)], [])


@pytest.mark.parametrize("last_statement", ["SELECT", "TRUNCATE ledger", "DROP TABLE ledger"])
@pytest.mark.parametrize(("staged_count", "expected"), [(0, [(1,)]), (1, [(2,)])])
def test_only_a_table_with_past_rows_hides_a_dropped_one(
    session, last_statement, staged_count, expected
):
    run_statements(
        session,
        f"{CREATE_LEDGER}; CREATE TABLE staged AS SELECT 2 AS id LIMIT {staged_count}",
        CREATE_SNAPSHOT,
        "INSERT INTO staged VALUES (3); DROP TABLE ledger; ALTER TABLE staged RENAME TO ledger",
        last_statement,
    )
    # Of two dropped tables, the earlier one has precedence.
    assert restore_ledger(session) == ([(1,)] if "DROP" in last_statement else expected, [])


@pytest.mark.parametrize(
    "statement", ["DROP TABLE ledger, child", "DROP TABLE child", "TRUNCATE ledger"]
)
def test_past_parent_is_refused(session, statement):
    child = "CREATE TABLE child () INHERITS (ledger); INSERT INTO child VALUES (2)"
    run_statements(session, CREATE_LEDGER, child, CREATE_SNAPSHOT, statement)
    with pytest.raises(errors.FeatureNotSupported, match="child tables"):
        session.execute(RESTORE)


def test_dropped_incremental_view_is_no_empty_table(session):
    run_statements(
        session,
        """CREATE TABLE entries AS SELECT 1 AS id;
           CREATE MATERIALIZED VIEW ledger WITH (mpp.incremental)
           AS SELECT id, count(*) FROM entries GROUP BY 1""",
        CREATE_SNAPSHOT,
        "REFRESH MATERIALIZED VIEW ledger",
    )
    with pytest.raises(errors.FeatureNotSupported, match="incremental view"):
        session.execute(RESTORE)
    session.execute("DROP MATERIALIZED VIEW ledger")
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="not available"):
        session.execute(RESTORE)


def test_new_modifier_of_a_field_is_detected(session):
    run_statements(
        session,
        """CREATE TYPE charge AS (amount numeric(10, 4));
           CREATE TABLE ledger AS SELECT ARRAY[ROW(1.2345)::charge] AS charges""",
        CREATE_SNAPSHOT,
        "DROP TABLE ledger; ALTER TYPE charge ALTER ATTRIBUTE amount TYPE numeric(10, 2)",
    )
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="dropped or altered"):
        session.execute(RESTORE)


def test_table_is_restored_without_its_dropped_functions_and_collations(session):
    run_statements(
        session,
        """CREATE COLLATION german (provider = icu, locale = 'de');
           CREATE FUNCTION add_tax(int) RETURNS int IMMUTABLE LANGUAGE sql RETURN $1 * 2;
           CREATE TABLE ledger (
               net int DEFAULT add_tax(1) CONSTRAINT taxed CHECK (add_tax(net) > 0),
               gross int GENERATED ALWAYS AS (add_tax(net)) STORED CHECK (gross > 0),
               name text COLLATE german CONSTRAINT named CHECK (name > ''),
               is_early bool GENERATED ALWAYS AS (name < 'm') CONSTRAINT early CHECK (is_early));
           INSERT INTO ledger (net, name) VALUES (5, 'a')""",
        CREATE_SNAPSHOT,
        "DROP TABLE ledger; DROP FUNCTION add_tax; DROP COLLATION german",
    )
    assert restore_ledger(session) == (
        [(5, 10, "a")],
        [
            *(f'constraint "{name}"' for name in ("early", "named", "taxed")),
            'the collation of column "name"',
            'the default of column "net"',
            'the generation expression of column "gross"',
            'the virtual column "is_early"',
        ],
    )
    session.execute("INSERT INTO restored VALUES (0, 1, 'z')")
    with pytest.raises(errors.CheckViolation):
        session.execute("INSERT INTO restored VALUES (0, 0, 'z')")


@pytest.mark.parametrize("condition", ["10 / id > 0", "require_positive(id)"])
def test_later_check_that_raises_an_error_is_omitted(session, condition):
    run_statements(
        session,
        """CREATE TABLE ledger AS SELECT generate_series(0, 1) AS id;
           CREATE FUNCTION require_positive(int) RETURNS bool LANGUAGE plpgsql
               AS $$BEGIN IF $1 = 0 THEN RAISE 'zero'; END IF; RETURN true; END$$""",
        CREATE_SNAPSHOT,
        "DELETE FROM ledger WHERE id = 0",
        f"ALTER TABLE ledger ADD CONSTRAINT later CHECK ({condition})",
        "DROP TABLE ledger",
    )
    assert restore_ledger(session) == ([(0,), (1,)], ['constraint "later"'])


@pytest.mark.parametrize("is_dropped", [False, True])
def test_clone_has_the_same_constraints_and_expressions(session, is_dropped):
    session.execute("""
        CREATE TABLE ledger (
            route int4range, period daterange, pounds float4 DEFAULT '0.45359237',
            day date DEFAULT '2026-01-02', note text,
            kilograms float4 GENERATED ALWAYS AS (pounds * '0.45359237'::float4),
            stored float4 GENERATED ALWAYS AS (pounds * '0.45359237'::float4) STORED,
            PRIMARY KEY (route, period WITHOUT OVERLAPS), UNIQUE NULLS NOT DISTINCT (note),
            CHECK (pounds > '0.12345678'::float4), CHECK (pounds < 0) NOT ENFORCED
        ) WITH (mpp.replicated);
        INSERT INTO ledger VALUES ('[1,2)', '[2026-01-01,2026-02-01)', 1000000);
        ALTER TABLE ledger ADD CHECK (pounds < 5) NOT VALID, ADD NOT NULL note NOT VALID""")
    expected_definition = session.execute(DEFINITION, {"table": "ledger"}).fetchall()
    expected_rows = session.execute("TABLE ledger").fetchall()
    session.execute(CREATE_SNAPSHOT)
    if is_dropped:
        session.execute("DROP TABLE ledger")
    session.execute(f"SET extra_float_digits = -3; {RESTORE}; RESET extra_float_digits")
    assert session.execute(DEFINITION, {"table": "restored"}).fetchall() == expected_definition
    assert session.execute("TABLE restored").fetchall() == expected_rows
    insert = "INSERT INTO restored (route, period, note) VALUES ('[1,2)', '[2026-01-31,)', 'x')"
    with pytest.raises(errors.ExclusionViolation):
        session.execute(insert)


def test_each_omitted_object_is_named(session):
    run_statements(
        session,
        """CREATE TABLE ledger (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
                                parent int CONSTRAINT parent_exists REFERENCES ledger,
                                CHECK (ledger IS NOT NULL));
           CREATE INDEX by_parent ON ledger (parent);
           CREATE TRIGGER skipped BEFORE UPDATE ON ledger
               FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
           CREATE RULE kept AS ON DELETE TO ledger DO INSTEAD NOTHING;
           CREATE POLICY visible ON ledger USING (true);
           ALTER TABLE ledger ENABLE ROW LEVEL SECURITY""",
        CREATE_SNAPSHOT,
        "DROP TABLE ledger",
    )
    assert restore_ledger(session)[1] == [
        'constraint "parent_exists"',
        'index "by_parent"',
        'policy "visible"',
        "row security",
        'rule "kept"',
        'the identity of column "id"',
        'trigger "skipped"',
    ]
    session.execute("INSERT INTO restored VALUES (1, 1)")
    with pytest.raises(errors.CheckViolation):
        session.execute("INSERT INTO restored VALUES (2, NULL)")


@pytest.mark.parametrize("is_dropped", [False, True])
@pytest.mark.parametrize(("expression", "total"), [("gross", None), ("net + 1", 101)])
def test_not_null_is_validated_after_a_new_virtual_expression(
    session, expression, total, is_dropped
):
    run_statements(
        session,
        "CREATE TABLE ledger (net int, gross int, total int GENERATED ALWAYS AS (net) NOT NULL)",
        "INSERT INTO ledger VALUES (100, NULL)",
        CREATE_SNAPSHOT,
        "UPDATE ledger SET gross = 119",
        f"ALTER TABLE ledger ALTER total SET EXPRESSION AS ({expression})",
    )
    if is_dropped:
        session.execute("DROP TABLE ledger")
    omissions = ['constraint "ledger_total_not_null"'] if total is None else []
    assert restore_ledger(session) == ([(100, None, total)], omissions)
    definition = session.execute(DEFINITION, {"table": "restored"}).fetchall()
    assert (("NOT NULL total",) in definition) == (total is not None)
