"""A statement locks the rows that it references only after it has written all of its own."""

import pytest
from psycopg import errors

from harness.interleaving import run_interleaving

TABLES = """
    DROP TABLE IF EXISTS staged;
    CREATE TABLE t (id int PRIMARY KEY);
    INSERT INTO t VALUES (2);
    CREATE TABLE child (child_id int PRIMARY KEY, id int REFERENCES t);
    CREATE TABLE staged (child_id int PRIMARY KEY, id int);
    INSERT INTO staged SELECT generate_series(1, {row_count}), 2"""
STATEMENTS = {
    "insert": "INSERT INTO child SELECT * FROM staged",
    "upsert": "INSERT INTO child SELECT * FROM staged ON CONFLICT DO NOTHING",
    "copy": "COPY child FROM PROGRAM 'seq -f %g,2 {row_count}' (FORMAT csv)",
}


@pytest.mark.parametrize("row_count", [1, 20_000])
@pytest.mark.parametrize("statement", STATEMENTS)
def test_wait_for_a_duplicate_causes_no_deadlock(connect, connect_reference, statement, row_count):
    tables = TABLES.format(row_count=row_count)
    steps = [
        ("first", "BEGIN; INSERT INTO child VALUES (1, 2)"),
        ("second", STATEMENTS[statement].format(row_count=row_count)),
        ("first", "SELECT FROM t WHERE id = 2 FOR UPDATE"),
        ("first", "COMMIT"),
    ]
    expected = run_interleaving(connect_reference, tables, steps)
    assert run_interleaving(connect, tables, steps) == expected


def test_references_beyond_the_memory_limit_are_checked(start_cluster):
    connection = start_cluster(2, {"mpp.session_memory_limit": "1MB"}).connect()
    connection.execute("""
        CREATE TABLE t (id bigint PRIMARY KEY);
        INSERT INTO t SELECT generate_series(1, 300000);
        CREATE TABLE child (id bigint REFERENCES t)""")
    assert connection.execute("INSERT INTO child TABLE t").rowcount == 300000
    with pytest.raises(errors.ForeignKeyViolation, match=r"\(300001\)"):
        connection.execute("INSERT INTO child SELECT id + 1 FROM t")
