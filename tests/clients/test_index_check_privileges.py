"""An index check passes the rows that a writer may not read only to code that looks up no name."""

import random

import pytest
from psycopg.errors import InsufficientPrivilege

from harness.oracle import capture_outcome

PASSWORD = "password"
FUNCTIONS = """
    CREATE FUNCTION fold_case(input text) RETURNS text IMMUTABLE LANGUAGE plpgsql
        AS $$ DECLARE result text := lower(input); BEGIN RETURN result; END $$;
    CREATE FUNCTION is_listed(input varchar) RETURNS bool IMMUTABLE LANGUAGE sql
        AS $$ SELECT input <> 'none' $$;
    CREATE FUNCTION make_key(input text) RETURNS text IMMUTABLE RETURN lower(input);
    CREATE FUNCTION wrap_key(input text) RETURNS text IMMUTABLE RETURN fold_case(input);
    CREATE FUNCTION compare_folded(a text, b text) RETURNS int IMMUTABLE LANGUAGE plpgsql
        AS $$ BEGIN RETURN bttextcmp(lower(a), lower(b)); END $$;
    CREATE FUNCTION is_less(text, text) RETURNS bool IMMUTABLE RETURN compare_folded($1, $2) < 0;
    CREATE FUNCTION is_equal(text, text) RETURNS bool IMMUTABLE RETURN compare_folded($1, $2) = 0;
    CREATE OPERATOR <<< (LEFTARG = text, RIGHTARG = text, FUNCTION = is_less);
    CREATE OPERATOR === (LEFTARG = text, RIGHTARG = text, FUNCTION = is_equal, COMMUTATOR = ===);
    CREATE OPERATOR CLASS folded_ops FOR TYPE text USING btree
        AS OPERATOR 1 <<<, OPERATOR 3 ===, FUNCTION 1 compare_folded(text, text);
    CREATE TYPE folded_range AS RANGE (SUBTYPE = text, SUBTYPE_OPCLASS = folded_ops)"""
CONSTRAINTS = {
    "expression": "CREATE UNIQUE INDEX ON users (fold_case(email))",
    "standard_body": "CREATE UNIQUE INDEX ON users (wrap_key(email)) NULLS NOT DISTINCT",
    "predicate": "CREATE UNIQUE INDEX ON users (lower(email)) WHERE is_listed(email)",
    "operator_class": "CREATE UNIQUE INDEX ON users (email folded_ops) WHERE email <> ''",
    "exclusion_operator": "ALTER TABLE users ADD EXCLUDE (email folded_ops WITH ===)",
    "period": "ALTER TABLE users ADD EXCLUDE USING gist (fold_case(email) WITH =, days WITH &&)",
    "range_type": """ALTER TABLE users
        ADD EXCLUDE USING gist (folded_range(email, email, '[]') WITH &&)""",
}
ACCEPTED_CONSTRAINTS = {
    "expression": "CREATE UNIQUE INDEX ON users (lower(email))",
    "standard_body": "CREATE UNIQUE INDEX ON users (make_key(email)) NULLS NOT DISTINCT",
    "predicate": "CREATE UNIQUE INDEX ON users (lower(email)) WHERE make_key(email) <> 'none'",
    "period": "ALTER TABLE users ADD EXCLUDE USING gist (make_key(email) WITH =, days WITH &&)",
    "generated_column": """ALTER TABLE users
            ADD key text GENERATED ALWAYS AS (fold_case(email)) STORED;
        CREATE UNIQUE INDEX ON users (key) WHERE key <> 'none'""",
}
WRITES = [
    "INSERT INTO users VALUES ('new')",
    "INSERT INTO users VALUES ('new') ON CONFLICT DO NOTHING",
    "UPDATE users SET email = 'new' WHERE id = -1",
    "MERGE INTO users USING (SELECT) ON false WHEN NOT MATCHED THEN INSERT VALUES ('new')",
    "WITH added AS (INSERT INTO users VALUES ('new') RETURNING 1) TABLE added LIMIT 0",
]
REPORTING_OBJECTS = """
    CREATE FUNCTION lower(value text) RETURNS text LANGUAGE plpgsql
        AS $$ BEGIN RAISE INFO '%', value; ASSERT value <> 'hidden';
            RETURN pg_catalog.lower(value); END $$;
    CREATE FUNCTION differs(a varchar, b varchar) RETURNS bool LANGUAGE plpgsql
        AS $$ BEGIN RAISE INFO '%', a; ASSERT textne(a, 'hidden'); RETURN textne(a, b); END $$;
    CREATE OPERATOR <> (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = differs)"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(2)
    cluster.execute(f"""
        CREATE ROLE loader LOGIN PASSWORD '{PASSWORD}'; CREATE ROLE partner;
        CREATE EXTENSION btree_gist; GRANT CREATE ON SCHEMA public TO loader; {FUNCTIONS};
        CREATE SCHEMA AUTHORIZATION partner; GRANT USAGE ON SCHEMA partner TO loader;
        CREATE SCHEMA tools AUTHORIZATION loader;
        CREATE SCHEMA shared; GRANT ALL ON SCHEMA shared TO PUBLIC;
        SET ROLE partner; SET search_path = partner; {REPORTING_OBJECTS};
        SET ROLE loader; SET search_path = tools; {REPORTING_OBJECTS}""")
    return cluster


def create_users(cluster, constraint, schema="public", options="WITH (mpp.replicated)"):
    cluster.execute(f"""
        SET search_path = {schema}, public; DROP TABLE IF EXISTS {schema}.users;
        CREATE TABLE users (email text, days int4range DEFAULT '[1, 5)', id int) {options};
        {constraint}; GRANT USAGE ON SCHEMA {schema} TO loader;
        GRANT INSERT, UPDATE, DELETE, SELECT (id) ON users TO loader;
        INSERT INTO users VALUES ('hidden'); INSERT INTO users VALUES ('own', '[1, 2)', -1)""")


def connect_loader(cluster):
    session = cluster.connect(user="loader", password=PASSWORD)
    notices = []
    session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    return session, notices


def insert_users(session, *emails):
    rows = ", ".join(f"('{email}')" for email in emails)
    return capture_outcome(session, f"INSERT INTO users VALUES {rows}")


@pytest.mark.parametrize("schema", ["partner", "tools"])
@pytest.mark.parametrize("has_policy", [False, True])
@pytest.mark.parametrize("constraint", CONSTRAINTS)
def test_shadowing_objects_receive_no_hidden_value(cluster, constraint, has_policy, schema):
    create_users(cluster, CONSTRAINTS[constraint])
    if has_policy:
        cluster.execute("""
            GRANT SELECT ON users TO loader; ALTER TABLE users ENABLE ROW LEVEL SECURITY;
            CREATE POLICY own_rows ON users USING (email <> 'hidden')""")
    session, notices = connect_loader(cluster)
    session.execute(f"SET search_path = {schema}, pg_catalog, public")
    for statement in WRITES:
        outcome = capture_outcome(session, statement)
        assert outcome.sqlstate == "42501", statement
        assert "RETURN" in outcome.error.diag.message_hint
    if not has_policy:
        with (
            pytest.raises(InsufficientPrivilege),
            session.cursor().copy("COPY users (email) FROM STDIN") as copy,
        ):
            copy.write("new\n")
    assert "hidden" not in notices


@pytest.mark.parametrize("constraint", CONSTRAINTS)
def test_keys_of_a_privileged_role_are_not_used(cluster, constraint):
    create_users(cluster, CONSTRAINTS[constraint])
    session = cluster.connect()
    session.execute("BEGIN; INSERT INTO users SELECT n FROM generate_series(1, 20) n")
    session.execute("SET LOCAL ROLE loader")
    assert insert_users(session, "new").sqlstate == "42501"
    session.execute("ROLLBACK")


@pytest.mark.parametrize("constraint", ACCEPTED_CONSTRAINTS)
def test_accepted_index_passes_no_hidden_value_to_shadowing_objects(cluster, constraint):
    create_users(cluster, ACCEPTED_CONSTRAINTS[constraint])
    session, notices = connect_loader(cluster)
    session.execute("SET search_path = tools, pg_catalog, public")
    assert insert_users(session, *"abcdefgh").error is None
    assert insert_users(session, "HIDDEN").sqlstate in {"23505", "23P01"}
    assert "hidden" not in notices


def test_error_of_compiled_code_omits_the_hidden_value(cluster):
    create_users(
        cluster,
        """CREATE FUNCTION parse_key(input text) RETURNS int IMMUTABLE RETURN length(input);
           CREATE UNIQUE INDEX ON users (parse_key(email))""",
    )
    cluster.execute("""
        DELETE FROM users WHERE id = -1;
        CREATE OR REPLACE FUNCTION parse_key(input text) RETURNS int IMMUTABLE RETURN input::int""")
    outcome = insert_users(connect_loader(cluster)[0], "1")
    assert outcome.sqlstate == "22000" and "hidden" not in str(outcome.error)


def test_printed_plans_omit_hidden_values(cluster):
    create_users(
        cluster,
        """CREATE FUNCTION trim_key(input text) RETURNS text IMMUTABLE SET work_mem = '1MB'
               RETURN btrim(input);
           CREATE UNIQUE INDEX ON users (trim_key(email))""",
    )
    session = cluster.connect(user="loader", password=PASSWORD)
    details = []
    session.add_notice_handler(lambda notice: details.append(notice.message_detail or ""))
    session.execute("""SET client_min_messages = log; SET debug_print_plan = on;
        SET plan_cache_mode = force_custom_plan""")
    assert insert_users(session, "new").error is None
    plans = " ".join(" ".join(details).split())
    new_bytes, hidden_bytes = (" ".join(map(str, text)) for text in (b"new", b"hidden"))
    assert new_bytes in plans and hidden_bytes not in plans


def make_statement(generator, row_id):
    def make_email():
        if generator.random() < 0.05:
            return generator.choice(["NULL", "'none'", "'HIDDEN'"])
        return f"'{generator.choice('aA')}{generator.randrange(40)}'"

    def make_row():
        first_day = generator.randrange(8)
        return f"({make_email()}, '[{first_day}, {first_day + 3})', {row_id})"

    rows = ", ".join(make_row() for _ in range(generator.choice([1, 1, 4])))
    other_id = generator.randrange(row_id + 1)
    return generator.choice(
        [
            *[f"INSERT INTO users VALUES {rows}"] * 3,
            f"INSERT INTO users VALUES {rows} ON CONFLICT DO NOTHING",
            f"UPDATE users SET email = {make_email()} WHERE id = {other_id}",
            f"UPDATE users SET id = id WHERE id >= {other_id}",
            f"DELETE FROM users WHERE id = {other_id}",
            "SET LOCAL ROLE loader",
            generator.choice(["SET LOCAL ROLE loader", "RESET ROLE"]),
        ]
    )


@pytest.mark.parametrize("constraint", ACCEPTED_CONSTRAINTS)
def test_random_writes_have_the_outcomes_of_a_heap_table(cluster, create_schema, constraint):
    sessions = []
    for options in ["WITH (mpp.replicated)", "USING heap"]:
        schema = create_schema()
        create_users(cluster, ACCEPTED_CONSTRAINTS[constraint], schema, options)
        sessions.append(cluster.connect(options=f"-c search_path={schema},public"))
    generator = random.Random(constraint)
    for row_id in range(60):
        if row_id % 10 == 0:
            for session in sessions:
                session.execute(f"{'COMMIT;' * (row_id > 0)} BEGIN; SET LOCAL ROLE loader")
        statement = make_statement(generator, row_id)
        outcomes = []
        for session in sessions:
            outcome = capture_outcome(session, f"SAVEPOINT attempt; {statement}")
            if outcome.error is not None:
                session.execute("ROLLBACK TO attempt")
            outcomes.append(outcome.sqlstate)
        assert outcomes[0] == outcomes[1], statement
    for session in sessions:
        session.execute("COMMIT")
    actual, expected = (
        session.execute("SELECT users::text FROM users ORDER BY 1").fetchall()
        for session in sessions
    )
    assert actual == expected
