"""A clone's constraints have the clauses of the source's."""

import pytest

DEFINITIONS = """SELECT pg_get_constraintdef(oid) FROM pg_constraint
    WHERE conrelid = %s::regclass ORDER BY 1"""


@pytest.mark.parametrize("is_dropped", [False, True])
def test_clone_keeps_no_inherit_and_included_columns(start_cluster, is_dropped):
    connection = start_cluster(1).connect()
    connection.execute(
        """CREATE TABLE source (
            id int, removed int, code int NOT NULL NO INHERIT, amount int NOT NULL, note text,
            PRIMARY KEY (id) INCLUDE (note, code), UNIQUE (id, code),
            CHECK (amount > 0) NO INHERIT, CHECK (amount < 9));
        ALTER TABLE source DROP removed, ADD NOT NULL note NO INHERIT NOT VALID;
        INSERT INTO source VALUES (1, 2, 3, 'a')"""
    )
    expected = connection.execute(DEFINITIONS, ["source"]).fetchall()
    connection.execute("SELECT mpp.create_snapshot('base')")
    if is_dropped:
        connection.execute("DROP TABLE source")
    connection.execute("SELECT mpp.clone_table('source', 'target', as_of => 'base')")
    assert connection.execute(DEFINITIONS, ["target"]).fetchall() == expected
