"""Random errors, savepoints, cancels and cursors give the same results on distributed and on heap
tables, while cleanup removes every row version that it takes for unused."""

import random

import psycopg
import pytest

from harness import wait_until

SESSION_COUNT = 40
PHASE_COUNT = 6
STEPS_PER_PHASE = 5
CREATE_SCHEMA = f"""
    CREATE TABLE items (id integer PRIMARY KEY, value integer);
    INSERT INTO items SELECT generate_series(0, {SESSION_COUNT - 1}), 0;
    CREATE FUNCTION read_total() RETURNS bigint STABLE LANGUAGE plpgsql
        AS $$ BEGIN RETURN (SELECT sum(value) FROM items); END $$
"""
UPDATE_UNLOCKED_ROWS = """
    UPDATE items SET value = value + 1 WHERE id IN (SELECT id FROM items FOR UPDATE SKIP LOCKED)
"""
BEGIN_STATEMENTS = ["BEGIN", *2 * ["BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s"]]
RECOVERY_STATEMENTS = ["ROLLBACK", "COMMIT", "ROLLBACK AND CHAIN", *3 * ["ROLLBACK TO s"]]
# Each session writes only the row with its own id, so no statement waits for a lock.
SNAPSHOT_STATEMENTS = [
    "SELECT read_total()",
    "SELECT value FROM items WHERE id = {id}",
    "SELECT value FROM items WHERE id = {id} FOR UPDATE",
    "UPDATE items SET value = value + 100 WHERE id = {id} RETURNING value",
    "INSERT INTO items VALUES ({id}, 0) ON CONFLICT (id) DO UPDATE SET value = 1000",
    "INSERT INTO items VALUES ({id}, 0) ON CONFLICT DO NOTHING",
    *2 * ["FETCH c"],
]
OTHER_STATEMENTS = [
    *3 * ["SELECT sum(value) FROM items"],
    *3 * ["CLOSE ALL; DECLARE c CURSOR FOR SELECT read_total() FROM generate_series(1, 100)"],
    "SELECT 1",
    "SAVEPOINT s",
    "RELEASE s",
    "ROLLBACK TO s",
    "COMMIT",
    "SELECT 1 / 0",
    "SELECT 1 / (value - value) FROM items",
    "TABLE misspelled",
    "SELECT pg_cancel_backend(pg_backend_pid()), pg_sleep(60)",
    "DO $$ BEGIN PERFORM read_total() / 0; EXCEPTION WHEN division_by_zero THEN END $$",
]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(2)


def get_outcome(connection, statement):
    try:
        cursor = connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return cursor.fetchall() if cursor.description else cursor.statusmessage


def run_on_both(connections, statement, history):
    history.append(statement)
    actual, expected = (get_outcome(connection, statement) for connection in connections)
    assert actual == expected, history


def wait_for_cleanup(connection):
    """Returns when the floor has passed a version that is newer than every open snapshot."""
    connection.execute("INSERT INTO markers SELECT generate_series(1, 100)")
    connection.execute("DELETE FROM markers")

    def is_cleaned():
        connection.execute("VACUUM markers, items")
        query = "SELECT coalesce(sum(dead_row_count), 0) FROM mpp.get_node_sizes('markers')"
        return connection.execute(query).fetchone() == (0,)

    wait_until(is_cleaned)


@pytest.mark.parametrize("seed", [1, 2])
def test_random_sequences_match_heap_tables(connect, connect_reference, seed):
    generator = random.Random(seed)
    writers, *sessions = [(connect(), connect_reference()) for _ in range(SESSION_COUNT + 1)]
    for writer in writers:
        writer.execute(CREATE_SCHEMA)
    writers[0].execute("CREATE TABLE markers (id integer PRIMARY KEY)")
    histories = [[] for _ in sessions]
    for _ in range(PHASE_COUNT):
        for step in range(STEPS_PER_PHASE):
            for index, connections in enumerate(sessions):
                statements = {
                    psycopg.pq.TransactionStatus.IDLE: BEGIN_STATEMENTS,
                    psycopg.pq.TransactionStatus.INERROR: RECOVERY_STATEMENTS,
                    psycopg.pq.TransactionStatus.INTRANS: (
                        OTHER_STATEMENTS if step else SNAPSHOT_STATEMENTS
                    ),
                }[connections[0].info.transaction_status]
                statement = generator.choice(statements).format(id=index)
                run_on_both(connections, statement, histories[index])
            run_on_both(writers, UPDATE_UNLOCKED_ROWS, [])
        wait_for_cleanup(writers[0])
