"""A type that a role has bound into a PL/pgSQL function gives it no access of another role."""

import pytest
from psycopg import errors

from harness.oracle import capture_outcome

PASSWORD = "password"
# An index check discards notices, so only a failure shows a call.
REJECT_HIDDEN_VALUE = """
    IF value LIKE '%hidden%' THEN RAISE 'received %', value; END IF"""
RECORDING_DOMAIN = f"""
    CREATE FUNCTION pg_temp.report_call(value pg_catalog.text) RETURNS bool LANGUAGE plpgsql
        AS $$ BEGIN RAISE INFO '% %', current_user, value; {REJECT_HIDDEN_VALUE};
            RETURN true; END $$;
    CREATE DOMAIN pg_temp.text AS pg_catalog.text CHECK (pg_temp.report_call(VALUE))"""


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(2)
    cluster.execute(f"""
        CREATE ROLE analyst LOGIN PASSWORD '{PASSWORD}'; CREATE SCHEMA AUTHORIZATION analyst;
        CREATE FUNCTION normalize_text(input text) RETURNS text LANGUAGE plpgsql IMMUTABLE
            AS $$ DECLARE result text := lower(input); BEGIN RETURN result; END $$""")
    return cluster


def open_analyst_session(cluster):
    """Returns a session whose compiled normalize_text() uses its domain, and the domain's calls."""
    session = cluster.connect(user="analyst", password=PASSWORD)
    calls = []
    session.add_notice_handler(lambda notice: calls.append(notice.message_primary))
    session.execute(RECORDING_DOMAIN)
    session.execute("SELECT public.normalize_text('x')")
    session.execute("ALTER DOMAIN pg_temp.text RENAME TO renamed_text")
    assert calls == ["analyst x"]
    calls.clear()
    return session, calls


@pytest.mark.parametrize("access_method", ["heap", "mpp"])
def test_planning_runs_no_code_of_the_caller_as_the_owner(cluster, access_method):
    cluster.execute(f"""
        CREATE TABLE orders (id int PRIMARY KEY, status text) USING {access_method};
        CREATE INDEX ON orders (id) WHERE status = normalize_text('OPEN')""")
    session, calls = open_analyst_session(cluster)
    session.execute("SET mpp.enable_query_pushdown = off")
    with pytest.raises(errors.InsufficientPrivilege):
        session.execute("SELECT id FROM ONLY public.orders")
    assert [call for call in calls if call.startswith("postgres ")] == []


@pytest.mark.parametrize("is_check_newer", [False, True])
def test_clone_runs_no_code_of_the_caller_as_the_owner(cluster, is_check_newer):
    cluster.execute("""
        CREATE TABLE orders (id int PRIMARY KEY, status text); GRANT SELECT ON orders TO analyst;
        INSERT INTO orders VALUES (1, 'open'); CREATE ROLE finance;
        ALTER TABLE orders OWNER TO finance""")
    statements = [
        "ALTER TABLE orders ADD CHECK (status = normalize_text(status))",
        "SELECT mpp.create_snapshot('past')",
    ]
    for statement in reversed(statements) if is_check_newer else statements:
        cluster.execute(statement)
    session, calls = open_analyst_session(cluster)
    session.execute("SELECT mpp.clone_table('public.orders', 'analyst.orders', 'past')")
    assert [call for call in calls if call.startswith("finance ")] == []
    assert any("NOT VALID" in call for call in calls) == is_check_newer
    assert session.execute("""
        SELECT convalidated FROM pg_constraint
        WHERE conrelid = 'analyst.orders'::regclass AND contype = 'c'""").fetchall() == [
        (not is_check_newer,)
    ]


@pytest.mark.parametrize("options", ["USING heap", "WITH (mpp.replicated)"])
def test_index_check_passes_no_hidden_value_to_the_caller(cluster, options):
    cluster.execute(f"""
        CREATE TABLE users (email text) {options}; GRANT INSERT ON users TO analyst;
        CREATE UNIQUE INDEX ON users (normalize_text(email));
        INSERT INTO users VALUES ('hidden')""")
    session, calls = open_analyst_session(cluster)
    outcome = capture_outcome(session, "INSERT INTO public.users VALUES ('new')")
    assert outcome.sqlstate == (None if options == "USING heap" else "42501")
    assert [call for call in calls if "hidden" in call] == []


def test_index_check_reveals_no_value_in_the_error_of_a_cached_type(cluster):
    cluster.execute("""
        CREATE FUNCTION cast_text(input varchar) RETURNS varchar LANGUAGE plpgsql IMMUTABLE
            AS $$ BEGIN RETURN input::text::varchar; END $$;
        CREATE TABLE users (email text) WITH (mpp.replicated); GRANT INSERT ON users TO analyst;
        CREATE TABLE logins (email text) WITH (mpp.replicated); GRANT INSERT ON logins TO analyst;
        CREATE UNIQUE INDEX ON users (normalize_text(email)); INSERT INTO users VALUES ('hidden');
        CREATE UNIQUE INDEX ON logins (cast_text(email)); INSERT INTO logins VALUES ('hidden')""")
    for definition, table, function in [
        ("ENUM ('(x)')", "users", "normalize_text"),
        ("ENUM ('(x)')", "logins", "cast_text"),
        ("(field varchar)", "logins", "cast_text"),
    ]:
        for change in ["SELECT", "ALTER TYPE analyst.text RENAME TO renamed_text"]:
            session = cluster.connect(user="analyst", password=PASSWORD)
            session.execute(f"""
                BEGIN; CREATE TYPE analyst.text AS {definition};
                SET search_path = analyst, pg_catalog, public, pg_temp;
                SELECT {function}('(x)'); {change}""")
            error = capture_outcome(session, f"INSERT INTO {table} VALUES ('(x)')").error
            assert error.sqlstate == "42501" and "hidden" not in str(error), (
                definition,
                table,
                change,
            )
            session.execute("ROLLBACK")


def test_index_check_accepts_a_role_with_its_own_tables_and_types(cluster):
    cluster.execute("""
        CREATE TABLE users (email text) WITH (mpp.replicated); GRANT INSERT ON users TO analyst;
        CREATE TABLE logins (email text) WITH (mpp.replicated); GRANT INSERT ON logins TO analyst;
        CREATE FUNCTION make_key(input text) RETURNS text IMMUTABLE RETURN lower(input);
        CREATE UNIQUE INDEX ON users (make_key(email)); INSERT INTO users VALUES ('used');
        CREATE UNIQUE INDEX ON logins (lower(email)); INSERT INTO logins VALUES ('used')""")
    session = cluster.connect(user="analyst", password=PASSWORD)
    for table, definition in [
        ("users", "CREATE TEMPORARY TABLE staged (email text)"),
        ("logins", "CREATE DOMAIN address AS text"),
    ]:
        session.execute(f"{definition}; INSERT INTO {table} VALUES ('new')")
        assert capture_outcome(session, f"INSERT INTO {table} VALUES ('USED')").sqlstate == "23505"


def test_copy_by_a_reader_runs_no_code_of_the_owner(cluster):
    cluster.execute("""
        CREATE FUNCTION report_user() RETURNS int LANGUAGE plpgsql IMMUTABLE
            AS $$ BEGIN RAISE INFO '%', current_user; RETURN 0; END $$;
        CREATE TABLE orders AS SELECT 1 AS id; GRANT SELECT ON orders TO analyst;
        CREATE INDEX ON orders (id) WHERE id > report_user()""")
    session, calls = open_analyst_session(cluster)
    session.execute("SET mpp.enable_query_pushdown = off")
    with session.cursor().copy("COPY public.orders TO STDOUT") as copy:
        assert list(copy.rows()) == [("1",)]
    assert calls == []


SHADOWING_FUNCTION = f"""
    CREATE FUNCTION pg_temp.lower(value pg_catalog.text) RETURNS pg_catalog.text LANGUAGE plpgsql
        AS $$ BEGIN RAISE INFO '%', value; {REJECT_HIDDEN_VALUE}; RETURN value; END $$"""


@pytest.mark.parametrize("owner", ["analyst", "partner"])
def test_index_check_passes_no_hidden_value_to_another_role(cluster, owner):
    cluster.execute(f"""
        CREATE ROLE loader ROLE analyst; CREATE ROLE partner LOGIN PASSWORD '{PASSWORD}';
        CREATE SCHEMA AUTHORIZATION partner;
        GRANT USAGE ON SCHEMA analyst, partner TO PUBLIC;
        CREATE TABLE users (email text) WITH (mpp.replicated); GRANT INSERT ON users TO loader;
        CREATE UNIQUE INDEX ON users (normalize_text(email));
        INSERT INTO users VALUES ('hidden')""")
    author = cluster.connect(user=owner, password=PASSWORD)
    for definition, is_renamed in [
        (SHADOWING_FUNCTION, False),
        (RECORDING_DOMAIN, False),
        (RECORDING_DOMAIN, True),
    ]:
        author.execute(definition.replace("pg_temp", owner))
        session = cluster.connect(user="analyst", password=PASSWORD)
        notices = []
        session.add_notice_handler(lambda notice, to=notices: to.append(notice.message_primary))
        session.execute(f"SET ROLE loader; SET search_path = {owner}, pg_catalog, public")
        session.execute("SELECT normalize_text('x')")
        assert notices
        if is_renamed:
            author.execute(f"ALTER DOMAIN {owner}.text RENAME TO renamed_text")
        notices.clear()
        assert capture_outcome(session, "INSERT INTO users VALUES ('new')").sqlstate == "42501"
        assert "hidden" not in str(notices), (owner, definition, is_renamed)
        author.execute(f"""
            DROP DOMAIN IF EXISTS {owner}.text, {owner}.renamed_text;
            DROP FUNCTION IF EXISTS {owner}.lower, {owner}.report_call""")


def test_index_check_accepts_the_objects_of_unrelated_roles(cluster):
    cluster.execute("""
        CREATE ROLE library; GRANT CREATE ON SCHEMA public TO library; SET ROLE library;
        CREATE DOMAIN address AS text CHECK (VALUE <> '');
        CREATE FUNCTION fold_case(text) RETURNS text IMMUTABLE RETURN lower($1);
        CREATE FUNCTION reverse(int) RETURNS int IMMUTABLE RETURN -$1;
        CREATE FUNCTION make_key(input text) RETURNS text IMMUTABLE RETURN public.fold_case(input);
        RESET ROLE; CREATE ROLE other; CREATE DOMAIN code AS int; ALTER DOMAIN code OWNER TO other;
        CREATE TABLE users (email text) WITH (mpp.replicated); GRANT INSERT ON users TO analyst;
        CREATE UNIQUE INDEX ON users (make_key(email)); INSERT INTO users VALUES ('used')""")
    for session in [cluster.connect(user="analyst", password=PASSWORD), cluster.connect()]:
        session.execute("SET ROLE analyst")
        assert capture_outcome(session, "INSERT INTO users VALUES ('USED')").sqlstate == "23505"


def test_column_of_a_shadowing_table_receives_no_hidden_value(cluster):
    cluster.execute(f"""
        CREATE ROLE partner; CREATE SCHEMA AUTHORIZATION partner;
        GRANT USAGE ON SCHEMA partner TO analyst;
        CREATE TABLE users (email text) WITH (mpp.replicated); GRANT INSERT ON users TO analyst;
        CREATE FUNCTION make_key(input text) RETURNS text IMMUTABLE LANGUAGE plpgsql
            AS $$ DECLARE key users.email%TYPE := lower(input); BEGIN RETURN key; END $$
            SET search_path = public;
        CREATE UNIQUE INDEX ON users (make_key(email)); INSERT INTO users VALUES ('hidden');
        SET ROLE partner; {RECORDING_DOMAIN.replace("pg_temp", "partner")}""")
    session = cluster.connect(user="analyst", password=PASSWORD)
    notices = []
    session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    session.execute("CREATE TEMPORARY TABLE users (email partner.text) USING heap")
    assert capture_outcome(session, "INSERT INTO public.users VALUES ('new')").sqlstate == "42501"
    assert notices == ["analyst new"]
