"""An upsert or MERGE with a serial or identity default is a bulk modification."""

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
