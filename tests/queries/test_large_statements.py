"""Statements with very many terms are planned, and their planning can be cancelled."""

import psycopg
import pytest

TERM_COUNT = 30_000


def join_terms(separator, template, count=TERM_COUNT):
    return separator.join(template.format(2 * index) for index in range(count))


CONDITIONS = {
    "conjunction": join_terms(" AND ", "a.id <> {}", 10_000),
    "disjunction": join_terms(" OR ", "(a.id = {0} AND b.id <= {0})", 5000),
    "common_factors": " OR ".join(
        f"(a.id % 3 = {remainder} AND {join_terms(' AND ', 'b.id <> {}', 1000)})"
        for remainder in range(2)
    ),
}


@pytest.mark.parametrize("name", CONDITIONS)
def test_long_condition_gives_the_right_answer(oracle, name):
    oracle.execute("CREATE TABLE items AS SELECT generate_series(1, 100) id; SET jit = off")
    oracle.assert_same_result(
        f"SELECT count(*) FROM items a JOIN items b USING (id) WHERE {CONDITIONS[name]}"
    )


def test_timeout_interrupts_the_optimizer(connection):
    """Each filter is derived for each joined table, which gives 1.8 million filters."""
    connection.execute("CREATE TABLE items (id int); SET statement_timeout = '2s'")
    joins = " ".join(f"JOIN items t{index + 1} ON t{index + 1}.id = t0.id" for index in range(60))
    condition = join_terms(" AND ", "t0.id <> {}")
    with pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute(f"EXPLAIN SELECT count(*) FROM items t0 {joins} WHERE {condition}")
