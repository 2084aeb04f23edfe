"""A view over mpp.get_changes depends on its table, because a dependency on the row type would make
PostgreSQL 18.7 refuse ALTER TABLE."""

from harness.oracle import capture_outcome

DEPENDENCY_QUERY = """
    SELECT DISTINCT refclassid::regclass::text FROM pg_depend JOIN pg_rewrite ON objid = oid
    WHERE ev_class = 'feed'::regclass AND refobjsubid = 0
      AND refobjid IN ('t'::regclass, 't'::regtype)"""
FEED = "SELECT sign, (data).id FROM mpp.get_changes(NULL::t, 'start')"


def test_table_can_be_altered_but_not_dropped(connection):
    connection.execute("CREATE TABLE t (id int, amount int); INSERT INTO t VALUES (1, 2)")
    for command in ["CREATE", "CREATE OR REPLACE"]:
        connection.execute(f"{command} VIEW feed AS {FEED}")
        assert connection.execute(DEPENDENCY_QUERY).fetchall() == [("pg_class",)]
    connection.execute("ALTER TABLE t ALTER amount TYPE bigint, ADD noise float DEFAULT random()")
    assert capture_outcome(connection, "DROP TABLE t").sqlstate == "2BP01"
    connection.execute("DROP TABLE t CASCADE")
    assert connection.execute("SELECT to_regclass('feed')").fetchone() == (None,)


def test_stored_row_keeps_the_dependency_on_the_type(connection):
    connection.execute(f"""
        CREATE TABLE t (id int, amount int); CREATE VIEW feed AS {FEED} WHERE data <> '(1,2)'::t""")
    assert connection.execute(DEPENDENCY_QUERY).fetchall() == [("pg_type",)]
