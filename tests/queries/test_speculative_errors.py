"""An error for a value that the result does not need is no error of the statement."""

import pytest

from harness.oracle import capture_outcome

# The engine computes `share` for every row of the subquery.
SHARES = """
    SELECT id, CASE WHEN divisor <> 0 THEN share END AS share
    FROM (SELECT id, divisor, 100 / divisor AS share FROM parts) shares
"""


@pytest.fixture
def parts(oracle):
    oracle.execute(
        """
        CREATE TABLE parts (id int PRIMARY KEY, divisor int) WITH (mpp.distributed_by = 'id');
        INSERT INTO parts SELECT i, i % 5000 FROM generate_series(1, 6000) i;
        CREATE TABLE results (id int PRIMARY KEY, share int) WITH (mpp.distributed_by = 'id');
        CREATE TABLE local_parts USING heap AS SELECT * FROM parts;
        ANALYZE parts, local_parts;
        CREATE FUNCTION invert(value int) RETURNS int STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT 100 / value FROM local_parts LIMIT 1); END';
        """
    )
    warnings = []
    oracle.mpp.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    yield oracle
    assert warnings == []


def test_queries_return_their_rows(parts):
    for query in [
        SHARES,
        SHARES.replace("100 / divisor", "invert(divisor)"),
        SHARES + "JOIN (SELECT id FROM local_parts) ids USING (id)",
        SHARES + "JOIN (SELECT id, ARRAY(SELECT 1) FROM local_parts) ids USING (id)",
        f"SELECT id % 3, sum(share), ARRAY(SELECT 1) FROM ({SHARES}) s GROUP BY 1",
        "SELECT (SELECT max(1 / divisor) FROM parts) FROM results",
        "SELECT invert(0) FROM results",
        # Only the coordinator evaluates the guard, on groups that the nodes form.
        "SELECT max(id) FROM (SELECT id, CASE WHEN is_valid THEN share END FROM (SELECT id,"
        " 100 / divisor AS share, pg_input_is_valid(divisor::text, 'int') AS is_valid FROM parts))",
        "SELECT (SELECT id FROM parts) FROM results",
        "SELECT s.* FROM parts JOIN (SELECT id, 1 / divisor, ARRAY(SELECT id) FROM local_parts) s"
        " USING (id) WHERE parts.divisor = 7",
    ]:
        parts.assert_same_result(query)


def test_rows_that_are_never_fetched_raise_no_error(parts):
    ordered = "(SELECT * FROM parts WHERE id > 4990 ORDER BY id OFFSET 0) ordered"
    shares = f"SELECT 10000 / divisor AS share FROM {ordered}"
    parts.execute(
        f"""
        CREATE FUNCTION fetch_by_sql() RETURNS int LANGUAGE sql AS '{shares}';
        CREATE FUNCTION fetch_by_spi() RETURNS int LANGUAGE plpgsql
            AS 'DECLARE result int; BEGIN {shares} INTO result; RETURN result; END';
        """
    )
    for statement in [
        f"SELECT id FROM {ordered} WHERE 10000 / divisor > 0 LIMIT 3",
        "SELECT 1 UNION ALL SELECT sum(1 / divisor) FROM parts LIMIT 1",
        "(SELECT id FROM parts ORDER BY 1) UNION ALL (SELECT 1 / divisor FROM parts ORDER BY 1)"
        " LIMIT 2",
        f"SELECT ARRAY(SELECT 1), share FROM ({shares} OFFSET 0) shares LIMIT 2",
        "SELECT fetch_by_sql(), fetch_by_spi()",
        f"BEGIN; DECLARE rows CURSOR FOR {shares}",
        "FETCH 3 rows",
    ]:
        parts.assert_same_result(statement, is_ordered=True)
    assert parts.assert_same_error("FETCH ALL rows") == "22012"


def test_needed_values_still_raise_their_errors(parts):
    query = SHARES.replace("<> 0", "<> 1")
    for statement in [query, f"INSERT INTO results {query}"]:
        assert parts.assert_same_error(statement) == "22012"
    assert parts.assert_same_result("SELECT * FROM results") == []


def test_writes_store_each_row_once(parts):
    for statement in [
        "BEGIN",
        "INSERT INTO results VALUES (0, 0)",
        f"INSERT INTO results {SHARES}",
        "ANALYZE results",
        f"CREATE TABLE copied AS {SHARES}",
        f"UPDATE results r SET share = s.share + 1 FROM ({SHARES}) s WHERE s.id = r.id RETURNING *",
        f"MERGE INTO results r USING ({SHARES}) s ON s.id = r.id WHEN MATCHED AND s.share = 2"
        " THEN DELETE",
        f"INSERT INTO results {SHARES} ON CONFLICT (id) DO UPDATE SET share = results.share + 1",
        "COMMIT",
        "SELECT * FROM results FULL JOIN copied USING (id)",
    ]:
        parts.assert_same_result(statement)


def test_cursor_outlives_the_savepoint_of_its_first_fetch(parts):
    for query in [SHARES, "SELECT * FROM parts JOIN local_parts USING (id)"]:
        parts.execute(f"BEGIN; DECLARE rows CURSOR FOR {query} ORDER BY id; SAVEPOINT first")
        for statement in ["FETCH 10 rows", "ROLLBACK TO first", "FETCH ALL rows", "COMMIT"]:
            parts.assert_same_result(statement, is_ordered=True)


def test_common_guards_and_certain_errors_need_no_repetition(cluster, parts):
    repetition_count = cluster.coordinator.read_log().count("repeating a query")
    for query, sqlstate in [
        ("SELECT sum(id) / sum(divisor) FROM parts GROUP BY divisor", "22012"),
        ("SELECT id FROM parts WHERE 1 / divisor > 0", "22012"),
        ("SELECT count(*) FROM parts GROUP BY 1 / divisor", "22012"),
        (
            "SELECT (SELECT count(*) FROM parts p WHERE p.id = o.id AND 9 / p.divisor > 1)"
            " FROM parts o WHERE id < 9",
            None,
        ),
        (
            "SELECT * FROM parts o, LATERAL (SELECT count(*) FROM results WHERE id < 1 / divisor) s"
            " WHERE divisor <> 0",
            None,
        ),
        (SHARES, None),
    ]:
        assert capture_outcome(parts.mpp, query).sqlstate == sqlstate
    assert cluster.coordinator.read_log().count("repeating a query") == repetition_count + 1


def test_row_limit_of_spi_stops_a_modification(parts):
    # INTO reads two rows, so it never evaluates the row whose divisor is 0.
    statement = "UPDATE parts SET divisor = 1 / divisor RETURNING id INTO result"
    assert parts.assert_same_error(f"DO 'DECLARE result int; BEGIN {statement}; END'") == "P0003"


def test_unused_column_below_a_coordinator_join_raises_no_error(oracle):
    oracle.execute(
        """CREATE TABLE amounts AS SELECT generate_series(0, 5) AS id;
           CREATE VIEW ratios AS SELECT id, 10 / sum(id) AS ratio FROM amounts GROUP BY id;
           CREATE FUNCTION map_id(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'"""
    )
    oracle.assert_same_result("SELECT r.id FROM ratios r JOIN amounts a ON map_id(a.id) = r.id")
