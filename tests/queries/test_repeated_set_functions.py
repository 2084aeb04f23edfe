"""A stable set function has the same rows in a statement and in a function that it calls."""

import pytest


@pytest.mark.parametrize("order", ["", "ORDER BY id"], ids=["arbitrary", "control"])
def test_calls_with_equal_arguments_have_equal_rows(oracle, order):
    oracle.execute(
        f"""CREATE TABLE events (label text, id int, kind int);
            INSERT INTO events SELECT md5(id::text), id, id % 3 FROM generate_series(1, 90) id;
            CREATE FUNCTION sample_events(int) RETURNS TABLE (id int, next_kind int) STABLE
                LANGUAGE sql AS 'SELECT id, kind + 1 FROM events WHERE kind = $1 {order} LIMIT 3';
            CREATE FUNCTION list_sample() RETURNS int[] STABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN ARRAY(SELECT id FROM sample_events(1)); END'"""
    )
    comparison = "list_sample() = ARRAY(SELECT id FROM sample_events(1))"
    oracle.assert_same_result(f"SELECT {comparison}, {comparison}")


@pytest.mark.parametrize("column", ["kind + 1", "kind"], ids=["computed", "control"])
@pytest.mark.parametrize(
    "source", ["labels", "(SELECT DISTINCT ON (id) * FROM labels)"], ids=["table", "subquery"]
)
def test_calls_that_use_different_columns_have_equal_rows(oracle, source, column):
    oracle.execute(
        f"""CREATE TABLE events (note text, id int, kind int);
            INSERT INTO events SELECT md5(id::text), id, id % 3 FROM generate_series(1, 9000) id;
            CREATE TABLE labels (id int PRIMARY KEY, label text);
            INSERT INTO labels SELECT id, note FROM events;
            CREATE FUNCTION sample_events(int) RETURNS TABLE (id int, kind int, label text) STABLE
                LANGUAGE sql AS 'SELECT id, {column}, label
                    FROM events LEFT JOIN {source} l USING (id) WHERE kind = $1 LIMIT 3'"""
    )
    oracle.assert_same_result(
        "SELECT count(a.label) FROM sample_events(1) a JOIN sample_events(1) b USING (id)"
    )
