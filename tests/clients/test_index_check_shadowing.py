"""An index's function needs a path of its own if the writer's path can change what it finds."""

import pytest

from harness.oracle import capture_outcome

OVERLOAD = "CREATE FUNCTION rtrim(varchar) RETURNS text IMMUTABLE RETURN rtrim($1::text, '_')"
TRIM_KEY = f"""{OVERLOAD};
    CREATE FUNCTION trim_key(varchar) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT rtrim($1)'"""
COMPARISONS = """
    CREATE FUNCTION is_true(varchar, varchar) RETURNS bool IMMUTABLE RETURN true;
    CREATE OPERATOR {} (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = is_true)"""
# The definitions, and an expression that is 'a' for the input 'a_' only in the sessions' path.
# `app` precedes pg_catalog if the name starts with "first_".
EXPRESSIONS = {
    "overload": (OVERLOAD, "rtrim(input)"),
    "quoted_name": (OVERLOAD, '"rtrim" /* call */ (input)'),
    "escaped_name": (OVERLOAD, r'U&"\0072trim"(input)'),
    "attribute_notation": (OVERLOAD, "(input).rtrim"),
    "query_in_string": (
        OVERLOAD,
        """(SELECT word FROM ts_stat(
            format('SELECT array_to_tsvector(ARRAY[rtrim(%L::varchar)])', input)))""",
    ),
    "qualified_helper": (TRIM_KEY, "app.trim_key(input)"),
    "standard_body": (
        f"{TRIM_KEY}; CREATE FUNCTION wrap_key(varchar) RETURNS text RETURN (SELECT trim_key($1))",
        "app.wrap_key(input)",
    ),
    "default_argument": (
        f"{TRIM_KEY}; CREATE FUNCTION get_key(text = trim_key('a_')) RETURNS text RETURN $1",
        "app.get_key()",
    ),
    "qualified_operator": (
        f"{TRIM_KEY}; CREATE OPERATOR !!! (RIGHTARG = varchar, FUNCTION = trim_key)",
        "OPERATOR(app.!!!) input",
    ),
    "view": (
        f"{TRIM_KEY}; CREATE VIEW keys AS SELECT trim_key('a_'); GRANT SELECT ON keys TO PUBLIC",
        "(TABLE app.keys)",
    ),
    "aggregate": (
        f"""{OVERLOAD}; CREATE FUNCTION step(text, varchar) RETURNS text LANGUAGE sql
                AS 'SELECT rtrim($2)';
            CREATE AGGREGATE last_key(varchar) (SFUNC = step, STYPE = text)""",
        "(SELECT app.last_key(input))",
    ),
    "domain": (
        f"{TRIM_KEY}; CREATE DOMAIN short AS varchar CHECK (starts_with('a', trim_key(VALUE)))",
        "CASE WHEN pg_input_is_valid(input, pg_typeof(NULL::app.short)::text) THEN 'a' END",
    ),
    "cast": (
        f"""{OVERLOAD}; CREATE TYPE entry AS (name varchar);
            CREATE FUNCTION get_name(entry) RETURNS text LANGUAGE sql AS 'SELECT rtrim($1.name)';
            CREATE CAST (entry AS text) WITH FUNCTION get_name""",
        "ROW(input)::app.entry::text",
    ),
    "function_for_field": (
        """CREATE TYPE entry AS (email text);
           CREATE FUNCTION email(entry) RETURNS text RETURN 'a'""",
        "email(ROW(input)::app.entry)",
    ),
    "function_for_conversion": (
        "CREATE FUNCTION inet(varchar) RETURNS text RETURN 'a'",
        "left(inet(replace(input, input, '1.1.1.1')::varchar)::text, 1)",
    ),
    "type_for_function": ("CREATE DOMAIN upper AS varchar", "left(upper(input), 1)"),
    **{
        f"operator_{condition}": (
            COMPARISONS.format(name),
            f"CASE WHEN {condition} THEN 'a' END",
        )
        for name, condition in [
            ("<>", "input != input"),
            ("<=", "input <= ''::varchar"),
            (">=", "input BETWEEN 'z' AND input"),
            ("=", "input IN (''::varchar)"),
            ("=", "nullif(input, '') IS NULL"),
            ("=", "input IS NOT DISTINCT FROM ''"),
            ("=", "CASE input WHEN '' THEN true END"),
            ("=", "EXISTS (SELECT FROM (SELECT input x) a NATURAL JOIN (SELECT ''::varchar x) b)"),
            ("~~", "input LIKE ''"),
            ("!~~*", "input NOT ILIKE input"),
        ]
    },
    "first_function": (
        "CREATE FUNCTION upper(text) RETURNS text IMMUTABLE RETURN 'a'",
        "upper(input::text)",
    ),
    "first_type": ("CREATE DOMAIN name AS varchar(1)", "input::name"),
    "first_collation": (
        'CREATE COLLATION "unicode" FROM "C"',
        """CASE WHEN input COLLATE "unicode" > 'B' THEN 'a' END""",
    ),
    "first_configuration": (
        "CREATE TEXT SEARCH CONFIGURATION english (COPY = simple)",
        "(tsvector_to_array(to_tsvector('english', input)))[1]",
    ),
}
BODIES = {
    **{name: (setup, f"RETURN {text};") for name, (setup, text) in EXPRESSIONS.items()},
    **{
        f"statement_{text}": (COMPARISONS.format("="), text)
        for text in [
            "input = CASE WHEN input = '' THEN 'a' END;",
            "IF input = '' THEN input = 'a'; END IF;",
            "RETURN CASE WHEN CASE WHEN true THEN input = '' END THEN 'a' END;",
            "RETURN 'a' FROM (SELECT input AS loop) source WHERE loop = '';",
            "DECLARE is_set bool = input = ''; BEGIN IF is_set THEN RETURN 'a'; END IF; END;",
            "DECLARE is_set bool := input = ''; BEGIN IF is_set THEN RETURN 'a'; END IF; END;",
            "DECLARE k text DEFAULT left('a', (input = '')::int); BEGIN RETURN k; END;",
            "DECLARE c CURSOR FOR SELECT WHERE input = ''; BEGIN FOR r IN c LOOP RETURN 'a'; "
            "END LOOP; END;",
            "DECLARE k text; BEGIN WHILE input = '' LOOP RETURN 'a'; END LOOP; END;",
            "BEGIN RAISE USING MESSAGE = input = ''; "
            "EXCEPTION WHEN OTHERS THEN RETURN translate(SQLERRM, 't', 'a'); END;",
        ]
    },
    "execute": (OVERLOAD, "EXECUTE 'SELECT rt' || 'rim($1)' INTO input USING input; RETURN input;"),
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(1)
    cluster.execute("CREATE ROLE loader; CREATE ROLE library; CREATE EXTENSION citext")
    return cluster


@pytest.fixture
def session(cluster):
    with cluster.connect() as session:
        session.execute("""
            BEGIN; CREATE SCHEMA app; GRANT ALL ON SCHEMA app TO loader, library;
            SET search_path = app""")
        yield session
        session.execute("ROLLBACK")


def create_tables(session, body, clause=""):
    """Only the existing row reaches `body`, so the new row has the same key in any path."""
    session.execute(f"""
        CREATE FUNCTION make_key(input varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql {clause}
            AS $$ BEGIN IF (length(input) - 1)::bool THEN {body} END IF; RETURN input; END $$;
        CREATE TABLE users (email varchar) WITH (mpp.replicated);
        CREATE TABLE heap_users (email varchar) USING heap;
        CREATE UNIQUE INDEX ON users (make_key(email));
        CREATE UNIQUE INDEX ON heap_users (make_key(email));
        GRANT INSERT ON users, heap_users TO loader""")


def insert_as_loader(session, table="users", clause=""):
    outcome = capture_outcome(
        session, f"SAVEPOINT attempt; SET ROLE loader; INSERT INTO {table} VALUES ('a') {clause}"
    )
    session.execute("ROLLBACK TO attempt")
    return outcome


def add_existing_rows(session):
    session.execute("INSERT INTO users VALUES ('a_'); INSERT INTO heap_users VALUES ('a_')")


@pytest.mark.parametrize("case", BODIES)
def test_shadowing_object_admits_no_duplicate(session, case):
    definitions, body = BODIES[case]
    if case.startswith("first_"):
        session.execute("SET search_path = app, pg_catalog")
    session.execute(f"SET ROLE library; {definitions}; RESET ROLE")
    create_tables(session, body)
    error_without_rows = str(insert_as_loader(session).error)
    add_existing_rows(session)
    assert insert_as_loader(session, "heap_users").sqlstate == "23505"
    for clause in ["", "ON CONFLICT DO NOTHING"]:
        outcome = insert_as_loader(session, clause=clause)
        assert (outcome.sqlstate, str(outcome.error)) == ("42501", error_without_rows)
    session.execute("ALTER FUNCTION make_key SET search_path FROM CURRENT")
    assert insert_as_loader(session).sqlstate == "23505"


def test_security_definer_function_has_the_schemas_of_its_owner(session):
    session.execute(f"""
        CREATE SCHEMA AUTHORIZATION library; SET search_path = library; {OVERLOAD};
        SET search_path = app, "$user" """)
    create_tables(session, "RETURN rtrim(input);", "SECURITY DEFINER")
    session.execute("ALTER FUNCTION make_key OWNER TO library")
    add_existing_rows(session)
    assert insert_as_loader(session, "heap_users").sqlstate == "23505"
    assert insert_as_loader(session).error.diag.message_detail == (
        "Function make_key(character varying) has no search_path of its own, and with that of the"
        " session it may use function library.rtrim(character varying)."
    )


def test_changed_path_is_checked_again(session):
    session.execute(f"CREATE SCHEMA tools; SET search_path = tools; {OVERLOAD}")
    session.execute("GRANT USAGE ON SCHEMA tools TO loader; SET search_path = app")
    create_tables(session, "RETURN rtrim(input);")
    session.execute("""
        SET ROLE loader; INSERT INTO users VALUES ('b'), ('c'), ('d');
        SET search_path = app, tools""")
    assert insert_as_loader(session).sqlstate == "42501"


@pytest.mark.parametrize(
    ("definitions", "path", "body"),
    [
        (OVERLOAD, "app", "RETURN left(input, 1);"),
        (OVERLOAD, "app", "RETURN pg_catalog.rtrim(input, '_'); -- rtrim(input)\n"),
        (OVERLOAD, "app", "RETURN trim(TRAILING '_' FROM input);"),
        ("SELECT", "app, pg_catalog", "EXECUTE 'SELECT ''a''' INTO input;"),
        ("SELECT", "app", "IF input = 'a_' THEN RETURN 'a'; END IF;"),
        ("CREATE TABLE line (id int)", "app, public", "RETURN btrim(input, '_');"),
        (
            "CREATE TABLE keys AS SELECT 'a' AS key; GRANT SELECT ON keys TO loader",
            "app, public",
            "RETURN (SELECT key FROM app.keys);",
        ),
        (
            f"{TRIM_KEY} SET search_path = app; CREATE TYPE state AS ENUM ('a')",
            "app, public",
            "RETURN app.trim_key(input)::app.state;",
        ),
    ],
)
def test_function_that_finds_the_same_objects_is_accepted(session, definitions, path, body):
    session.execute(f"SET search_path = {path}; {definitions}")
    create_tables(session, body)
    assert insert_as_loader(session).error is None
    add_existing_rows(session)
    assert insert_as_loader(session).sqlstate == "23505"
