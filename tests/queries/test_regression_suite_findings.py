"""Kinds of statement on which PostgreSQL's regression suite has shown a difference."""

import pytest


@pytest.mark.parametrize(
    "query",
    [
        "SELECT x < y FROM t",
        "SELECT * FROM t WHERE x = y",
        "SELECT * FROM t a JOIN t b ON a.x = b.y",
        "SELECT * FROM t WHERE x NOT IN (SELECT y FROM t)",
        "SELECT * FROM t WHERE (x, y) NOT IN (SELECT y, x FROM t)",
        "SELECT x FROM t UNION ALL SELECT y FROM t ORDER BY 1",
        "SELECT lower(x || y) FROM t",
        "SELECT x LIKE y FROM t",
        "SELECT greatest(x, y) FROM t",
        "SELECT min(x || y) FROM t",
        "SELECT x || y, length(x || y) FROM t",
    ],
)
def test_conflicting_collations(oracle, query):
    oracle.execute(
        'CREATE TABLE t (x text COLLATE "C", y text COLLATE "POSIX");'
        " INSERT INTO t SELECT 'a' || n, 'b' || n FROM generate_series(1, 20) n"
    )
    oracle.assert_same_outcome(query)


def test_deleted_row_shows_its_deleter(oracle):
    oracle.execute("CREATE TABLE t AS SELECT generate_series(1, 20) AS id")
    rows = oracle.assert_same_result("DELETE FROM t RETURNING xmax = pg_current_xact_id()::xid")
    assert rows == [("t",)] * 20


@pytest.mark.parametrize(
    "query",
    [
        "SELECT 7 FROM t WHERE 10 / n = 2 HAVING 2 > 1",
        "SELECT 7 FROM t WHERE 10 / n = 2 HAVING 2 < 1",
        "SELECT 7 FROM t WHERE 10 / n = 2 GROUP BY GROUPING SETS ((), ())",
        "SELECT 7 FROM t WHERE n < 0 HAVING (SELECT max(n) FROM t) = 9",
        "SELECT n, (SELECT o.n FROM t WHERE 10 / t.n = o.n HAVING o.n > 4) FROM t o",
        "SELECT n FROM t o WHERE EXISTS (SELECT FROM t WHERE 10 / t.n = o.n HAVING o.n > 4)",
        "SELECT * FROM t o, LATERAL (SELECT 7 FROM t WHERE 10 / t.n = o.n GROUP BY ()) s",
    ],
)
def test_grouping_without_keys_and_aggregates_reads_no_rows(oracle, query):
    oracle.execute("CREATE TABLE t AS SELECT generate_series(0, 9) AS n")
    oracle.assert_same_result(query)


@pytest.mark.parametrize("behavior", ["EMPTY", "ERROR"])
@pytest.mark.parametrize("path", ["$.size", "$.missing", "$.label"])
def test_json_default_fails_only_for_a_row_that_needs_it(oracle, path, behavior):
    oracle.execute(
        "CREATE TABLE t AS SELECT jsonb_build_object('size', n, 'label', 'x') AS document"
        " FROM generate_series(1, 20) n"
    )
    oracle.assert_same_outcome(
        f"SELECT JSON_VALUE(document, '{path}' RETURNING int"
        f" DEFAULT length(current_setting('no.such_setting')) ON {behavior}) FROM t"
    )


def test_grouping_that_reads_no_rows_checks_privileges(oracle):
    oracle.execute("CREATE TABLE t AS SELECT generate_series(0, 9) AS n")
    oracle.execute(
        "DO $$ BEGIN EXECUTE format('GRANT ALL ON SCHEMA %I TO PUBLIC', current_schema); END $$"
    )
    oracle.execute("SET ROLE pg_monitor")
    assert oracle.assert_same_error("SELECT 7 FROM t HAVING 2 > 1") == "42501"
