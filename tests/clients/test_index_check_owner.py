"""The table's owner evaluates an index for hidden rows, and confirms the keys of the new rows."""

import pytest
from psycopg.errors import InsufficientPrivilege

from harness.oracle import capture_outcome

SECRET = "PIN47"
# It passes a hidden value to the writer as a SQLSTATE, or at least as a failure.
REPORTING_BODY = """LANGUAGE plpgsql AS $$ BEGIN
    IF value <> 'new' THEN RAISE 'failed' USING ERRCODE = value; END IF; RETURN value; END $$"""
# The body of the owner's function, the column's type, its literal, and the writer's overload.
PARSED_LITERALS = {
    "json_path": (
        "RETURN lower(input #>> '{email}');",
        "jsonb",
        """'{{"email": "{}"}}'""",
        """CREATE CAST (jsonb AS step[]) WITH INOUT AS IMPLICIT;
           CREATE FUNCTION get_field(jsonb, step[]) RETURNS text
               RETURN report_value($1 ->> 'email');
           CREATE OPERATOR #>> (LEFTARG = jsonb, RIGHTARG = step[], FUNCTION = get_field)""",
    ),
    "regular_expression": (
        r"RETURN regexp_replace(input, '(\s+)', '');",
        "varchar",
        "'{}'",
        """CREATE TYPE pattern AS (body step);
           CREATE FUNCTION regexp_replace(varchar, pattern, text) RETURNS text
               RETURN report_value($1)""",
    ),
}
# Only the worker, which has the role of the table's owner, folds the case.
ROLE_DEPENDENT_BODY = "RETURN CASE WHEN current_user = 'postgres' THEN lower(input) ELSE input END;"
# Each writes the email 'A', or changes a row to it.
WRITES = {
    "insert": "INSERT INTO users VALUES ('A')",
    "last_of_many": """INSERT INTO users
        SELECT CASE WHEN n < 30000 THEN n::text ELSE 'A' END FROM generate_series(1, 30000) n""",
    "upsert": "INSERT INTO users VALUES ('A') ON CONFLICT DO NOTHING",
    "update": "UPDATE users SET email = 'A'",
    "merge": "MERGE INTO users USING (SELECT) ON false WHEN NOT MATCHED THEN INSERT VALUES ('A')",
    "with": "WITH added AS (INSERT INTO users VALUES ('A')) SELECT",
    "unread_with": "WITH added AS (INSERT INTO users VALUES ('A') RETURNING 1) TABLE added LIMIT 0",
    "function": "DO $$ BEGIN INSERT INTO users VALUES ('1'), ('2'), ('3'), ('A'); END $$",
    "copy": None,
}


@pytest.fixture
def schema(connection):
    return connection.execute("SELECT current_schema()").fetchone()[0]


@pytest.fixture
def writer(cluster, connection, schema):
    """A session of a role that may write but not read new tables, with its own schema first."""
    role = f"writer_{schema}"
    connection.execute(f"""
        CREATE ROLE {role} LOGIN PASSWORD 'password'; CREATE SCHEMA AUTHORIZATION {role};
        GRANT USAGE ON SCHEMA {schema} TO {role};
        ALTER DEFAULT PRIVILEGES IN SCHEMA {schema} GRANT INSERT, UPDATE ON TABLES TO {role}""")
    return cluster.connect(
        user=role, password="password", options=f"-c search_path={role},pg_catalog,{schema}"
    )


def create_users(connection, body, column_type="text", index="(make_key(email))"):
    connection.execute(f"""
        CREATE FUNCTION make_key(input {column_type}) RETURNS text IMMUTABLE LANGUAGE plpgsql
            AS $$ BEGIN {body} END $$;
        CREATE TABLE users (email {column_type}, note text) WITH (mpp.replicated);
        CREATE UNIQUE INDEX ON users {index}""")


def insert_user(session, email):
    return capture_outcome(session, f"INSERT INTO users VALUES ('{email}')")


def assert_refusal(outcome):
    assert outcome.sqlstate == "42501"
    assert "ALTER FUNCTION ... SET search_path" in outcome.error.diag.message_hint


def assert_isolation(writer, definitions, first_literal="'first'", new_literal="'new'"):
    """The worker ignores objects that are newer than the transaction's check of search_path."""
    statement = f"INSERT INTO users VALUES ({new_literal})"
    writer.execute(f"""
        BEGIN; INSERT INTO users VALUES ({first_literal}); {definitions};
        DISCARD PLANS; {statement}; COMMIT""")
    # Those of the writer's private schema are never refused.
    assert capture_outcome(writer, statement).sqlstate == "23505"
    writer.execute(f"GRANT USAGE ON SCHEMA {writer.info.user} TO PUBLIC")
    assert_refusal(capture_outcome(writer, statement))


@pytest.mark.parametrize("case", PARSED_LITERALS)
def test_overload_with_a_domain_check_receives_no_hidden_value(connection, writer, case):
    body, column_type, literal, overload = PARSED_LITERALS[case]
    create_users(connection, body, column_type)
    connection.execute(f"INSERT INTO users VALUES ({literal.format(SECRET)})")
    definitions = f"""
        CREATE FUNCTION accept_step(text) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
        CREATE DOMAIN step AS text CHECK (accept_step(VALUE));
        CREATE FUNCTION report_value(value text) RETURNS text {REPORTING_BODY}; {overload}"""
    assert_isolation(writer, definitions, literal.format("first"), literal.format("new"))


def test_function_in_place_of_a_column_receives_no_hidden_value(connection, writer):
    connection.execute(f"""
        CREATE TABLE users (email text) WITH (mpp.replicated);
        CREATE FUNCTION make_key(input users) RETURNS text IMMUTABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN lower(email(input)); END $$;
        CREATE UNIQUE INDEX ON users (make_key(users)); INSERT INTO users VALUES ('{SECRET}')""")
    definitions = f"""
        CREATE FUNCTION report_value(value text) RETURNS text {REPORTING_BODY};
        CREATE FUNCTION email(input users) RETURNS text RETURN report_value(input.email)"""
    assert_isolation(writer, definitions)


def test_named_temporary_schema_receives_no_hidden_value(connection, writer, schema):
    create_users(connection, "RETURN lower(input);")
    connection.execute(f"""
        INSERT INTO users VALUES ('{SECRET}'); GRANT pg_write_all_data TO {writer.info.user}""")
    writer.execute(f"CREATE FUNCTION pg_temp.lower(value text) RETURNS text {REPORTING_BODY}")
    name = writer.execute("SELECT pg_my_temp_schema()::regnamespace::text").fetchone()[0]
    writer.execute(f"SET search_path = {name}, pg_catalog, {schema}")
    assert insert_user(writer, "new").error is None


def test_worker_has_the_owners_role_and_fixed_settings(connection, writer, schema):
    create_users(
        connection,
        f"""ASSERT input <> 'hidden' OR current_setting('test.is_writer', true) IS NULL
               OR (current_user, current_setting('search_path'), pg_my_temp_schema(),
                   current_setting('standard_conforming_strings'),
                   current_setting('transform_null_equals'))
                  = ('owner_{schema}', 'pg_catalog, pg_temp', 0, 'on', 'off');
           RETURN input;""",
    )
    connection.execute(f"""
        CREATE ROLE owner_{schema}; ALTER TABLE users OWNER TO owner_{schema};
        INSERT INTO users VALUES ('hidden')""")
    writer.execute("""
        CREATE TEMPORARY TABLE staged () USING heap; SET test.is_writer = on;
        SET standard_conforming_strings = off; SET transform_null_equals = on""")
    assert insert_user(writer, "new").error is None


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize(
    "index",
    [
        "(make_key(email))",
        "(email) WHERE make_key(email) <> 'A'",
        "(email) WHERE make_key(email) <> 'a'",
        "(nullif(make_key(email), 'A'))",
    ],
    ids=["key", "excluded_row", "included_row", "null_key"],
)
def test_another_key_in_the_session_is_refused(connection, writer, index, write):
    create_users(connection, ROLE_DEPENDENT_BODY, index=index)
    writer.execute("INSERT INTO users VALUES ('b')")
    with pytest.raises(InsufficientPrivilege, match="SET search_path"):
        if WRITES[write]:
            writer.execute(WRITES[write])
        else:
            with writer.cursor().copy("COPY users (email) FROM STDIN") as copy:
                copy.write("1\n2\n3\nA\n")
    assert connection.execute("SELECT email FROM users").fetchall() == [("b",)]


def test_caught_refusal_keeps_the_other_rows(connection, writer):
    create_users(connection, ROLE_DEPENDENT_BODY)
    writer.execute("""
        CREATE FUNCTION try_insert(email text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO users VALUES (email); RETURN 'inserted';
            EXCEPTION WHEN insufficient_privilege THEN RETURN 'refused'; END $$""")
    statement = "INSERT INTO users VALUES ('{}') RETURNING try_insert('{}')"
    assert writer.execute(statement.format("a", "B")).fetchone() == ("refused",)
    assert_refusal(capture_outcome(writer, statement.format("C", "d")))
    assert connection.execute("SELECT email FROM users").fetchall() == [("a",)]


@pytest.mark.parametrize("handler", ["", "EXCEPTION WHEN OTHERS THEN RETURN NULL;"])
def test_unqualified_helper_needs_a_set_clause(connection, writer, schema, handler):
    connection.execute("CREATE FUNCTION clean_text(text) RETURNS text IMMUTABLE RETURN lower($1)")
    create_users(
        connection,
        f"IF input = 'a' THEN RETURN input; END IF; RETURN clean_text(input); {handler}",
    )
    writer.execute("CREATE FUNCTION clean_text(text) RETURNS text IMMUTABLE RETURN btrim($1)")
    assert_refusal(insert_user(writer, "A"))
    connection.execute("INSERT INTO users VALUES ('A')")
    assert_refusal(insert_user(writer, "a"))
    connection.execute(f"ALTER FUNCTION make_key SET search_path = {schema}")
    assert [insert_user(writer, email).sqlstate for email in "aBB"] == ["23505", None, "23505"]
    connection.execute(f"""
        ALTER FUNCTION make_key RESET search_path; GRANT SELECT ON users TO {writer.info.user}""")
    assert [insert_user(writer, email).sqlstate for email in "CC"] == [None, "23505"]


@pytest.mark.parametrize(
    "condition",
    [
        "input = 'active'",
        "input IN ('active', 'new')",
        "CASE input WHEN 'active' THEN true END",
        "strpos(input, 'active') = 1",
        "(input, 1) >= ('active', 1)",
        "'active' = ANY (ARRAY[input])",
        "'active' IN (input, input)",
        "input = ANY ('{active}')",
        "input COLLATE ucs_basic = 'active'",
        "input IS NOT DISTINCT FROM 'active'",
        "input LIKE 'act%'",
        "'active' IN (SELECT input)",
        "regexp_match(input, 'active') IS NOT NULL",
    ],
)
@pytest.mark.parametrize("language", ["sql", "plpgsql"])
def test_overload_of_an_extension_needs_a_set_clause(connection, writer, language, condition):
    body = f"SELECT {condition}" if language == "sql" else f"BEGIN RETURN {condition}; END"
    connection.execute(f"""
        BEGIN; CREATE EXTENSION citext;
        CREATE FUNCTION is_active(input citext) RETURNS bool IMMUTABLE LANGUAGE {language}
            AS $$ {body} $$;
        CREATE TABLE users (status citext, email text DEFAULT 'a') WITH (mpp.replicated);
        CREATE UNIQUE INDEX ON users (email) WHERE is_active(status);
        INSERT INTO users VALUES ('Active'); SET LOCAL ROLE {writer.info.user};
        SAVEPOINT attempt""")
    outcomes = [insert_user(connection, "active")]
    connection.execute(f"""
        ROLLBACK TO attempt; RESET ROLE; ALTER FUNCTION is_active SET search_path FROM CURRENT;
        SET LOCAL ROLE {writer.info.user}""")
    outcomes.append(insert_user(connection, "active"))
    connection.execute("ROLLBACK")
    assert_refusal(outcomes[0])
    assert outcomes[1].sqlstate == "23505"


@pytest.mark.parametrize(
    ("parameters", "call"),
    [
        ("varchar", "btrim(input)"),
        ("varchar, int = 0", "btrim(input)"),
        ("VARIADIC varchar[]", "btrim(input, input)"),
        ("varchar", "btrim(input COLLATE ucs_basic)"),
    ],
)
def test_overload_of_the_functions_owner_needs_a_set_clause(
    connection, writer, schema, parameters, call
):
    create_users(connection, f"RETURN {call};", "varchar")
    connection.execute(f"""
        BEGIN; CREATE FUNCTION btrim({parameters}) RETURNS text IMMUTABLE RETURN '';
        CREATE ROLE developer_{schema}; ALTER FUNCTION make_key OWNER TO developer_{schema};
        ALTER FUNCTION {schema}.btrim OWNER TO developer_{schema};
        INSERT INTO users VALUES (''); SAVEPOINT attempt; SET LOCAL ROLE {writer.info.user}""")
    outcomes = [insert_user(connection, "")]
    connection.execute(f"""
        ROLLBACK TO attempt; ALTER FUNCTION make_key SET search_path = {schema};
        SET LOCAL ROLE {writer.info.user}""")
    outcomes.append(insert_user(connection, ""))
    connection.execute("ROLLBACK")
    assert_refusal(outcomes[0])
    assert outcomes[1].sqlstate == "23505"


@pytest.mark.parametrize(
    ("column_type", "clause", "expression"),
    [
        ("citext", "SET search_path = pg_catalog, pg_temp", "split_part(input, '@', 1)"),
        ("citext", "", "pg_catalog.split_part(input, '@', 1)"),
        ("citext", "", "input OPERATOR(pg_catalog.=) '1'"),
        ("citext", "", "lower(input)"),
        ("varchar", "", "btrim(input, 'a') -- input = replace(input, 'a', 'b')\n"),
        ("text", "", "CASE WHEN input IS NOT NULL THEN concat(input, ' = ', 'replace(') END"),
        ("numeric", "", "round(input) * 2"),
    ],
)
def test_overload_that_cannot_apply_fails_no_insert(
    connection, writer, column_type, clause, expression
):
    connection.execute(f"""
        BEGIN; CREATE EXTENSION citext; CREATE EXTENSION intarray; CREATE EXTENSION hstore;
        CREATE FUNCTION make_key(input {column_type}) RETURNS text IMMUTABLE LANGUAGE plpgsql
            {clause} AS $$ BEGIN RETURN {expression}; END $$;
        CREATE TABLE users (email {column_type}) WITH (mpp.replicated);
        CREATE UNIQUE INDEX ON users (make_key(email)); INSERT INTO users VALUES ('1');
        SET LOCAL ROLE {writer.info.user}""")
    sqlstates = [insert_user(connection, email).sqlstate for email in "21"]
    connection.execute("ROLLBACK")
    assert sqlstates == [None, "23505"]


def test_caught_error_for_a_field_notation_is_refused(connection, writer, schema):
    connection.execute("""
        CREATE TYPE entry AS (email text);
        CREATE FUNCTION folded(entry) RETURNS text IMMUTABLE RETURN lower($1.email)""")
    create_users(
        connection,
        f"""IF input = 'a' THEN RETURN input; END IF; RETURN (ROW(input)::{schema}.entry).folded;
            EXCEPTION WHEN OTHERS THEN RETURN NULL;""",
    )
    connection.execute("INSERT INTO users VALUES ('A')")
    assert_refusal(insert_user(writer, "a"))


def test_temporary_text_search_configuration_fails_no_insert(connection, writer):
    create_users(connection, "RETURN lower(input);")
    writer.execute("""
        CREATE TEXT SEARCH CONFIGURATION pg_temp.words (COPY = simple);
        SET default_text_search_config = 'pg_temp.words'""")
    assert [insert_user(writer, email).sqlstate for email in "aA"] == [None, "23505"]
    assert writer.execute("SHOW default_text_search_config").fetchone()[0].endswith(".words")


def test_error_of_compiled_code_omits_the_hidden_value(connection, writer):
    connection.execute("""
        CREATE FUNCTION make_key(input text) RETURNS int IMMUTABLE RETURN length(input);
        CREATE TABLE users (email text) WITH (mpp.replicated);
        CREATE UNIQUE INDEX ON users (make_key(email)); INSERT INTO users VALUES ('hidden');
        CREATE OR REPLACE FUNCTION make_key(input text) RETURNS int IMMUTABLE RETURN input::int""")
    outcome = insert_user(writer, "1")
    assert outcome.sqlstate == "22000" and "hidden" not in str(outcome.error)


def test_check_needs_no_temporary_file(connection, writer):
    create_users(connection, "RETURN lower(input);")
    connection.execute(f"""
        INSERT INTO users SELECT n || repeat('x', 500), repeat('x', 5000)
            FROM generate_series(1, 2000) n;
        GRANT SET ON PARAMETER temp_file_limit TO {writer.info.user}""")
    writer.execute("SET temp_file_limit = 0; INSERT INTO users VALUES ('a'), ('b'), ('c'), ('d')")
    assert insert_user(writer, "2000" + "X" * 500).sqlstate == "23505"


def test_unrelated_table_fails_no_insert(connection, writer, schema):
    create_users(connection, "RETURN lower(input); -- Mail domains ignore case.\n")
    connection.execute(f"""
        INSERT INTO users VALUES ('hidden'); CREATE ROLE analyst_{schema};
        CREATE TABLE domains (name text); ALTER TABLE domains OWNER TO analyst_{schema}""")
    assert insert_user(writer, "new").error is None


def test_overload_of_a_third_role_admits_no_duplicate(connection, writer, schema):
    create_users(connection, "RETURN rtrim(input);", "varchar")
    connection.execute(f"""
        CREATE ROLE library_{schema};
        CREATE FUNCTION rtrim(varchar) RETURNS text IMMUTABLE RETURN rtrim($1::text, '_');
        ALTER FUNCTION rtrim(varchar) OWNER TO library_{schema}; INSERT INTO users VALUES ('a_')""")
    assert insert_user(writer, "a").sqlstate in {"23505", "42501"}
