"""The session keeps a checked index's keys across an abort that did not concern their table."""

import pytest
from psycopg import errors

ROW_COUNT = 300
# The data nodes cannot run this body, and the attempt to compile it aborts a subtransaction.
BODY = "IF input = '' THEN RAISE NOTICE 'empty'; END IF; RETURN lower(input)"
INSERTIONS = {
    "statement": f"INSERT INTO users SELECT id, 'n' || id FROM generate_series(1, {ROW_COUNT}) id",
    "aborted_writes": f"""DO $$BEGIN FOR id IN 1..{ROW_COUNT} LOOP
        INSERT INTO users VALUES (id, 'n' || id);
        BEGIN INSERT INTO log VALUES (id); RAISE 'undone'; EXCEPTION WHEN others THEN END;
    END LOOP; END$$""",
}


def create_users(connection):
    connection.execute(f"""
        CREATE FUNCTION normalize_name(input text) RETURNS text LANGUAGE plpgsql IMMUTABLE
            AS $$ BEGIN {BODY}; END $$;
        CREATE TABLE users (id int PRIMARY KEY, name text) WITH (mpp.replicated);
        CREATE UNIQUE INDEX ON users (normalize_name(name));
        CREATE TABLE log (id int)""")


@pytest.mark.parametrize("insertion", INSERTIONS)
def test_insertion_calls_the_index_function_a_linear_number_of_times(connection, insertion):
    create_users(connection)
    connection.execute("SET track_functions = 'all'")
    with connection.transaction():
        connection.execute(INSERTIONS[insertion])
        query = "SELECT pg_stat_get_xact_function_calls('normalize_name'::regproc)"
        assert connection.execute(query).fetchone()[0] < 20 * ROW_COUNT


def test_keys_follow_the_aborts_that_concern_their_table(connection):
    create_users(connection)
    connection.execute(f"""BEGIN; {INSERTIONS["statement"]};
        SAVEPOINT outer_change; SAVEPOINT inner_change;
        DELETE FROM users WHERE id = 1; INSERT INTO users VALUES (0, 'new');
        RELEASE inner_change; SAVEPOINT unrelated; ROLLBACK TO unrelated; ROLLBACK TO outer_change;
        INSERT INTO users VALUES (0, 'NEW'); SAVEPOINT unrelated; ROLLBACK TO unrelated""")
    for name in ["N1", "new"]:
        with pytest.raises(errors.UniqueViolation), connection.transaction():
            connection.execute(f"INSERT INTO users VALUES (-1, '{name}')")
