"""A loader may write if the index's function uses no name that its search_path can shadow."""

import pytest

from harness.oracle import capture_outcome

# An extension in the loader's path, and the body of make_key(email text, born_at timestamp).
CASES = {
    "immutable_age": (
        "btree_gist",
        "BEGIN RETURN concat(lower(email), age(timestamp '2020-01-01', born_at)); END",
    ),
    "field_named_age": (
        "pgcrypto",
        """DECLARE person record; BEGIN
            SELECT 1 AS age INTO person; RETURN concat(lower(email), person.age); END""",
    ),
    "percent_type": ("pg_trgm", "DECLARE key email%TYPE := lower(email); BEGIN RETURN key; END"),
    "assignment": ("citext", "BEGIN email = lower(email); RETURN email; END"),
    "for_loop": ("hstore", "BEGIN FOR n IN 1..2 LOOP RETURN lower(email); END LOOP; END"),
    "position": ("citext", "BEGIN RETURN lower(left(email, position('@' IN email))); END"),
    "select_distinct": ("ltree", "BEGIN RETURN (SELECT DISTINCT lower(email)); END"),
    "raise_using": (
        "citext",
        """BEGIN IF email IS NULL THEN RAISE 'no email' USING ERRCODE = '22004'; END IF;
            RETURN lower(email); END""",
    ),
}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(1)
    cluster.execute("CREATE ROLE loader")
    return cluster


@pytest.mark.parametrize("variant", ["hidden", "control_heap", "control_no_extension"])
@pytest.mark.parametrize("case", CASES)
def test_token_that_is_no_lookup_fails_no_insert(cluster, case, variant):
    extension, body = CASES[case]
    storage = "USING heap" if variant == "control_heap" else "WITH (mpp.replicated)"
    with cluster.connect() as session, session.transaction(force_rollback=True):
        if variant != "control_no_extension":
            session.execute(f"CREATE EXTENSION {extension}")
        session.execute(f"""
            CREATE TABLE users (email text, born_at timestamp) {storage};
            CREATE FUNCTION make_key(email text, born_at timestamp) RETURNS text IMMUTABLE
                LANGUAGE plpgsql AS $$ {body} $$;
            CREATE UNIQUE INDEX ON users (make_key(email, born_at));
            INSERT INTO users VALUES ('a@x'); GRANT INSERT ON users TO loader; SET ROLE loader""")
        assert capture_outcome(session, "INSERT INTO users VALUES ('b@x')").error is None
        assert capture_outcome(session, "INSERT INTO users VALUES ('A@x')").sqlstate == "23505"
