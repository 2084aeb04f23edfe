"""A loader without SELECT commits no duplicate if its path changes code that the index reaches."""

import pytest

from harness.oracle import capture_outcome

OVERLOAD = "CREATE FUNCTION rtrim(varchar) RETURNS text IMMUTABLE RETURN rtrim($1::text, '_')"
STRING_BODY = """LANGUAGE plpgsql AS $$ BEGIN
    IF (length(input) - 1)::bool THEN RETURN {}; END IF; RETURN input; END $$"""
STANDARD_BODY = "RETURN CASE WHEN length(input) > 1 THEN {} ELSE input END"
# The definitions, and a body that returns 'a' for the input 'a_' only in the sessions' path.
CASES = {
    "domain_in_a_string": (
        f"""{OVERLOAD}; CREATE FUNCTION is_short(varchar) RETURNS bool IMMUTABLE LANGUAGE sql
                AS 'SELECT length(rtrim($1)) = 1';
            CREATE DOMAIN short AS varchar CHECK (is_short(VALUE))""",
        STRING_BODY.format("CASE WHEN pg_input_is_valid(input, 'app.short') THEN 'a' END"),
    ),
    "json_cast": (
        f"""{OVERLOAD}; CREATE TYPE state AS ENUM ('a_');
            CREATE FUNCTION format_state(state) RETURNS json LANGUAGE sql
                AS 'SELECT to_json(rtrim($1::text::varchar))';
            CREATE CAST (state AS json) WITH FUNCTION format_state""",
        STANDARD_BODY.format("to_json(input::text::state) #>> '{}'"),
    ),
    "array_cast": (
        f"""{OVERLOAD}; CREATE TYPE entry AS (name varchar);
            CREATE FUNCTION get_name(entry[]) RETURNS text LANGUAGE sql
                AS 'SELECT rtrim($1[1].name)';
            CREATE CAST (entry[] AS text) WITH FUNCTION get_name""",
        STRING_BODY.format("ARRAY[ROW(input)::app.entry]::text"),
    ),
    "configuration_name": (
        """SET search_path = app, pg_catalog;
            CREATE TEXT SEARCH CONFIGURATION english (COPY = simple)""",
        STANDARD_BODY.format(
            "(tsvector_to_array(to_tsvector(('english' || left(input, 0))::regconfig, input)))[1]"
        ),
    ),
    # The loader's path lacks the schema with which the existing row was written.
    "other_path": (
        "CREATE EXTENSION citext",
        STRING_BODY.format("CASE WHEN input::app.citext = 'A_' THEN 'a' END"),
    ),
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(1)
    cluster.execute("CREATE ROLE loader")
    return cluster


@pytest.mark.parametrize("variant", ["hidden", "control_heap", "control_own_path"])
@pytest.mark.parametrize("case", CASES)
def test_duplicate_is_not_committed(cluster, case, variant):
    definitions, body = CASES[case]
    storage = "USING heap" if variant == "control_heap" else "WITH (mpp.replicated)"
    clause = "SET search_path FROM CURRENT" if variant == "control_own_path" else ""
    cluster.execute("DROP SCHEMA IF EXISTS app CASCADE")
    with cluster.connect() as session:
        session.execute(f"""
            CREATE SCHEMA app; GRANT USAGE ON SCHEMA app TO loader; SET search_path = app;
            {definitions};
            CREATE FUNCTION make_key(input varchar) RETURNS text IMMUTABLE {clause} {body};
            CREATE TABLE users (email varchar) {storage}; GRANT INSERT ON users TO loader;
            CREATE UNIQUE INDEX ON users (make_key(email)); INSERT INTO users VALUES ('a_')""")
        loader_path = "SET LOCAL search_path = public;" if case == "other_path" else ""
        capture_outcome(
            session, f"SET LOCAL ROLE loader; {loader_path} INSERT INTO app.users VALUES ('a')"
        )
        assert session.execute("SELECT make_key(email) FROM users").fetchall() == [("a",)]


@pytest.mark.parametrize(
    "storage",
    [
        "USING heap",
        pytest.param(
            "WITH (mpp.replicated)",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the existing row's key is not stored"
            ),
        ),
    ],
)
def test_writer_with_another_path_commits_no_duplicate(connection, storage):
    schema = connection.execute("SELECT current_schema()").fetchone()[0]
    connection.execute(f"""{OVERLOAD};
        CREATE FUNCTION make_key(input varchar) RETURNS text IMMUTABLE
            {STRING_BODY.format("rtrim(input)")};
        CREATE TABLE users (email varchar) {storage};
        CREATE UNIQUE INDEX ON users (make_key(email)); INSERT INTO users VALUES ('a_')""")
    connection.execute("SET search_path = pg_catalog")
    outcome = capture_outcome(connection, f"INSERT INTO {schema}.users VALUES ('a')")
    assert outcome.sqlstate == "23505"
