"""The data nodes delete rows that foreign keys may reference, and one join enforces each key."""

import random

import psycopg
import pytest

from harness import wait_until
from harness.accounts import run_in_background

ACTIONS = ["NO ACTION", "RESTRICT", "CASCADE", "SET NULL"]


def count_node_changes(connection, statement):
    with connection.transaction(force_rollback=True):
        ((plan,),) = connection.execute(f"EXPLAIN (ANALYZE, FORMAT json) {statement}").fetchall()
    return plan[0]["Plan"].get("Rows Changed on Data Nodes", 0)


@pytest.fixture
def oracle(oracle):
    oracle.execute("""
        CREATE TABLE orders (id int, region varchar(5), PRIMARY KEY (id, region))
            PARTITION BY RANGE (id);
        CREATE TABLE low_orders PARTITION OF orders FOR VALUES FROM (0) TO (500);
        CREATE TABLE high_orders PARTITION OF orders FOR VALUES FROM (500) TO (2000);
        INSERT INTO orders SELECT n, 'r' || n % 3 FROM generate_series(1, 1000) AS n;
        ANALYZE orders""")
    return oracle


def create_child(oracle, name, action, remainder, options=""):
    oracle.execute(f"""
        CREATE TABLE {name} (id int PRIMARY KEY, region text, order_id bigint,
            FOREIGN KEY (order_id, region) REFERENCES orders ON DELETE {action}) {options};
        INSERT INTO {name} SELECT id, region, id FROM orders WHERE id % 10 = {remainder};
        INSERT INTO {name} VALUES (-1, NULL, 7)""")


@pytest.mark.parametrize("action", ACTIONS)
@pytest.mark.parametrize("options", ["", "USING heap"])
def test_nodes_delete_the_rows(oracle, action, options):
    create_child(oracle, "claims", action, 0, options)
    condition = "id % 10 > 0" if action in ACTIONS[:2] else "id > 100"
    statement = f"DELETE FROM orders WHERE {condition} RETURNING region, id + 1"
    assert count_node_changes(oracle.mpp, statement) == 900
    oracle.assert_same_result(statement)
    oracle.assert_same_result("TABLE claims")


def test_violation_has_postgres_message(oracle):
    create_child(oracle, "claims", "NO ACTION", 0)
    with pytest.raises(psycopg.errors.ForeignKeyViolation) as error:
        oracle.mpp.execute("DELETE FROM orders WHERE id % 10 > 0 OR id = 600")
    assert error.value.diag.message_detail == (
        'Key (id, region)=(600, r0) is still referenced from table "claims".'
    )
    oracle.assert_same_result("TABLE orders")


@pytest.mark.parametrize("seed", range(6))
def test_random_keys(oracle, seed):
    generator = random.Random(seed)
    create_child(oracle, "lines", generator.choice(ACTIONS[2:]), 1)
    create_child(oracle, "claims", generator.choice(ACTIONS), generator.choice([1, 2]))
    oracle.execute(f"""
        CREATE TABLE notes (id int PRIMARY KEY, parent_id int REFERENCES notes,
                            line_id int REFERENCES lines ON DELETE {generator.choice(ACTIONS)});
        INSERT INTO notes SELECT id, CASE WHEN id > 900 THEN id - 20 END, id FROM lines
            WHERE id % 20 = 1""")
    for _ in range(8):
        table = generator.choice(["orders", "orders", "high_orders", "lines", "notes"])
        condition = generator.choice(["true", "id % 10 > 2", "id % 20 <> 1", "id % 10 <> 2"])
        oracle.execute("BEGIN")
        statement = f"DELETE FROM {table} WHERE {condition} AND id > {generator.randrange(900)}"
        if oracle.assert_same_outcome(statement).error is None:
            for name in ("orders", "lines", "claims", "notes"):
                oracle.assert_same_result(f"TABLE {name}")
        oracle.execute("ROLLBACK")


@pytest.mark.parametrize("isolation", ["READ COMMITTED", "REPEATABLE READ"])
@pytest.mark.parametrize("is_committed", [True, False])
def test_concurrent_reference_is_found(oracle, connect, isolation, is_committed):
    create_child(oracle, "claims", "NO ACTION", 0)
    schema = oracle.mpp.execute("SHOW search_path").fetchone()[0]
    writer = connect(autocommit=False)
    writer.execute(f"SET search_path = {schema}")
    oracle.mpp.execute(f"BEGIN ISOLATION LEVEL {isolation}; SELECT FROM claims")
    writer.execute("INSERT INTO claims VALUES (3, 'r0', 3)")
    if is_committed:
        writer.commit()
    deletion = run_in_background(oracle.mpp.execute, "DELETE FROM orders WHERE id % 10 > 0")
    if not is_committed:
        waits = f"SELECT pg_blocking_pids({oracle.mpp.info.backend_pid}) <> '{{}}'"
        wait_until(lambda: writer.execute(waits).fetchone()[0])
        writer.commit()
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        deletion.result()
    oracle.mpp.execute("ROLLBACK")


def test_check_sees_rows_that_the_role_may_not_read(oracle):
    create_child(oracle, "claims", "NO ACTION", 0)
    schema = oracle.mpp.execute("SELECT current_schema()").fetchone()[0]
    with oracle.mpp.transaction(force_rollback=True):
        oracle.mpp.execute(f"""
            CREATE ROLE {schema}_cleaner;
            GRANT USAGE ON SCHEMA {schema} TO {schema}_cleaner;
            GRANT SELECT, DELETE ON orders TO {schema}_cleaner;
            ALTER TABLE claims ENABLE ROW LEVEL SECURITY;
            SET LOCAL ROLE {schema}_cleaner""")
        assert oracle.mpp.execute("DELETE FROM orders WHERE id % 10 > 1").rowcount == 800
        with pytest.raises(psycopg.errors.ForeignKeyViolation), oracle.mpp.transaction():
            oracle.mpp.execute("DELETE FROM orders")
