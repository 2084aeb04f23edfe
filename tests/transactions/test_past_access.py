"""History gives no role rows, writes or privileges that it lacks in the present."""

import pytest
from psycopg import errors

from harness import wait_until

CREATE_SNAPSHOT = "SELECT mpp.create_snapshot('base')"
READ_BASE = "SET mpp.read_as_of = 'base'"
PERMITTED = "SELECT amount FROM salaries JOIN permissions USING (team) WHERE name = 'analyst'"
DEFINER = "LANGUAGE sql SECURITY DEFINER SET search_path FROM CURRENT"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(1)
    cluster.execute("CREATE ROLE analyst; CREATE ROLE manager")
    return cluster


@pytest.fixture
def session(cluster, connection):
    ((schema,),) = connection.execute("SELECT current_schema")
    connection.execute(f"""
        GRANT ALL ON SCHEMA {schema} TO analyst, manager;
        SET ROLE manager;
        CREATE TABLE salaries AS SELECT 1 AS team, 900 AS amount;
        CREATE TABLE permissions AS SELECT 1 AS team, 'analyst' AS name;
        RESET ROLE""")
    connection.execute(CREATE_SNAPSHOT)
    yield connection
    cluster.close_connections()
    cluster.execute("SELECT mpp.drop_snapshot(name) FROM mpp.snapshots")


@pytest.mark.parametrize("pushdown", ["on", "off"])
@pytest.mark.parametrize(
    "definition",
    [
        f"CREATE VIEW report AS {PERMITTED}",
        f"CREATE VIEW report WITH (security_barrier) AS {PERMITTED}",
        f"CREATE VIEW joined AS {PERMITTED}; CREATE VIEW report AS TABLE joined",
        "CREATE VIEW report AS SELECT amount FROM salaries WHERE EXISTS (TABLE permissions)",
        """CREATE MATERIALIZED VIEW report WITH (mpp.incremental) AS
           SELECT amount, count(*) FROM salaries JOIN permissions USING (team) GROUP BY 1""",
        """CREATE FUNCTION is_permitted() RETURNS bool LANGUAGE sql
               AS 'SELECT EXISTS (TABLE permissions)';
           CREATE VIEW report AS SELECT amount FROM salaries WHERE is_permitted()""",
        f"""CREATE FUNCTION list_amounts() RETURNS SETOF int {DEFINER} AS $${PERMITTED}$$;
            CREATE VIEW report AS SELECT list_amounts()""",
        f"""CREATE FUNCTION list_codes() RETURNS SETOF int {DEFINER}
                AS 'SELECT 4711 FROM permissions';
            CREATE VIEW report AS SELECT list_codes()""",
        f"""CREATE VIEW report AS {PERMITTED}; GRANT SELECT ON salaries TO analyst;
            ALTER TABLE salaries ENABLE ROW LEVEL SECURITY""",
        f"CREATE VIEW report AS {PERMITTED}; GRANT SELECT (team) ON salaries TO analyst",
    ],
)
def test_deleted_permission_stays_revoked(session, definition, pushdown):
    session.execute(f"""
        SET ROLE manager; {definition}; GRANT SELECT ON report, permissions TO analyst;
        DELETE FROM permissions; SET mpp.enable_query_pushdown = {pushdown}""")
    session.execute(READ_BASE)
    assert len(session.execute("TABLE report", prepare=True).fetchall()) == 1
    session.execute("SET ROLE analyst")
    for query in ("TABLE report", "DECLARE c CURSOR WITH HOLD FOR TABLE report"):
        with pytest.raises(errors.InsufficientPrivilege, match="read_as_of"):
            session.execute(query, prepare=True)
    session.execute("RESET mpp.read_as_of")
    assert session.execute("TABLE report").fetchall() == []


@pytest.mark.parametrize(
    "definition",
    [
        "CREATE VIEW report AS SELECT sum(amount) FROM salaries WHERE team = 1",
        f"CREATE VIEW report AS {PERMITTED}; GRANT SELECT ON salaries, permissions TO analyst",
    ],
)
def test_view_that_restores_no_permission_can_be_read(session, definition):
    session.execute(f"{definition}; GRANT SELECT ON report TO analyst; DELETE FROM salaries")
    session.execute(f"SET ROLE analyst; {READ_BASE}")
    assert session.execute("TABLE report").fetchall() == [(900,)]
    assert session.execute("SELECT name FROM mpp.snapshots, pg_roles LIMIT 1").fetchall()


@pytest.mark.parametrize(
    "condition",
    [
        "query_to_xml('TABLE permissions', true, true, '')::text LIKE '%analyst%'",
        "table_to_xml('permissions', true, true, '')::text LIKE '%analyst%'",
    ],
)
def test_policy_with_a_builtin_query_is_refused(session, condition):
    session.execute(f"""
        ALTER TABLE salaries ENABLE ROW LEVEL SECURITY;
        CREATE POLICY permitted ON salaries USING ({condition});
        GRANT SELECT ON salaries, permissions TO analyst; DELETE FROM permissions""")
    session.execute(f"SET ROLE analyst; {READ_BASE}")
    with pytest.raises(errors.FeatureNotSupported, match="policy"):
        session.execute("TABLE salaries")


CREATE_PERMITTED_TYPES = """
    CREATE FUNCTION is_permitted(int) RETURNS bool LANGUAGE sql STABLE
        AS 'SELECT EXISTS (SELECT FROM permissions WHERE team = $1)';
    CREATE DOMAIN permitted AS int CHECK (is_permitted(VALUE));
    CREATE TYPE membership AS (team permitted);
    CREATE TYPE action AS ENUM ('read');
    CREATE FUNCTION list_teams(action) RETURNS json LANGUAGE sql STABLE
        AS 'SELECT json_agg(team) FROM permissions';
    CREATE CAST (action AS json) WITH FUNCTION list_teams"""


@pytest.mark.parametrize(
    "definition",
    [
        "CREATE VIEW report AS SELECT * FROM salaries WHERE {}",
        """ALTER TABLE salaries RENAME TO report; ALTER TABLE report ENABLE ROW LEVEL SECURITY;
           CREATE POLICY own ON report USING ({})""",
    ],
    ids=["view", "policy"],
)
@pytest.mark.parametrize(
    "condition",
    [
        "pg_input_is_valid(team::text, 'permitted')",
        "(pg_input_error_info(team::text, 'permitted')).message IS NULL",
        "cardinality(('{' || team || '}')::permitted[]) = 1",
        "('(' || team || ')')::membership IS NOT NULL",
        "record_in('(1)', 'membership'::regtype, -1) IS NOT NULL",
        "jsonb_populate_record_valid(NULL::membership, jsonb_build_object('team', team))",
        "JSON_VALUE(to_jsonb(team), '$' RETURNING permitted) IS NOT NULL",
        "EXISTS (SELECT FROM jsonb_to_record(jsonb_build_object('t', team)) AS r (t permitted))",
        "EXISTS (SELECT FROM XMLTABLE('/t' PASSING '<t>1</t>' COLUMNS t permitted PATH '.'))",
        "to_jsonb('read'::action) @> to_jsonb(team)",
    ],
)
def test_builtin_conversion_restores_no_permission(session, definition, condition):
    session.execute(f"""
        {CREATE_PERMITTED_TYPES}; {definition.format(condition)};
        GRANT SELECT ON report, permissions TO analyst; SET ROLE analyst""")
    assert session.execute("TABLE report").fetchall() == [(1, 900)]
    session.execute("RESET ROLE; DELETE FROM permissions; SET ROLE analyst")
    session.execute(READ_BASE)
    with pytest.raises(
        (errors.InsufficientPrivilege, errors.FeatureNotSupported), match="read_as_of"
    ):
        session.execute("TABLE report")


def test_view_that_converts_no_domain_can_be_read(session):
    session.execute(f"""
        {CREATE_PERMITTED_TYPES};
        CREATE TABLE teams AS SELECT 1::permitted AS team, 900 AS amount;
        CREATE VIEW report AS SELECT team, to_jsonb(amount) FROM teams
            WHERE pg_input_is_valid(amount::text, 'int') AND now() > '2000-01-01';
        GRANT SELECT ON report TO analyst""")
    session.execute("SELECT mpp.create_snapshot('later')")
    session.execute("SET ROLE analyst; SET mpp.read_as_of = 'later'")
    assert session.execute("TABLE report").fetchall() == [(1, 900)]


@pytest.mark.parametrize(
    "body",
    [
        "result := nextval('ids');",
        "result := mpp.drop_snapshot('base');",
        "COMMIT; result := nextval('ids');",
        """FOR attempt IN 1..2 LOOP
               BEGIN result := nextval('ids');
               EXCEPTION WHEN OTHERS THEN IF attempt = 2 THEN RAISE; END IF; END;
           END LOOP;""",
    ],
)
def test_assignment_before_the_first_query_cannot_write(session, body):
    session.execute("CREATE SEQUENCE ids")
    session.execute(READ_BASE)
    with pytest.raises(errors.ReadOnlySqlTransaction):
        session.execute(f"DO $$ DECLARE result text; BEGIN {body} END $$")
    session.execute("BEGIN; RESET mpp.read_as_of")
    assert session.execute("SELECT nextval('ids')").fetchone() == (1,)


def test_rule_that_reads_past_permissions_is_refused(session):
    session.execute(f"""
        CREATE TABLE requests (id int); GRANT INSERT ON requests TO analyst;
        CREATE RULE answer AS ON INSERT TO requests DO INSTEAD {PERMITTED}""")
    session.execute("SELECT mpp.create_snapshot('later')")
    session.execute("DELETE FROM permissions")
    session.execute("SET ROLE analyst; SET mpp.read_as_of = 'later'")
    with pytest.raises(errors.ReadOnlySqlTransaction):
        session.execute("INSERT INTO requests VALUES (1)")


def test_last_owner_restores_a_dropped_table(session):
    restore = "SELECT mpp.clone_table('salaries', 'restored', 'base')"
    for statement in (
        "ALTER TABLE salaries SET ACCESS METHOD heap",
        "ALTER TABLE salaries OWNER TO analyst",
        "DROP TABLE salaries",
        # This deletes the expired records.
        "SELECT mpp.create_snapshot('other'), mpp.drop_snapshot('other')",
        "SET ROLE manager",
    ):
        session.execute(statement)
    with pytest.raises(errors.InsufficientPrivilege, match="must be owner"):
        session.execute(restore)
    session.execute(f"SET ROLE analyst; {restore}")
    assert session.execute("TABLE restored").fetchall() == [(1, 900)]


@pytest.mark.parametrize(("is_dropped", "has_writer"), [(False, True), (True, False)])
def test_clone_runs_a_function_only_as_the_source_owner(session, connect, is_dropped, has_writer):
    # Beside an older writer, the clone validates every constraint.
    if has_writer:
        connect().execute("BEGIN; SELECT pg_current_xact_id()")
    session.execute("""
        SET ROLE manager;
        CREATE FUNCTION report_user() RETURNS int IMMUTABLE LANGUAGE plpgsql
            AS $$BEGIN RAISE NOTICE 'called by %', current_user; RETURN 0; END$$;
        CREATE DOMAIN reported AS int CHECK (report_user() = 0);
        CREATE FUNCTION subtract(int, int) RETURNS float8 IMMUTABLE LANGUAGE sql
            RETURN $1 - $2 + report_user();
        CREATE TYPE span AS RANGE (subtype = int, subtype_diff = subtract);
        CREATE TABLE notes (
            id int PRIMARY KEY CONSTRAINT older CHECK (id > report_user()),
            size int DEFAULT report_user(),
            total int GENERATED ALWAYS AS (id + report_user()) STORED, code reported DEFAULT 1,
            area span GENERATED ALWAYS AS (span(id, id + 1)) STORED,
            zone span DEFAULT span(0, 1), UNIQUE (zone, area WITHOUT OVERLAPS)
        ) WITH (mpp.replicated);
        INSERT INTO notes SELECT generate_series(1, 500); RESET ROLE""")
    session.execute("SELECT mpp.create_snapshot('later')")
    session.execute("""
        SET ROLE manager; DELETE FROM notes WHERE id > 1;
        ALTER TABLE notes ADD CONSTRAINT satisfied CHECK (id + report_user() < 501),
            ADD CONSTRAINT violated CHECK (id + report_user() < 2),
            ADD CONSTRAINT with_domain CHECK (id::reported > 0),
            ADD CONSTRAINT with_builtin CHECK (id < 501), ALTER size SET NOT NULL;
        RESET ROLE; SET constraint_exclusion = on""")
    if is_dropped:
        session.execute("DROP TABLE notes")
    messages = set()
    session.add_notice_handler(lambda notice: messages.add(notice.message_primary))
    session.execute("SELECT mpp.clone_table('notes', 'restored', 'later')")
    assert messages == {"called by manager", 'the clone lacks constraint "violated"'}
    query = """SELECT conname FROM pg_constraint
               WHERE conrelid = 'restored'::regclass AND contype = 'c' AND convalidated"""
    names = {name for (name,) in session.execute(query)}
    assert names == {"older", "satisfied", "with_domain", "with_builtin"}
    assert session.execute("SELECT sum(total) FROM restored").fetchone() == (sum(range(501)),)


def test_query_history_hides_the_text_of_a_superusers_session(cluster, session):
    session.execute("GRANT SELECT ON salaries TO analyst")
    session.execute("SELECT 'secret'; SET SESSION AUTHORIZATION analyst; TABLE salaries")
    query = "SELECT role::text FROM mpp.query_history WHERE query LIKE 'SELECT ''secret%'"
    assert session.execute(query).fetchall() == []
    assert cluster.execute(query) == [("analyst",)]


def set_retention(cluster, session, value):
    cluster.execute(f"ALTER SYSTEM SET mpp.history_retention = '{value}'")
    cluster.execute("SELECT pg_reload_conf()")
    wait_until(lambda: session.execute("SHOW mpp.history_retention").fetchone() == (value,))


def test_named_snapshot_does_not_replace_an_automatic_one(start_cluster):
    cluster = start_cluster(1, {"mpp.history_interval": "1s"})
    administrator, grantee = cluster.connect(), cluster.connect()
    administrator.execute("""
        CREATE ROLE grantee; GRANT EXECUTE ON FUNCTION mpp.create_snapshot TO grantee;
        CREATE TABLE ledger AS SELECT generate_series(1, 100) AS id""")
    grantee.execute("SET ROLE grantee")
    create = "SELECT mpp.create_snapshot(%s)"
    set_retention(cluster, grantee, "1h")
    newest = "SELECT max(name) FROM mpp.automatic_snapshots"
    name = wait_until(lambda: cluster.fetch_value(newest))
    # Snapshots are thinned after 60 intervals.
    cluster.execute("ALTER SYSTEM SET mpp.history_interval = '1h'")
    cluster.execute("SELECT pg_reload_conf()")
    time = cluster.fetch_value(
        """SELECT to_char(now() AT TIME ZONE 'UTC', 'YYYY-MM-DD HH24:MI:SS.US"+00"')"""
    )
    administrator.execute("DELETE FROM ledger")
    for reference in (name, time):
        with pytest.raises(errors.ReservedName):
            grantee.execute(create, [reference])
    # A name can be a timestamp only under another DateStyle.
    grantee.execute("SET DateStyle = 'ISO, MDY'")
    grantee.execute(create, ["31/12/2999"])
    administrator.execute("SET DateStyle = 'ISO, DMY'")
    with pytest.raises(errors.AmbiguousAlias):
        administrator.execute("SELECT mpp.clone_table('ledger', 'restored', '31/12/2999')")
    administrator.execute(create, [time])
    for target, as_of, row_count in (
        ("by_name", f"'{name}'", 100),
        ("by_time", f"timestamptz '{time}'", 100),
        ("by_own_name", f"'{time}'", 0),
    ):
        administrator.execute(f"SELECT mpp.clone_table('ledger', '{target}', {as_of})")
        assert cluster.fetch_value(f"SELECT count(*) FROM {target}") == row_count
