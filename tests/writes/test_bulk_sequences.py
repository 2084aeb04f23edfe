"""An upsert or MERGE with a serial or identity default is a bulk modification."""

import psycopg
import pytest

UPSERT = """INSERT INTO target (key, amount) SELECT key, amount FROM source
            ON CONFLICT (key) DO UPDATE SET amount = excluded.amount"""
MERGE = """MERGE INTO target USING source ON target.key = source.key
           WHEN MATCHED THEN UPDATE SET amount = source.amount
           WHEN NOT MATCHED THEN INSERT (key, amount) VALUES (source.key, source.amount)"""


def create_tables(connection, definition):
    connection.execute(
        f"""
        CREATE TABLE target (key int PRIMARY KEY, id {definition}, amount int);
        CREATE TABLE source AS SELECT key, -key AS amount FROM generate_series(2001, 9000) AS key;
        INSERT INTO target (key, amount) SELECT key, key FROM generate_series(1, 4000) AS key;
        ANALYZE source, target""".encode()
    )


@pytest.mark.parametrize("statement", [UPSERT, MERGE], ids=["upsert", "merge"])
@pytest.mark.parametrize("definition", ["bigserial", "int GENERATED ALWAYS AS IDENTITY"])
def test_new_rows_get_distinct_values(connection, statement, definition):
    create_tables(connection, definition)
    plan = str(connection.execute(f"EXPLAIN ANALYZE {statement}".encode()).fetchall())
    assert "MppModify" in plan and "Repeated" not in plan
    assert connection.execute("""
        SELECT count(*), count(DISTINCT id), count(*) FILTER (WHERE id = key AND key <= 4000),
               count(*) FILTER (WHERE amount = -key), max(id) <= currval('target_id_seq')
        FROM target""").fetchone() == (9000, 9000, 4000, 7000, True)
    # As in PostgreSQL, an upsert takes a value for each source row, and a MERGE for each new row.
    assert connection.execute("SELECT lastval()").fetchone() == (
        11000 if statement == UPSERT else 9000,
    )


def test_ordered_source_keeps_its_order(connection):
    create_tables(connection, "bigserial")
    connection.execute(UPSERT.replace("FROM source", "FROM source ORDER BY key").encode())
    assert connection.execute(
        "SELECT DISTINCT id - key FROM target WHERE key > 4000"
    ).fetchall() == [(2000,)]


@pytest.mark.parametrize("statement", [UPSERT, MERGE], ids=["upsert", "merge"])
@pytest.mark.parametrize("options", ["", "WITH (mpp.replicated)"])
def test_each_use_sees_one_value(connection, statement, options):
    connection.execute(
        f"""
        CREATE TABLE target (key int PRIMARY KEY, id serial CHECK (id > 0), amount int,
                             twice int GENERATED ALWAYS AS (2 * id) STORED) {options};
        CREATE TABLE source AS SELECT key, -key AS amount FROM generate_series(1, 6000) AS key;
        ANALYZE source""".encode()
    )
    for _ in range(2):
        statement = statement.replace("SET amount = excluded.amount", "SET id = excluded.id")
        returned = connection.execute(
            f"{statement} RETURNING target.key, id, twice".encode()
        ).fetchall()
        assert (
            sorted(returned)
            == connection.execute("SELECT key, id, 2 * id FROM target ORDER BY key").fetchall()
        )
        assert len({row[1] for row in returned}) == 6000


def test_identity_needs_no_privilege_but_a_serial_does(connection):
    create_tables(connection, "int GENERATED ALWAYS AS IDENTITY")
    with connection.transaction(force_rollback=True):
        schema = connection.execute("SELECT current_schema").fetchone()[0]
        connection.execute(
            f"""
            CREATE ROLE sequence_writer; GRANT USAGE ON SCHEMA {schema} TO sequence_writer;
            GRANT ALL ON source, target TO sequence_writer;
            SET LOCAL ROLE sequence_writer""".encode()
        )
        assert connection.execute(MERGE.encode()).rowcount == 7000
        connection.execute("""
            RESET ROLE; ALTER TABLE target ADD number serial; DELETE FROM target;
            SET LOCAL ROLE sequence_writer""")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(MERGE.encode())
