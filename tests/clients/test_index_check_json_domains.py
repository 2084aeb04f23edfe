"""The RETURNING domain of a JSON function in an index passes no hidden value to the writer."""

import pytest

from harness.oracle import capture_outcome

KEYS = {
    "json_value": "JSON_VALUE(document, '$.email' RETURNING address)",
    "json_query": "JSON_QUERY(document, '$.email' RETURNING address OMIT QUOTES)",
    "control": "(document ->> 'email')::address",
}


@pytest.mark.parametrize("key", KEYS)
def test_domain_constraint_calls_no_function_of_the_writer(start_cluster, key):
    cluster = start_cluster(1)
    cluster.execute(f"""
        CREATE ROLE loader LOGIN PASSWORD 'password';
        CREATE FUNCTION is_address(input text) RETURNS bool IMMUTABLE LANGUAGE plpgsql
            AS $$ DECLARE key text := input; BEGIN RETURN key <> ''; END $$;
        CREATE DOMAIN address AS text CHECK (is_address(VALUE));
        CREATE TABLE users (document jsonb) WITH (mpp.replicated); GRANT INSERT ON users TO loader;
        CREATE UNIQUE INDEX ON users (({KEYS[key]}));
        INSERT INTO users VALUES ('{{"email": "hidden"}}')""")
    loader = cluster.connect(user="loader", password="password")
    notices = []
    loader.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    loader.execute("""
        CREATE FUNCTION pg_temp.report_value(value pg_catalog.text) RETURNS bool LANGUAGE plpgsql
            AS $$ BEGIN RAISE INFO '%', value; RETURN value = 'new'; END $$;
        CREATE DOMAIN pg_temp.text AS pg_catalog.text CHECK (pg_temp.report_value(VALUE))""")
    outcome = capture_outcome(loader, """INSERT INTO users VALUES ('{"email": "new"}')""")
    assert outcome.sqlstate == "42501" and set(notices) <= {"new"}
