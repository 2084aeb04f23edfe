"""An expression that no row of the result reaches raises no error and has no effect."""

import pytest

from harness.explain import explain, iterate_nodes
from harness.oracle import capture_outcome

ROW_COUNT = 50000
# Over 64 MB of result precede the last row, for which the division fails.
WIDE_ROWS = """
    SELECT id, {}, rpad(id::text, 2000) FROM (
        SELECT *, id / divisor AS share FROM (SELECT * FROM items ORDER BY id) sorted) shares"""


@pytest.fixture
def items(oracle):
    oracle.execute(
        f"""
        CREATE TABLE items (id int, divisor int);
        INSERT INTO items SELECT n, (n < {ROW_COUNT})::int FROM generate_series(1, {ROW_COUNT}) n;
        ANALYZE items;
        """
    )
    return oracle


@pytest.mark.parametrize(
    "settings",
    [
        "",
        # The fingerprints of the returned rows fill this limit, so the rest is held back on disk.
        "SET LOCAL mpp.session_memory_limit = '512kB'",
    ],
)
def test_cursor_raises_no_error_for_a_row_after_a_large_result(items, settings):
    items.execute(f"BEGIN; {settings}; DECLARE wide CURSOR FOR {WIDE_ROWS.format('share')}")
    for statement in ["MOVE 49000 wide", "FETCH 999 wide"]:
        items.assert_same_result(statement, is_ordered=True)
    assert items.assert_same_error("FETCH wide") == "22012"


def test_random_rows_raise_no_error_after_a_large_result(items):
    query = WIDE_ROWS.format("share + random()")
    items.execute(f"BEGIN; DECLARE wide CURSOR FOR {query}")
    items.assert_same_result(f"MOVE {ROW_COUNT - 1} wide")


def test_copy_returns_each_row_once_after_a_late_error(items):
    query = WIDE_ROWS.format("CASE WHEN divisor <> 0 THEN share END")
    with items.mpp.cursor().copy(f"COPY ({query}) TO STDOUT") as copy:
        ids = [int(row[0]) for row in copy.rows()]
    assert ids == list(range(1, ROW_COUNT + 1))


def test_initplan_runs_only_if_a_row_reaches_it(items):
    items.execute("CREATE SEQUENCE calls; CREATE TABLE empty_items (id int)")
    for statement in [
        "SELECT ctid IS NULL FROM items WHERE id < 0 AND id > (SELECT nextval('calls'))",
        "DELETE FROM empty_items WHERE id = (SELECT id FROM items)",
        "SELECT id FROM items WHERE id < 3 AND (divisor = 1 OR id = (SELECT id FROM items))"
        " FOR UPDATE",
        # Only the last row reaches the subquery.
        "SELECT count(ctid) FROM items WHERE divisor = 1 OR id > (SELECT nextval('calls'))",
        "SELECT nextval('calls')",
    ]:
        items.assert_same_result(statement)


def test_nodes_apply_the_value_of_a_reached_initplan(items):
    query = "SELECT ctid FROM items WHERE id < (SELECT min(id) + 2 FROM items)"
    plan = explain(items.mpp, query, ", ANALYZE")
    scan = next(node for node in iterate_nodes(plan) if "Node Filter" in node)
    assert (scan["Actual Rows"], scan["Distributed Plan"]["Actual Rows"]) == (2, 2)


@pytest.mark.parametrize("mode", ["force_generic_plan", "force_custom_plan"])
def test_guarded_parameter_fails_only_in_a_custom_plan(items, mode):
    items.execute(f"SET plan_cache_mode = {mode}")
    value = "CASE WHEN id < 0 THEN 100 / $1 ELSE id END"
    for statement in [
        f"SELECT sum({value}) FROM items",
        f"SELECT id FROM items WHERE {value} < 3 FOR UPDATE",
        f"UPDATE items SET divisor = 2 WHERE {value} < 500",
    ]:
        items.execute(f"DEALLOCATE ALL; PREPARE guarded (int) AS {statement}")
        outcome = items.assert_same_outcome("EXECUTE guarded (0)")
        assert (outcome.sqlstate is None) == (mode == "force_generic_plan")


def test_guarded_stable_expression_in_other_statements(items):
    condition = "id < 0 AND divisor * current_setting('report.missing')::int > 1"
    for statement in [
        f"CREATE TABLE copied AS SELECT * FROM items WHERE {condition}",
        f"INSERT INTO copied SELECT * FROM items WHERE {condition}",
        f"DELETE FROM items WHERE {condition}",
        "SELECT CASE WHEN id < 0 THEN (SELECT id FROM items LIMIT length(version()) * -1) END"
        " FROM items WHERE id = 1",
    ]:
        items.assert_same_result(statement)
    for command in ["EXPLAIN", "EXPLAIN ANALYZE"]:
        statement = f"{command} SELECT * FROM items WHERE {condition}"
        assert capture_outcome(items.mpp, statement).error is None


def test_unreached_function_without_a_used_column_raises_no_error(items):
    elements = "jsonb_array_elements('1')"
    for query in [
        f"SELECT CASE WHEN id < 0 THEN (SELECT count(*) FROM {elements}) END"
        " FROM items WHERE id < 3",
        f"SELECT count(*) FROM items WHERE id > 0 OR EXISTS (SELECT FROM {elements})",
    ]:
        items.assert_same_result(query)


def test_element_after_the_fetched_one_raises_no_error(items):
    query = "SELECT 1 / n FROM items, generate_series(id, 0, -1) n WHERE id = 1"
    items.execute(f"BEGIN; DECLARE shares CURSOR FOR {query}")
    items.assert_same_result("FETCH shares")
