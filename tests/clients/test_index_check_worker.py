"""A worker evaluates an index for the rows that the writer may not read."""

import random

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background
from harness.oracle import capture_outcome

PASSWORD = "password"
FUNCTIONS = """
    CREATE FUNCTION fold_case(input text) RETURNS text IMMUTABLE LANGUAGE plpgsql
        AS $$ DECLARE result text := lower(input); BEGIN RETURN result; END $$;
    CREATE FUNCTION is_listed(input varchar) RETURNS bool IMMUTABLE LANGUAGE sql
        AS $$ SELECT input <> 'none' $$;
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
        INSERT INTO users VALUES ('hidden')""")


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
    assert insert_users(session, "new").sqlstate == "42501"
    # A transaction checks search_path once, so the worker runs beside the renamed schema.
    with cluster.connect() as session:
        session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        session.execute(f"""
            BEGIN; SET search_path = renamed, pg_catalog, public; SET max_parallel_workers = 0;
            SET ROLE loader; INSERT INTO users VALUES ('first');
            RESET ROLE; ALTER SCHEMA {schema} RENAME TO renamed; SET ROLE loader""")
        outcomes = [
            insert_users(session, *emails)
            for emails in [["new"], ["a", "b", "c", "d"], ["e", "f", "g", "HIDDEN"]]
        ]
        session.execute("ROLLBACK")
    assert [outcome.error for outcome in outcomes[:2]] == [None, None]
    assert outcomes[2].sqlstate in {"23505", "23P01"}
    assert "hidden" not in notices


@pytest.mark.parametrize(
    "body",
    [
        "RETURN upper(input);",
        "RETURN upper(input); EXCEPTION WHEN OTHERS THEN RETURN input;",
        "EXECUTE format('SELECT up' || 'per(%L::varchar)', input) INTO input; RETURN input;",
    ],
)
@pytest.mark.parametrize(
    "definition",
    [
        "FUNCTION upper(varchar) RETURNS text RETURN left($1, 12 / (6 - length($1)))",
        "DOMAIN upper AS text CHECK (VALUE <> 'hidden')",
    ],
)
def test_overload_in_a_shared_schema_is_refused(cluster, body, definition):
    create_users(
        cluster,
        f"""CREATE OR REPLACE FUNCTION raise_case(input varchar) RETURNS text IMMUTABLE
                LANGUAGE plpgsql AS $$ BEGIN {body} END $$;
            CREATE UNIQUE INDEX ON users (raise_case(email))""",
    )
    session, _ = connect_loader(cluster)
    session.execute(f"BEGIN; CREATE {definition}")
    outcome = insert_users(session, "new")
    session.execute("ROLLBACK")
    assert outcome.sqlstate == "42501" and "SET search_path" in outcome.error.diag.message_hint
    # The overload gives this row its usual key, and would fail for the hidden row. It is newer than
    # the transaction's check of search_path.
    session, _ = connect_loader(cluster)
    session.execute(f"""
        BEGIN; SET search_path = shared; INSERT INTO public.users VALUES ('FIRST');
        CREATE {definition}; DISCARD PLANS""")
    outcome = capture_outcome(session, "INSERT INTO public.users VALUES ('NEW')")
    session.execute("ROLLBACK")
    assert outcome.error is None


def test_messages_of_the_owners_function_omit_hidden_values(cluster):
    create_users(
        cluster,
        """CREATE FUNCTION trace_key(input text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
               RAISE INFO '%', input;
               IF input = 'hidden' AND current_setting('test.code', true) <> '' THEN
                   RAISE '%', input USING ERRCODE = current_setting('test.code'), HINT = input;
               END IF;
               RETURN input; END $$;
           CREATE UNIQUE INDEX ON users (trace_key(email))""",
    )
    session, notices = connect_loader(cluster)
    assert insert_users(session, "new").error is None
    errors = set()
    codes = ["P0001", "55000", "53ABC", "57014", "40P01", "42883"]
    for code in codes:
        session.execute(f"SET test.code = '{code}'")
        outcome = insert_users(session, "other")
        errors.add((outcome.sqlstate, str(outcome.error)))
    [(sqlstate, message)] = errors
    assert sqlstate == "42501" and "hidden" not in message
    assert notices == ["new"] + ["other"] * len(codes)
    session.execute("SET exit_on_error = on")
    with pytest.raises(psycopg.errors.InsufficientPrivilege) as failure:
        session.execute("INSERT INTO users VALUES ('other')")
    assert str(failure.value) == message


def test_worker_sees_the_changes_and_shares_the_locks_of_the_transaction(cluster):
    session = cluster.connect()
    session.execute("""
        BEGIN; CREATE SCHEMA app; GRANT USAGE ON SCHEMA app TO loader; SET LOCAL search_path = app;
        CREATE TYPE state AS ENUM ('open');
        CREATE TABLE aliases (alias text, name text); GRANT SELECT ON aliases TO loader;
        CREATE FUNCTION find_name(input text) RETURNS text LANGUAGE plpgsql
            AS $$ BEGIN RETURN (SELECT name FROM aliases WHERE alias = input); END $$;
        CREATE FUNCTION make_key(input text) RETURNS text IMMUTABLE LANGUAGE plpgsql
            SET search_path = app
            AS $$ BEGIN RETURN coalesce(find_name(input), input) || 'open'::state; END $$;
        CREATE TABLE users (email text) WITH (mpp.replicated); GRANT INSERT ON users TO loader;
        CREATE UNIQUE INDEX ON users (make_key(email)); INSERT INTO aliases VALUES ('a', 'b');
        SAVEPOINT removal; DELETE FROM aliases; ROLLBACK TO removal;
        INSERT INTO users VALUES ('a'); SET LOCAL ROLE loader""")
    assert insert_users(session, "c").error is None
    assert insert_users(session, "b").sqlstate == "23505"
    session.execute("ROLLBACK")


@pytest.mark.parametrize("key", ["fold_case(email)", "format_row(users)", "split_case(email)"])
def test_copy_and_deferred_trigger_are_checked(cluster, key):
    create_users(
        cluster,
        f"""ALTER TABLE users DROP days, ADD doubled int GENERATED ALWAYS AS (id * 2);
            CREATE OR REPLACE FUNCTION format_row(input anyelement) RETURNS text IMMUTABLE
                LANGUAGE plpgsql SET search_path = public
                AS 'BEGIN RETURN fold_case(input::text); END';
            CREATE OR REPLACE FUNCTION split_case(input text) RETURNS text[] IMMUTABLE STRICT
                LANGUAGE sql
                AS 'SELECT array_agg(lower(part)) FROM string_to_table(input, $$.$$) part';
            CREATE UNIQUE INDEX ON users ({key})""",
    )
    session, notices = connect_loader(cluster)
    session.execute("""
        CREATE TEMPORARY TABLE queue (email text) USING heap;
        CREATE FUNCTION pg_temp.add_user() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO users VALUES (NEW.email); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER add_user AFTER INSERT ON queue INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION pg_temp.add_user();
        SET default_transaction_isolation = 'repeatable read'; SET debug_parallel_query = on""")
    with session.cursor().copy("COPY users (email) FROM STDIN") as copy:
        copy.write("".join(f"user{number}\n" for number in range(3000)))
    assert capture_outcome(session, "INSERT INTO queue VALUES ('new')").error is None
    assert capture_outcome(session, "INSERT INTO queue VALUES ('USER7')").sqlstate == "23505"
    assert notices == []


def test_caught_refusal_of_a_write_fails_the_check(cluster):
    create_users(
        cluster,
        """CREATE SEQUENCE calls; GRANT USAGE ON SEQUENCE calls TO loader;
           CREATE FUNCTION count_call(input text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$
               BEGIN PERFORM nextval('public.calls'); RETURN input;
               EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$;
           CREATE UNIQUE INDEX ON users (count_call(email))""",
    )
    assert insert_users(connect_loader(cluster)[0], "hidden").sqlstate == "42501"


def create_waiting_index(cluster):
    """The index's function waits for the lock of the table gate in the hidden row."""
    create_users(
        cluster,
        """CREATE TABLE IF NOT EXISTS gate () USING heap; GRANT SELECT ON gate TO loader;
           CREATE OR REPLACE FUNCTION read_gate(input varchar) RETURNS text IMMUTABLE
               LANGUAGE plpgsql AS $$ BEGIN
               IF input = 'hidden' THEN PERFORM FROM public.gate; END IF;
               RETURN btrim(input); END $$;
           CREATE UNIQUE INDEX ON users (read_gate(email))""",
    )


def start_waiting_insert(cluster, session, email):
    outcome = run_in_background(insert_users, session, email)
    wait_until(
        lambda: cluster.fetch_value(f"""
            SELECT count(*) FROM pg_stat_activity
            WHERE leader_pid = {session.info.backend_pid} AND wait_event = 'relation'""")
    )
    return outcome


def test_waiting_worker_can_be_canceled_and_breaks_a_deadlock(cluster):
    create_waiting_index(cluster)
    session, _ = connect_loader(cluster)
    blocker = cluster.connect()
    blocker.execute("BEGIN; LOCK gate")
    outcome = start_waiting_insert(cluster, session, "new")
    session.cancel()
    assert outcome.result().sqlstate == "57014"
    outcome = start_waiting_insert(cluster, session, "new")
    sqlstates = {capture_outcome(blocker, "LOCK users").sqlstate, outcome.result().sqlstate}
    assert sqlstates == {"40P01", None}
    blocker.execute("ROLLBACK")


def test_terminated_worker_fails_the_write(cluster):
    create_waiting_index(cluster)
    session, _ = connect_loader(cluster)
    with cluster.connect() as blocker:
        blocker.execute("BEGIN; LOCK gate")
        for _ in range(40):
            outcome = start_waiting_insert(cluster, session, "new")
            cluster.execute(f"""
                SELECT pg_terminate_backend(pid) FROM pg_stat_activity
                WHERE leader_pid = {session.info.backend_pid}""")
            assert outcome.result().sqlstate == "57P01"
    assert insert_users(session, "new").error is None


def test_caught_lock_timeout_fails_the_check(cluster):
    create_users(
        cluster,
        """CREATE TABLE IF NOT EXISTS gate () USING heap; GRANT SELECT ON gate TO loader;
           CREATE FUNCTION try_gate(input text) RETURNS text IMMUTABLE LANGUAGE plpgsql
               SET lock_timeout = 1 AS $$ BEGIN
               IF input = 'hidden' THEN PERFORM FROM public.gate; END IF; RETURN lower(input);
               EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$;
           CREATE UNIQUE INDEX ON users (try_gate(email))""",
    )
    with cluster.connect() as blocker:
        blocker.execute("BEGIN; LOCK gate")
        assert insert_users(connect_loader(cluster)[0], "HIDDEN").sqlstate == "55P03"


@pytest.mark.parametrize(
    "rewrite",
    ["ALTER TABLE names ADD id serial", "TRUNCATE names; INSERT INTO names VALUES ('b')"],
)
def test_rewrite_of_a_lookup_table_admits_no_duplicate(cluster, rewrite):
    create_users(
        cluster,
        """DROP TABLE IF EXISTS names; CREATE TABLE names (name text) WITH (mpp.replicated);
           INSERT INTO names VALUES ('b'); GRANT SELECT ON names TO loader;
           CREATE OR REPLACE FUNCTION read_name(input text) RETURNS text IMMUTABLE
               LANGUAGE plpgsql AS $$ BEGIN
               IF input = 'hidden' THEN RETURN (SELECT name FROM public.names); END IF;
               RETURN input; END $$;
           CREATE UNIQUE INDEX ON users (read_name(email))""",
    )
    session, _ = connect_loader(cluster)
    assert insert_users(session, "b").sqlstate == "23505"
    with cluster.connect() as blocker:
        blocker.execute(f"BEGIN; {rewrite}")
        outcome = start_waiting_insert(cluster, session, "b")
    assert outcome.result().sqlstate in {"23505", "40001"}


@pytest.mark.parametrize("handler", ["", "EXCEPTION WHEN OTHERS THEN RETURN NULL;"])
def test_rewrite_of_a_catalog_admits_no_duplicate(cluster, handler):
    create_users(
        cluster,
        f"""CREATE TABLE IF NOT EXISTS gate () USING heap; GRANT SELECT ON gate TO loader;
            CREATE OR REPLACE FUNCTION get_length(input text) RETURNS int IMMUTABLE
                LANGUAGE plpgsql AS $$ BEGIN
                IF input = 'hidden' THEN PERFORM FROM public.gate; END IF;
                RETURN length(input)::numeric + 0; {handler} END $$;
            CREATE UNIQUE INDEX ON users (get_length(email))""",
    )
    with cluster.connect() as blocker:
        blocker.execute("BEGIN; LOCK gate")
        outcome = start_waiting_insert(cluster, connect_loader(cluster)[0], "HIDDEN")
        for catalog in ["pg_operator", "pg_cast"]:
            cluster.execute(f"VACUUM FULL {catalog}")
    assert outcome.result().sqlstate == "23505"


def test_running_worker_ignores_a_new_shadowing_object(cluster):
    create_waiting_index(cluster)
    blocker = cluster.connect()
    blocker.execute("""
        BEGIN; LOCK gate; SET LOCAL ROLE loader;
        CREATE FUNCTION public.btrim(varchar) RETURNS text RETURN 1 / (length($1) - 6)""")
    outcome = start_waiting_insert(cluster, connect_loader(cluster)[0], " hidden")
    blocker.execute("COMMIT")
    assert outcome.result().sqlstate == "23505"
    blocker.execute("DROP FUNCTION public.btrim")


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


@pytest.mark.parametrize("constraint", CONSTRAINTS)
def test_random_writes_have_the_outcomes_of_a_heap_table(cluster, create_schema, constraint):
    sessions = []
    for options in ["WITH (mpp.replicated)", "USING heap"]:
        schema = create_schema()
        create_users(cluster, CONSTRAINTS[constraint], schema, options)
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
