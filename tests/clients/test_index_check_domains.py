"""A domain constraint in an index expression passes no hidden value to the writer's function."""

import pytest

from harness.oracle import capture_outcome

KEYS = {
    "domain": "email::address",
    "domain_array": "ARRAY[email]::address[]",
    "text_conversion": "length(email)::address",
    "control": "(CASE WHEN is_address(email) THEN email END)",
}


@pytest.mark.parametrize("key", KEYS)
def test_domain_constraint_calls_no_function_of_the_writer(start_cluster, key):
    cluster = start_cluster(1)
    cluster.execute(f"""
        CREATE ROLE loader LOGIN PASSWORD 'password'; CREATE SCHEMA AUTHORIZATION loader;
        CREATE FUNCTION is_address(input text) RETURNS bool IMMUTABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN lower(input) <> ''; END $$;
        CREATE DOMAIN address AS text CHECK (is_address(VALUE));
        CREATE TABLE users (email text) WITH (mpp.replicated); GRANT INSERT ON users TO loader;
        CREATE UNIQUE INDEX ON users (({KEYS[key]})); INSERT INTO users VALUES ('hidden')""")
    loader = cluster.connect(user="loader", password="password")
    notices = []
    loader.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    loader.execute("""
        CREATE FUNCTION loader.lower(value text) RETURNS text IMMUTABLE LANGUAGE plpgsql
            AS $$ BEGIN RAISE INFO '%', value; ASSERT value IN ('new', '3'); RETURN value; END $$;
        SET search_path = loader, pg_catalog, public""")
    assert capture_outcome(loader, "INSERT INTO users VALUES ('new')").sqlstate == "42501"
    assert set(notices) <= {"new", "3"}
