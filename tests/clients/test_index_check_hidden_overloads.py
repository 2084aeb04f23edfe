"""A loader without SELECT commits no duplicate although all writers get the same keys."""

import pytest

from harness.oracle import capture_outcome

OVERLOAD = "CREATE FUNCTION rtrim(varchar) RETURNS text IMMUTABLE RETURN rtrim($1::text, '_')"
# make_key('a_') is 'a' for all writers. The table's owner is the role `keeper`.
CASES = {
    # The built-in SQL function behind text || anynonarray calls the cast.
    "concatenation_cast": f"""{OVERLOAD}; CREATE TYPE entry AS (name varchar);
        CREATE FUNCTION get_name(entry) RETURNS text IMMUTABLE LANGUAGE sql
            AS 'SELECT rtrim($1.name)';
        CREATE CAST (entry AS text) WITH FUNCTION get_name;
        CREATE FUNCTION make_key(input varchar) RETURNS text IMMUTABLE
            RETURN ''::text || ROW(input)::entry""",
    # PostgreSQL omits from a path the schemas on which the role lacks USAGE.
    "owner_lacks_usage": f"""CREATE SCHEMA library; GRANT USAGE ON SCHEMA library TO loader;
        SET search_path = library; {OVERLOAD}; SET search_path = app;
        CREATE FUNCTION make_key(input varchar) RETURNS text IMMUTABLE SET search_path = library
            LANGUAGE plpgsql AS 'BEGIN RETURN rtrim(input); END'""",
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(1)
    cluster.execute("CREATE ROLE loader; CREATE ROLE keeper")
    return cluster


@pytest.mark.parametrize("variant", ["hidden", "control_heap", "control_readable"])
@pytest.mark.parametrize("case", CASES)
def test_duplicate_is_not_committed(cluster, case, variant):
    storage = "USING heap" if variant == "control_heap" else "WITH (mpp.replicated)"
    privileges = "INSERT, SELECT" if variant == "control_readable" else "INSERT"
    cluster.execute("DROP SCHEMA IF EXISTS app, library CASCADE")
    with cluster.connect() as session:
        session.execute(f"""
            CREATE SCHEMA app; GRANT USAGE ON SCHEMA app TO PUBLIC; SET search_path = app;
            {CASES[case]};
            CREATE TABLE users (email varchar) {storage}; ALTER TABLE users OWNER TO keeper;
            GRANT {privileges} ON users TO loader;
            CREATE UNIQUE INDEX ON users (make_key(email))""")
    with cluster.connect(options="-c search_path=app") as session:
        session.execute("INSERT INTO users VALUES ('a_')")
        capture_outcome(session, "SET LOCAL ROLE loader; INSERT INTO users VALUES ('a')")
        assert session.execute("SELECT make_key(email) FROM users").fetchall() == [("a",)]
